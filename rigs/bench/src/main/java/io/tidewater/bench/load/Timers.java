package io.tidewater.bench.load;

import io.tidewater.transport.IoThread;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs handlers' steps on their workers' own I/O thread, so that a job never leaves it. */
final class Timers implements Time, IoThread.Guest {
  private static final long REST_NANOS = 1_000_000_000;

  private record Timer(long atNanos, Runnable task) {}

  private final RunClock clock;
  private final IoThread thread;
  private final Queue<Timer> added = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<Timer> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Timer::atNanos));

  Timers(RunClock clock, IoThread thread) {
    this.clock = clock;
    this.thread = thread;
  }

  @Override
  public long nanos() {
    return clock.nanos();
  }

  @Override
  public void at(long nanos, Runnable task) {
    added.add(new Timer(nanos, task));
    if (!thread.loop().inEventLoop()) {
      thread.wake();
    }
  }

  @Override
  public void work() {
    try {
      takeAdded();
      long now = clock.nanos();
      while (!waiting.isEmpty() && waiting.element().atNanos() <= now) {
        waiting.remove().task().run();
      }
    } catch (RuntimeException | Error e) {
      Thread self = Thread.currentThread();
      self.getUncaughtExceptionHandler().uncaughtException(self, e);
    }
  }

  @Override
  public boolean hasWork() {
    return !added.isEmpty();
  }

  @Override
  public long dueNanos() {
    takeAdded();
    long leftNanos = waiting.isEmpty() ? REST_NANOS : waiting.element().atNanos() - clock.nanos();
    return System.nanoTime() + leftNanos;
  }

  private void takeAdded() {
    for (Timer timer; (timer = added.poll()) != null; ) {
      waiting.add(timer);
    }
  }
}
