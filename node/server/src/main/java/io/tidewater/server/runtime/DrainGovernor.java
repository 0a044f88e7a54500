package io.tidewater.server.runtime;

import io.tidewater.relay.DrainMeter;

/**
 * Lets a backlog drain as fast as it can without delaying enqueues, much as LEDBAT yields a link.
 * The drain gives up only its surplus: it keeps finishing a quarter more jobs than arrive, so an
 * overload that lasts slows the senders instead.
 */
public final class DrainGovernor {
  public static final int TICKS_PER_REVIEW = 5;

  /** What a drain may add to an enqueue's time. Past this the log's thread is close to full. */
  private static final long ADDED_NANOS_BORNE = 4_000_000;

  /** It yields to this much delay even if it is not the cause. */
  private static final long QUEUED_NANOS_BORNE = 20_000_000;

  private static final double SURPLUS_KEPT = 0.25;
  private static final double MEMORY_SECONDS = 0.2;
  private static final double USUAL_MEMORY_SECONDS = 2;

  /** The most by which one review moves the limit. */
  private static final double STEP = 0.2;

  /** A limit that is not used grows no further than this, so that every drain starts gently. */
  private static final double HEADROOM = 1.5;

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

  /** The time in queues while the drain has no surplus, which slowing it cannot win back. */
  private double usualNanos;

  private double limit = JOBS_PER_SECOND_MIN;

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

    double queuedNanos = (double) now.queuedNanos() / Math.max(1, now.saved());
    if (!hasSurplus()) {
      // A drain begins with a hiccup, which must not pass for usual until it ends.
      double errorNanos = Math.min(queuedNanos - usualNanos, ADDED_NANOS_BORNE);
      usualNanos += Math.min(1, seconds / USUAL_MEMORY_SECONDS) * errorNanos;
    }
    double borneNanos = Math.min(usualNanos + ADDED_NANOS_BORNE, QUEUED_NANOS_BORNE);
    double room = Math.clamp((borneNanos - queuedNanos) / ADDED_NANOS_BORNE, -1, 1);
    limit =
        room < 0
            ? Math.min(limit, pulledPerSecond) * (1 + STEP * room)
            : Math.min(limit * (1 + STEP * room), HEADROOM * pulledPerSecond);
    limit = Math.max(limit, Math.max(JOBS_PER_SECOND_MIN, pulledPerSecond - surplusPerSecond()));
    return savedPerSecond < 1 ? DrainMeter.UNLIMITED : (long) limit;
  }

  private double surplusPerSecond() {
    return shrinkagePerSecond - savedPerSecond * SURPLUS_KEPT;
  }
}
