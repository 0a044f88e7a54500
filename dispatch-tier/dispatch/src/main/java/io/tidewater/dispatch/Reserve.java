package io.tidewater.dispatch;

import org.jspecify.annotations.Nullable;

/**
 * The slots of a pool that backlogged types leave free, so that a type that is keeping up need not
 * wait for a slow job to end. Nothing is kept free unless such a type has been seen lately.
 *
 * <p>The reserve is a sixteenth. When handlers have just slowed down it is a half, and narrows over
 * a minute: more slots do not help work that waits in a line, and each rare type behind the same
 * downstream will take a slot or two before it is found out. It also widens whenever it proves too
 * small, as it does for jobs that come in bursts, and for ten seconds after a backlog changes
 * hands.
 */
final class Reserve {
  private static final long COMPANY_LASTS = 10 * Nanos.SECOND;
  private static final long NARROWS_OVER = 60 * Nanos.SECOND;
  private static final long WIDENS_BY = NARROWS_OVER / 64;
  private static final int INHERITED_NARROWS_FASTER = 6;
  private static final int LAST_SLOTS_MIN = 8;
  private static final long SLOW_JOB = 100 * Nanos.MILLI;
  private static final long FLEET_WINDOW = 5 * Nanos.SECOND;

  private final Pool pool;
  private @Nullable Claim lastTimely;
  private long lastTimelyAt = Nanos.NEVER;
  private long otherTimelyAt = Nanos.NEVER;

  private long inheritedAt = -NARROWS_OVER;

  /** When what it has been widened by will have worn off. */
  private long widenedUntil = Nanos.NEVER;

  /**
   * A poller does not say how much more it could run, so a lone one may stand for any number of
   * slots. Only polls that were seen waiting side by side are known to be spare.
   */
  private int sparePollsPeak;

  /** The most pollers in sight in this window. Any may be out of sight for a moment. */
  private int pollersPeak;

  private long windowEndsAt;

  Reserve(Pool pool) {
    this.pool = pool;
  }

  /** Whether the claim may take a free slot by way of this lane. */
  boolean admits(Claim claim, Lane lane, long now) {
    boolean polled = pool.key.polled();
    int spare = polled ? countSparePolls(now) : pool.freeSlots - 1;
    int backlog = pool.diagnosis.runningBacklog();
    if (lane == Lane.PROMPT
        || (polled && pool.nextTaker().hasSlowJob)
        || now - (claim == lastTimely ? otherTimelyAt : lastTimelyAt) > COMPANY_LASTS) {
      return true;
    }
    int narrow = ((polled ? sparePollsPeak : pool.slots()) + 8) / 16;
    // In a slowdown, slots that long jobs left would only go to the trials of slower ones.
    int last =
        pool.diagnosis.hasSlowedLately(now)
            ? narrow / 4
            : Math.max(narrow * 3 / 4, Math.min(narrow, LAST_SLOTS_MIN));
    if (backlog < pool.slots() / 8) {
      return spare >= last || !claim.isLong(now);
    }
    long slowdownLeft =
        pool.diagnosis.isSlowdown() ? NARROWS_OVER - pool.diagnosis.shortFor(now) : 0;
    long inheritedLeft = NARROWS_OVER - (now - inheritedAt) * INHERITED_NARROWS_FASTER;
    long left = Math.max(Math.max(slowdownLeft, inheritedLeft), widenedUntil - now);
    double wideShare = 0.5 * left / NARROWS_OVER;
    int wide = (int) (wideShare * (polled ? sparePollsPeak : backlog + spare));
    return spare
        >= switch (lane) {
          case PROMPT, CATCHING_UP -> narrow / 4;
          case PROMPT_LONG, CATCHING_UP_LONG -> last;
          case OVERDUE -> pool.diagnosis.owesTurn() ? narrow / 4 : Math.max(narrow, wide / 2);
          case TRIAL -> narrow / 2;
          case RETRIAL -> Math.max(narrow, wide / 2);
          case FAIR -> Math.max(narrow, wide);
        };
  }

  /** Whether so many slots are being left free that more would only be left free too. */
  boolean isWide() {
    return !pool.key.polled() && pool.freeSlots > LAST_SLOTS_MIN + pool.slots() / 8;
  }

  /** Whether the job may keep a poller away for long. Many ask again only once a batch is done. */
  boolean mayHoldUpPoller(Claim claim, Lane lane, long now) {
    return pool.key.polled()
        && !lane.isPrompt()
        && !lane.isCatchingUp()
        && (pool.diagnosis.isSlowdown() || claim.runTime(now) > SLOW_JOB);
  }

  /** Whether such a job should wait for a poll that has no quick ones, so that few are held up. */
  boolean shouldSpare(Taker poll) {
    boolean othersExist = pool.running > poll.busy || pool.takersWithRoom() > 1;
    boolean backlogIsServed = pool.diagnosis.runningBacklog() > pool.slots() / 8;
    return poll.busy > 0 && !poll.hasSlowJob && othersExist && backlogIsServed;
  }

  /** A type started a job without having been behind, or ahead of the backlog. */
  void timelyStart(Claim claim, long now) {
    if (claim != lastTimely) {
      lastTimely = claim;
      otherTimelyAt = lastTimelyAt;
    }
    lastTimelyAt = now;
  }

  /** Its new dispatcher knows none of the types, and its old one is about to lose slots. */
  void backlogChangesHands(long now) {
    inheritedAt = now;
  }

  /** A prompt type has had to wait for a slot. */
  void widen(long now) {
    widenedUntil = Math.clamp(widenedUntil + WIDENS_BY, now + NARROWS_OVER / 8, now + NARROWS_OVER);
  }

  private int countSparePolls(long now) {
    int spare = pool.takersWithRoom() - 1;
    sparePollsPeak = Math.max(sparePollsPeak, spare);
    pollersPeak = Math.max(pollersPeak, spare + pool.running);
    if (now >= windowEndsAt) {
      sparePollsPeak = Math.min(sparePollsPeak, pollersPeak);
      pollersPeak = 0;
      windowEndsAt = now + FLEET_WINDOW;
    }
    return spare;
  }
}
