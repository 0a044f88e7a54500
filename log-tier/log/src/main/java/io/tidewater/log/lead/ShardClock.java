package io.tidewater.log.lead;

import io.tidewater.protocol.Clock;

/**
 * Cluster time as a leader gives it to jobs. Where that would go back a little, after a clock's
 * step or under a new leader, this stands still, so that no new job falls within an earlier purge.
 */
public final class ShardClock implements Clock {
  /** Two nodes that each agree with cluster time may differ by this much. */
  public static final long SKEW_MILLIS_MAX = 500;

  private final Clock cluster;
  private long latestMillis;
  private long inheritedAtMillis;

  ShardClock(Clock cluster) {
    this.cluster = cluster;
  }

  public void startFrom(long passedMillis) {
    latestMillis = passedMillis;
    inheritJobs();
  }

  /** Jobs have come here that got their times from another clock. */
  void inheritJobs() {
    inheritedAtMillis = wallMillis();
  }

  /** A time far ahead is from a clock that was wrong, and no bound would cover its job. */
  public long believable(long jobMillis) {
    return jobMillis > wallMillis() + 2 * SKEW_MILLIS_MAX ? inheritedAtMillis : jobMillis;
  }

  /** A longer way back is a correction, and to wait it out would stop every delay and lease. */
  @Override
  public long wallMillis() {
    long now = cluster.wallMillis();
    if (now < latestMillis - 2 * SKEW_MILLIS_MAX) {
      latestMillis = now;
      inheritedAtMillis = now;
    }
    latestMillis = Math.max(latestMillis, now);
    return latestMillis;
  }

  @Override
  public long monotonicNanos() {
    return cluster.monotonicNanos();
  }
}
