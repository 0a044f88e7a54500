package io.tidewater.consensus.raft;

/**
 * Decides when a leader spares its followers' disks before any has been slow. Many disks take some
 * gigabytes at full speed and then slow down all at once, so their timing gives no warning, and
 * writing less from then on comes too late (journal/owing-early.md). A backlog that comes fast thus
 * starts with its spare copies put off. They are then tried, and kept if the disks bear them.
 */
final class FastBacklog {
  /** Three such shards write well within what the slowest common volumes sustain, at 125 MB/s. */
  private static final long BYTES_PER_MILLI_MIN = 16_000;

  /** A shorter one is a pause of the workers. */
  private static final long AGE_MILLIS_MIN = 1_000;

  /** Longer than any gap between two measurements of one backlog. */
  private static final long GAP_MILLIS_MAX = 5_000;

  private static final long WAIT_MILLIS_MIN = 120_000;
  private static final long WAIT_MILLIS_MAX = 16 * WAIT_MILLIS_MIN;

  /** A failed trial slows enqueues for many seconds, so the waits grow quickly. */
  private static final int WAIT_GROWTH = 4;

  /** A disk that turns slow later than this has some other reason. */
  private static final long TRIAL_MILLIS = 120_000;

  private long beganAtMillis;
  private long seenAtMillis = Long.MIN_VALUE / 2;
  private long waitMillis;
  private long trialAtMillis;
  private boolean putsCopiesOff;

  /**
   * Takes a measurement, which has just ended.
   *
   * @param bytes of the jobs that were still unfinished when a spare was due to get them
   */
  void measured(long bytes, long spanMillis, boolean isSpareStrained, long nowMillis) {
    if (bytes < BYTES_PER_MILLI_MIN * spanMillis) {
      putsCopiesOff = false;
      return;
    }
    if (nowMillis - seenAtMillis > GAP_MILLIS_MAX) {
      beganAtMillis = nowMillis;
      startWait(WAIT_MILLIS_MIN, nowMillis);
    } else if (isSpareStrained && isOnTrial(nowMillis)) {
      startWait(Math.min(WAIT_GROWTH * waitMillis, WAIT_MILLIS_MAX), nowMillis);
    }
    seenAtMillis = nowMillis;
    putsCopiesOff = nowMillis - beganAtMillis >= AGE_MILLIS_MIN && nowMillis < trialAtMillis;
  }

  private void startWait(long millis, long nowMillis) {
    waitMillis = millis;
    trialAtMillis = nowMillis + millis;
  }

  private boolean isOnTrial(long nowMillis) {
    return nowMillis >= trialAtMillis && nowMillis < trialAtMillis + TRIAL_MILLIS;
  }

  boolean putsCopiesOff(long nowMillis) {
    return putsCopiesOff && nowMillis - seenAtMillis <= GAP_MILLIS_MAX;
  }
}
