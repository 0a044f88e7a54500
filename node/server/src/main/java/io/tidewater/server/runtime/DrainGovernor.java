package io.tidewater.server.runtime;

/**
 * Slows a backlog's drain while enqueues wait for this node's CPU or disk. The drain gives up only
 * its surplus: it keeps finishing a quarter more jobs than arrive, so an overload that lasts slows
 * the senders instead.
 */
public final class DrainGovernor {
  public static final int TICKS_PER_REVIEW = 10;

  private static final long QUEUED_NANOS_BORNE = 5_000_000;
  private static final double SURPLUS_KEPT = 0.25;
  private static final long PAUSE_NANOS_MIN = 2_000_000;

  /** This is the drain's guaranteed share, whatever the figures say: ten turns a second. */
  private static final long PAUSE_NANOS_MAX = 100_000_000;

  private long unfinishedBefore;
  private long pauseNanos;

  /**
   * Returns how long the backlog's reads are now to wait between two turns.
   *
   * @param savedJobs since the last review
   * @param queuedNanos the time that those spent in queues, in all
   * @param unfinished the jobs of the shards that this node leads
   */
  public long review(long savedJobs, long queuedNanos, long unfinished) {
    boolean enqueuesWait = queuedNanos > savedJobs * QUEUED_NANOS_BORNE;
    boolean hasSurplus = unfinishedBefore - unfinished > savedJobs * SURPLUS_KEPT;
    unfinishedBefore = unfinished;
    if (enqueuesWait && hasSurplus) {
      pauseNanos = Math.clamp(2 * pauseNanos, PAUSE_NANOS_MIN, PAUSE_NANOS_MAX);
    } else {
      pauseNanos = hasSurplus ? pauseNanos * 7 / 8 : pauseNanos / 2;
      pauseNanos = pauseNanos < PAUSE_NANOS_MIN / 2 ? 0 : pauseNanos;
    }
    return pauseNanos;
  }
}
