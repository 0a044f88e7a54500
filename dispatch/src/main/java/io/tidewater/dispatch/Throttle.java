package io.tidewater.dispatch;

/** The part of a type's rate and concurrency limits that this dispatcher may use. */
final class Throttle {
  /** Starts that were missed are made up for this long, which covers the gap between ticks. */
  private static final long CATCH_UP = 25 * Nanos.MILLI;

  private int runningMax = Integer.MAX_VALUE;
  private double ratePerSecond = Double.POSITIVE_INFINITY;
  private long lastStartAt = Nanos.NEVER;
  private long interval;

  void limit(int runningMax, double ratePerSecond) {
    this.runningMax = runningMax;
    this.ratePerSecond = ratePerSecond;
    this.interval = (long) Math.min(Nanos.SECOND / ratePerSecond, 1e18);
  }

  boolean allows(int running, long now) {
    return allowsConcurrency(running) && allowsRate(now);
  }

  boolean allowsConcurrency(int running) {
    return running < runningMax;
  }

  boolean allowsRate(long now) {
    return ratePerSecond > 0 && now - lastStartAt >= interval;
  }

  void started(long now) {
    lastStartAt = Math.max(lastStartAt + interval, now - CATCH_UP);
  }
}
