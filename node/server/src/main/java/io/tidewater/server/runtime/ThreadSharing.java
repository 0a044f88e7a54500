package io.tidewater.server.runtime;

import io.tidewater.transport.IoThreads;

/** Measures a loop and its I/O threads, and carries out their {@link ThreadPlan}. For the loop. */
final class ThreadSharing {
  private final IoThreads threads;
  private final ThreadPlan plan;
  private final long[] ioNanosBefore;
  private long ownThreadNanosBefore;
  private long reviewedAtNanos = System.nanoTime();

  ThreadSharing(IoThreads threads, int cores) {
    this.threads = threads;
    plan = new ThreadPlan(threads.count(), cores);
    ioNanosBefore = new long[threads.count()];
  }

  IoThreads threads() {
    return threads;
  }

  boolean wantsHosting() {
    return plan.isHosted();
  }

  /** {@code ownThreadNanos} is how long the loop has worked on its own thread in all. */
  void review(long nowNanos, long ownThreadNanos) {
    if (nowNanos - reviewedAtNanos < ThreadPlan.REVIEW_NANOS) {
      return;
    }
    long[] ioNanos = new long[ioNanosBefore.length];
    for (int i = 0; i < ioNanos.length; i++) {
      ioNanos[i] = threads.busyNanos(i) - ioNanosBefore[i];
      ioNanosBefore[i] += ioNanos[i];
    }
    plan.review(nowNanos - reviewedAtNanos, ioNanos, ownThreadNanos - ownThreadNanosBefore);
    threads.use(plan.ioThreads());
    ownThreadNanosBefore = ownThreadNanos;
    reviewedAtNanos = nowNanos;
  }
}
