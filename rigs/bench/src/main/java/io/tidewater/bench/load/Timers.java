package io.tidewater.bench.load;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs tasks at given times on one thread. It wakes at a fixed pace, so scheduling costs no lock
 * and no system call, however many handlers are asleep.
 */
final class Timers implements Time, Runnable {
  static final long QUANTUM_NANOS = 500_000;

  private record Timer(long atNanos, Runnable task) {}

  private final RunClock clock;
  private final Queue<Timer> added = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<Timer> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Timer::atNanos));

  Timers(RunClock clock) {
    this.clock = clock;
  }

  @Override
  public long nanos() {
    return clock.nanos();
  }

  @Override
  public void at(long nanos, Runnable task) {
    added.add(new Timer(nanos, task));
  }

  @Override
  public void run() {
    while (!Thread.currentThread().isInterrupted()) {
      for (Timer timer; (timer = added.poll()) != null; ) {
        waiting.add(timer);
      }
      long now = clock.nanos();
      while (!waiting.isEmpty() && waiting.element().atNanos() <= now) {
        waiting.remove().task().run();
      }
      LockSupport.parkNanos(now + QUANTUM_NANOS - clock.nanos());
    }
  }
}
