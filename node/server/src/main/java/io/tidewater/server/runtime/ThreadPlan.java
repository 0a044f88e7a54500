package io.tidewater.server.runtime;

import java.util.Arrays;

/**
 * How many threads one side of a node keeps awake. A job costs least when one thread reads it, runs
 * the state machines on it and writes the results, so a side starts to spread out only when that
 * thread is nearly full. It spreads at once, and gathers slowly.
 */
public final class ThreadPlan {
  public static final long REVIEW_NANOS = 20_000_000;

  private static final double FULL = 0.8;

  /** Work shrinks when it is gathered, so this leaves a thread well short of full. */
  private static final double ROOMY = 0.65;

  private static final double PRESENT_NANOS = 60e6;
  private static final long GATHER_AFTER_NANOS = 3_000_000_000L;

  private final double[] ioLoads;
  private final boolean mayLeave;
  private double loopLoad;
  private int ioThreads;
  private boolean hosted;
  private long roomyNanos;

  /** It starts spread out, as a starting node's code is slow. */
  public ThreadPlan(int ioThreadsMax, int cores) {
    ioLoads = new double[ioThreadsMax];
    ioThreads = ioThreadsMax;
    mayLeave = cores > 1;
    hosted = !mayLeave;
  }

  public int ioThreads() {
    return ioThreads;
  }

  /** Whether the state machines run on the first I/O thread, and not on their own. */
  public boolean isHosted() {
    return hosted;
  }

  /** Takes how long each thread has worked in the time since the last review. */
  public void review(long elapsedNanos, long[] ioNanos, long ownThreadNanos) {
    double weight = Math.min(1, elapsedNanos / PRESENT_NANOS);
    loopLoad += weight * ((double) ownThreadNanos / elapsedNanos - loopLoad);
    Arrays.setAll(
        ioLoads, i -> ioLoads[i] + weight * ((double) ioNanos[i] / elapsedNanos - ioLoads[i]));
    double busiest = Arrays.stream(ioLoads).max().orElseThrow();
    double sum = Arrays.stream(ioLoads).sum();
    boolean roomy =
        ioThreads > 1
            ? sum / (ioThreads - 1) < ROOMY && busiest < ROOMY
            : !hosted && sum + loopLoad < ROOMY;
    roomyNanos = roomy ? roomyNanos + elapsedNanos : 0;
    if (busiest > FULL && mayLeave) {
      ioThreads = Math.min(2 * ioThreads, ioLoads.length);
      hosted = false;
      roomyNanos = 0;
      // The new threads get a few reviews to take their connections.
      Arrays.fill(ioLoads, sum / ioLoads.length);
    } else if (roomyNanos >= GATHER_AFTER_NANOS) {
      hosted = ioThreads == 1;
      ioThreads = Math.max(1, ioThreads - 1);
      // The next step follows sooner, if there is still room after this one.
      roomyNanos = GATHER_AFTER_NANOS * 2 / 3;
    }
  }
}
