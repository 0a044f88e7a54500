package io.tidewater.server.runtime;

import io.tidewater.platform.Component;
import io.tidewater.transport.Pace;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/** A thread that runs state machines, and the inbox through which all reach it. */
public final class NodeLoop implements Executor {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Component.TICK_MILLIS);
  private static final long REST_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Component.RESTING_TICK_MILLIS) - TICK_NANOS;
  private static final int EVENTS_PER_ROUND_MAX = 4_096;
  private static final long DRAINING_NANOS_MIN = 400_000;
  private static final long DRAINING_NANOS_MAX = 3_000_000;

  private final Pace pace;
  private final MpscUnboundedArrayQueue<Runnable> inbox = new MpscUnboundedArrayQueue<>(4_096);
  private final MpscUnboundedArrayQueue<Runnable> draining = new MpscUnboundedArrayQueue<>(4_096);
  private final AtomicBoolean asleep = new AtomicBoolean();
  private volatile @Nullable Thread thread;
  private volatile boolean stopped;

  public NodeLoop(Pace pace) {
    this.pace = pace;
  }

  private void wake() {
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void execute(Runnable event) {
    execute(false, event);
  }

  public Pace pace() {
    return pace;
  }

  /**
   * {@code isDraining} marks a worker's message or a read of the backlog. A backlog drains as fast
   * as this thread can go, so these take turns with enqueues and consensus instead of standing in
   * line ahead of them.
   */
  public void execute(boolean isDraining, Runnable event) {
    (isDraining ? draining : inbox).offer(event);
    wake();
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
    long turnNanos = DRAINING_NANOS_MIN;

    while (!stopped) {
      long startNanos = System.nanoTime();
      // Events go first, so that after a pause timeouts see what arrived meanwhile.
      int events = inbox.drain(Runnable::run, EVENTS_PER_ROUND_MAX);
      long turnStartNanos = System.nanoTime();
      events += takeDrainingTurn(turnStartNanos + turnNanos);
      long turnTookNanos = System.nanoTime() - turnStartNanos;
      pace.count(events, startNanos);
      if (startNanos - nextTickNanos >= 0) {
        node.tick();
        nextTickNanos = startNanos + TICK_NANOS;
      }
      node.flush();
      // Under a flood of enqueues, draining still gets about half of the thread.
      turnNanos =
          Math.clamp(
              System.nanoTime() - startNanos - turnTookNanos,
              DRAINING_NANOS_MIN,
              DRAINING_NANOS_MAX);
      pace.awaitNextRound(startNanos);
      // Waking for ticks is most of what an idle node does.
      sleepUntil(nextTickNanos + (node.isAtRest() ? REST_NANOS : 0));
    }
  }

  /** Like {@link #run} on a new thread, whose failure is thrown from the other loop. */
  public AutoCloseable runBeside(NodeLoop other, String name, Component node) {
    Thread started =
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .uncaughtExceptionHandler((_, failure) ->
                other.execute(() -> {
                  throw new IllegalStateException("the " + name + " thread failed", failure);
                }))
            .start(() -> run(node));
    return () -> {
      stop();
      started.join();
    };
  }

  private int takeDrainingTurn(long endNanos) {
    int events = 0;
    for (int taken = 1; taken > 0 && System.nanoTime() - endNanos < 0; events += taken) {
      taken = draining.drain(Runnable::run, 4);
    }
    return events;
  }

  private void sleepUntil(long deadlineNanos) {
    asleep.set(true);
    if (inbox.isEmpty() && draining.isEmpty() && !stopped) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
    asleep.set(false);
  }
}
