package io.tidewater.server.runtime;

import io.tidewater.relay.DrainMeter;

/**
 * Slows a backlog's drain while enqueues wait for this node's CPU or disk. The drain gives up only
 * its surplus: it keeps finishing a quarter more jobs than arrive, so an overload that lasts slows
 * the senders instead.
 */
public final class DrainGovernor {
  public static final int TICKS_PER_REVIEW = 5;

  /** A drain at full speed adds some milliseconds, which slowing it does not win back. */
  private static final long QUEUED_NANOS_BORNE = 20_000_000;

  private static final double SURPLUS_KEPT = 0.25;
  private static final double MEMORY_SECONDS = 0.2;
  private static final double CUT = 0.85;
  private static final double GROWTH = 1.03;
  private static final double JOBS_PER_SECOND_MIN = 1_000;

  /**
   * A node's figures at one moment.
   *
   * @param saved jobs since the last reading
   * @param queuedNanos the time that those spent in queues, in all
   * @param pulled jobs out of the backlog, ever
   * @param unfinished the jobs of the shards that this node leads
   */
  public record Reading(long atNanos, long saved, long queuedNanos, long pulled, long unfinished) {}

  private Reading last = new Reading(System.nanoTime(), 0, 0, 0, 0);
  private double savedPerSecond;
  private double pulledPerSecond;
  private double shrinkagePerSecond;
  private double limit = Double.POSITIVE_INFINITY;

  /** Whether the backlog shrinks by more than the drain's guaranteed share. */
  public boolean hasSurplus() {
    return surplusPerSecond() > 1;
  }

  /** Returns the jobs a second that may now be pulled out of the backlog. */
  public long review(Reading now) {
    double seconds = Math.max(1e-3, (now.atNanos() - last.atNanos()) / 1e9);
    double weight = Math.min(1, seconds / MEMORY_SECONDS);
    savedPerSecond += weight * (now.saved() / seconds - savedPerSecond);
    pulledPerSecond += weight * ((now.pulled() - last.pulled()) / seconds - pulledPerSecond);
    shrinkagePerSecond +=
        weight * ((last.unfinished() - now.unfinished()) / seconds - shrinkagePerSecond);
    last = now;

    double guaranteed = Math.max(JOBS_PER_SECOND_MIN, pulledPerSecond - surplusPerSecond());
    if (hasSurplus() && now.queuedNanos() > now.saved() * QUEUED_NANOS_BORNE) {
      limit = Math.min(limit, pulledPerSecond) * CUT;
    } else {
      limit =
          limit > 2 * guaranteed + 2 * pulledPerSecond ? Double.POSITIVE_INFINITY : limit * GROWTH;
    }
    limit = Math.max(limit, guaranteed);
    return Double.isInfinite(limit) ? DrainMeter.UNLIMITED : (long) limit;
  }

  private double surplusPerSecond() {
    return shrinkagePerSecond - savedPerSecond * SURPLUS_KEPT;
  }
}
