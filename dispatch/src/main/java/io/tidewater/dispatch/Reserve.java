package io.tidewater.dispatch;

import org.jspecify.annotations.Nullable;

/**
 * The slots of a pool that backlogged types leave free, so that a type that is keeping up need not
 * wait for a slow job to end. Nothing is kept free unless such a type has been seen lately.
 */
final class Reserve {
  private static final long COMPANY_LASTS = 10 * Nanos.SECOND;
  private static final long POLL_COMPANY_LASTS = 3 * Nanos.SECOND;
  private static final long POLL_WAIT_TOLERATED = 50 * Nanos.MILLI;
  private static final long POLL_PROBE_EVERY = 10 * Nanos.SECOND;

  private final Pool pool;
  private @Nullable Claim lastTimely;
  private long lastTimelyAt = Nanos.NEVER;
  private long otherTimelyAt = Nanos.NEVER;

  /**
   * Pollers do not say how many more jobs they could take, and one that is refused a job looks the
   * same whether it is the last or not. So the backlog is limited only once a quick type has been
   * left without a poll, to a little under what it held then.
   */
  private int polledBacklogMax = Integer.MAX_VALUE;

  private int polledBacklogPeak;
  private long limitedAt = Nanos.NEVER;

  Reserve(Pool pool) {
    this.pool = pool;
  }

  /** Whether a type that is not prompt may take a free slot. */
  boolean admits(Claim claim, long now) {
    long sinceCompany = now - (claim == lastTimely ? otherTimelyAt : lastTimelyAt);
    int backlog = pool.lanes.runningBacklog();
    if (pool.key.polled()) {
      probe(now);
      return backlog < polledBacklogMax || sinceCompany > POLL_COMPANY_LASTS;
    }
    int slots = pool.slots();
    return pool.freeSlots > (slots + 8) / 16 || backlog < slots / 8 || sinceCompany > COMPANY_LASTS;
  }

  /** A type started a job without having been behind, or by being quick. */
  void timelyStart(Claim claim, long now) {
    if (claim != lastTimely) {
      lastTimely = claim;
      otherTimelyAt = lastTimelyAt;
    }
    lastTimelyAt = now;
  }

  /** The pool has no free slot for a type whose jobs are short. */
  void quickTypeWaits(Claim claim, long now) {
    int backlog = pool.lanes.runningBacklog();
    long waited = claim.type.waitedFor(now);
    if (backlog >= 2
        && backlog <= polledBacklogMax
        && waited > POLL_WAIT_TOLERATED
        && claim.meanRun() > 0
        && claim.lane != Lane.FAIR) {
      polledBacklogPeak = Math.max(polledBacklogPeak, backlog);
      polledBacklogMax = Math.max((polledBacklogPeak + 1) / 2, backlog - (backlog + 7) / 8);
      limitedAt = now;
    }
  }

  /** Tries a little more now and then, in case the pollers have grown in number. */
  private void probe(long now) {
    if (polledBacklogMax == Integer.MAX_VALUE || now - limitedAt < POLL_PROBE_EVERY) {
      return;
    }
    limitedAt = now;
    polledBacklogMax += (polledBacklogMax + 7) / 8;
    if (polledBacklogMax > polledBacklogPeak) {
      polledBacklogMax = Integer.MAX_VALUE;
      polledBacklogPeak = 0;
    }
  }
}
