package io.tidewater.dispatch.state;

import io.tidewater.dispatch.policy.Slots;

/**
 * A pool's slots as its controller counts them. For pollers they are polls. A poller does not say
 * how much more it could run, so only polls that were seen waiting side by side are known to be
 * spare, and a lone poller is never refused a job.
 */
public final class PoolSlots implements Slots {
  /** Any poller may be between requests for a moment, so they are counted over this long. */
  private static final long POLLERS_SEEN_WITHIN = 5 * Nanos.SECOND;

  private static final long GATHERS_FOR = 500 * Nanos.MILLI;

  private final Pool pool;
  private long firstCountAt = Long.MAX_VALUE;
  private int pollsPeak;
  private int pollersPeak;
  private long recountAt;
  private long severalAt;

  PoolSlots(Pool pool) {
    this.pool = pool;
  }

  /** Follows each poll, as most may come while no job waits. */
  void countPolls() {
    pollsPeak = Math.max(pollsPeak, pool.takersWithRoom());
    pollersPeak = Math.max(pollersPeak, pool.takersWithRoom() + pool.running());
  }

  /** Precedes each round of starts. */
  public void count(long now) {
    firstCountAt = Math.min(firstCountAt, now);
    countPolls();
    severalAt = pool.takersWithRoom() + pool.running() > 1 ? now : severalAt;
    if (pool.freeSlots() > 0
        && now - Math.max(severalAt, pool.nextTaker().admittedAt()) > GATHERS_FOR) {
      // The others have gone.
      pollsPeak = 1;
    }
    if (now >= recountAt) {
      pollsPeak = Math.min(pollsPeak, pollersPeak);
      pollersPeak = 0;
      recountAt = now + POLLERS_SEEN_WITHIN;
    }
  }

  @Override
  public int size() {
    return isExact() ? pool.slots() + pool.controller().adopted() : pollsPeak;
  }

  @Override
  public int free() {
    if (isExact()) {
      return pool.freeSlots();
    }
    // A poll that is held up already costs nothing more to fill.
    return pool.freeSlots() > 0 && pool.nextTaker().hasSlowJob()
        ? pollsPeak
        : pool.takersWithRoom();
  }

  @Override
  public boolean isGathering(long now) {
    return firstCountAt > now - GATHERS_FOR;
  }

  @Override
  public boolean isBatchOpen() {
    return !isExact() && pool.freeSlots() > 0 && pool.nextTaker().busy() > 0;
  }

  @Override
  public boolean isExact() {
    return !pool.key().polled();
  }
}
