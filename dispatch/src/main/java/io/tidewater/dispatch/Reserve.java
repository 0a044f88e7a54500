package io.tidewater.dispatch;

import org.jspecify.annotations.Nullable;

/**
 * The slots of a pool that backlogged types leave free, so that a type that is keeping up need not
 * wait for a slow job to end. Nothing is kept free unless such a type has been seen lately.
 *
 * <p>The reserve is a sixteenth. When handlers have just slowed down it is a half, and narrows over
 * a minute: more slots do not help work that waits in a line, and each rare type behind the same
 * downstream will take a slot or two before it is found out.
 */
final class Reserve {
  private static final long COMPANY_LASTS = 10 * Nanos.SECOND;
  private static final double NARROWS_OVER = 60.0 * Nanos.SECOND;

  private final Pool pool;
  private @Nullable Claim lastTimely;
  private long lastTimelyAt = Nanos.NEVER;
  private long otherTimelyAt = Nanos.NEVER;

  /**
   * A poller does not say how much more it could run, so a lone one may stand for any number of
   * slots. Only polls that were seen waiting side by side are known to be spare.
   */
  private int sparePollsPeak;

  Reserve(Pool pool) {
    this.pool = pool;
  }

  /** Whether the claim may take a free slot by way of this lane. */
  boolean admits(Claim claim, Lane lane, long now) {
    int spare = (pool.key.polled() ? pool.takers.size() : pool.freeSlots) - 1;
    sparePollsPeak = Math.clamp(sparePollsPeak, spare, spare + pool.running);
    int backlog = pool.diagnosis.runningBacklog();
    if (lane == Lane.PROMPT
        || backlog < pool.slots() / 8
        || now - (claim == lastTimely ? otherTimelyAt : lastTimelyAt) > COMPANY_LASTS) {
      return true;
    }
    int narrow = ((pool.key.polled() ? sparePollsPeak : pool.slots()) + 8) / 16;
    double youth =
        pool.diagnosis.isSlowdown() ? 1 - pool.diagnosis.shortFor(now) / NARROWS_OVER : 0;
    int wide = (int) (youth * (pool.key.polled() ? sparePollsPeak : backlog + spare) / 2);
    return spare
        >= switch (lane) {
          case PROMPT, CATCHING_UP -> narrow / 4;
          case TRIAL -> narrow / 2;
          case RETRIAL ->  Math.max(narrow, wide / 2);
          case FAIR -> Math.max(narrow, wide);
        };
  }

  /** A type started a job without having been behind, or ahead of the backlog. */
  void timelyStart(Claim claim, long now) {
    if (claim != lastTimely) {
      lastTimely = claim;
      otherTimelyAt = lastTimelyAt;
    }
    lastTimelyAt = now;
  }
}
