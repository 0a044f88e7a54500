package io.tidewater.server.runtime;

import io.tidewater.platform.Component;
import io.tidewater.transport.Pace;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/** The one thread that runs a node's state machines, and the inbox through which all reach it. */
public final class NodeLoop implements Executor {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Component.TICK_MILLIS);
  private static final int EVENTS_PER_ROUND_MAX = 4_096;

  private final Pace pace = new Pace();
  private final MpscUnboundedArrayQueue<Runnable> inbox = new MpscUnboundedArrayQueue<>(4_096);
  private final AtomicBoolean asleep = new AtomicBoolean();
  private volatile @Nullable Thread thread;
  private volatile boolean stopped;

  /** Queues an event, which may wait for the next tick unless {@link #wake} follows. */
  public void post(Runnable event) {
    inbox.offer(event);
  }

  public void wake() {
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void execute(Runnable event) {
    post(event);
    wake();
  }

  /** Set by this loop's load, for the threads that serve it too. */
  public Pace pace() {
    return pace;
  }

  /** Ends {@link #run} after its present round. */
  public void stop() {
    stopped = true;
    LockSupport.unpark(thread);
  }

  /** Drives the node on the calling thread until it is stopped or throws. */
  public void run(Component node) {
    thread = Thread.currentThread();
    long nextTickNanos = System.nanoTime();

    while (!stopped) {
      long startNanos = System.nanoTime();
      // Events go first, so that after a pause timeouts see what arrived meanwhile.
      int events = inbox.drain(Runnable::run, EVENTS_PER_ROUND_MAX);
      pace.count(events, startNanos);
      if (startNanos - nextTickNanos >= 0) {
        node.tick();
        nextTickNanos = startNanos + TICK_NANOS;
      }
      node.flush();
      pace.awaitNextRound(startNanos);
      sleepUntil(nextTickNanos);
    }
  }

  private void sleepUntil(long deadlineNanos) {
    asleep.set(true);
    if (inbox.isEmpty() && !stopped) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
    asleep.set(false);
  }
}
