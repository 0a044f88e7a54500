package io.tidewater.dispatch;

import java.util.List;

/**
 * Works out why a pool is short of slots, and so which {@link Lane} a type belongs in.
 *
 * <p>Equal shares alone fail when hundreds of types go slow together: each share becomes smaller
 * than a busy healthy type needs. So two kinds of type are held blameless: one that holds no more
 * slots than it did before the shortage, and one whose jobs are seen to be quick during it.
 */
final class Diagnosis {
  /** Shorter waits are normal, above all between one poll and the next. */
  private static final long SHORT_AFTER = 40 * Nanos.MILLI;

  private static final long CALM_AFTER = Nanos.SECOND;
  private static final long FAR_BEHIND = 5 * Nanos.SECOND;
  private static final long LONG_RUN_MIN = 200 * Nanos.MILLI;
  private static final int QUICK_FACTOR = 4;
  private static final int STRAGGLERS_MAX = 3;

  private final Pool pool;

  /** Slots that were not given as prompt, and those of them given ahead of the fair lane. */
  private int runningLate;

  private int runningFavoured;
  private int runningTrials;

  /** Slots held by types that have slowed down, however they got them. */
  private int runningSlowed;

  private boolean slowdown;

  private long slowdownAt = Nanos.NEVER;

  /** The run time of the types that wait, averaged over the slots that they hold. */
  private double waitersRunTime;

  private long shortSince;
  private long shortAt = Nanos.NEVER;

  Diagnosis(Pool pool) {
    this.pool = pool;
  }

  int runningBacklog() {
    return Math.max(runningLate, runningSlowed);
  }

  /** Trials have a few slots of their own, or types that are keeping up could crowd them out. */
  boolean owesTrial() {
    return runningTrials < pool.slots() / 32 && !pool.key.polled();
  }

  /** Whether slots are going to slower handlers, as opposed to more jobs. */
  boolean isSlowdown() {
    return slowdown;
  }

  /** How long some type or other has been waiting. */
  long shortFor(long now) {
    return isCalm(now) ? 0 : now - shortSince;
  }

  void measure(List<Claim> waiting, long now) {
    double slots = 0;
    double slotTime = 0;
    long waitedMax = 0;
    for (Claim claim : waiting) {
      double held = claim.running + 0.01;
      slots += held;
      waitedMax = Math.max(waitedMax, claim.type.waitedFor(now));
      slotTime += held * Math.max(claim.runTime(now), claim.meanAge(now));
    }
    waitersRunTime = slotTime / slots;
    if (waitedMax > SHORT_AFTER) {
      shortSince = isCalm(now) ? now - SHORT_AFTER : shortSince;
      shortAt = now;
    }
  }

  Lane laneOf(Claim claim, long now) {
    long waited = claim.type.waitedFor(now);
    boolean behind = waited > JobType.BEHIND;
    double usual = claim.usualRunning();
    double usualMax = behind ? 1.5 * usual : 2 * usual + 3 * Math.sqrt(usual);
    boolean blameless =
        (!checkSlowed(claim, now) && (claim.running + 1 <= usualMax || isQuick(claim, now)))
            || (claim.running < usualMax + STRAGGLERS_MAX && hasOnlyStragglers(claim, now));
    if (blameless && !behind) {
      return isLong(claim, now) ? Lane.PROMPT_LONG : Lane.PROMPT;
    }
    // Favours are bounded, so that lasting backlogs share slot time whatever their jobs' lengths.
    int slots = pool.slots();
    if (waited > FAR_BEHIND && claim.running >= slots / 8) {
      return Lane.FAIR;
    }
    if (blameless) {
      // Long jobs cannot use up the favours, or a quick type would find none after a pause.
      if (isLong(claim, now)) {
        return runningFavoured < slots * 3L / 8 ? Lane.CATCHING_UP_LONG : Lane.FAIR;
      }
      return runningFavoured < slots / 2 ? Lane.CATCHING_UP : Lane.FAIR;
    }
    return switch (strikes(claim, now)) {
      case 0 -> Lane.TRIAL;
      case 1 -> Lane.RETRIAL;
      default -> Lane.FAIR;
    };
  }

  /** Whether its slots come back seldom, or hardly sooner than those of the types that wait. */
  private boolean isLong(Claim claim, long now) {
    double runTime = claim.runTime(now);
    return runTime > Math.clamp(waitersRunTime / QUICK_FACTOR, LONG_RUN_MIN, Claim.LONG_RUN);
  }

  /** Whether its next job would go ahead of the backlog. */
  boolean isUnsuspected(Claim claim, long now) {
    return strikes(claim, now) == 0 || isQuick(claim, now) || hasOnlyStragglers(claim, now);
  }

  private int strikes(Claim claim, long now) {
    double slowRun = isJudgedByItsPast(claim, now) ? claim.slowRun() : 0;
    return claim.strikes(Math.max(waitersRunTime / 2, slowRun), now - shortFor(now));
  }

  /** Whether its jobs are short beside those that wait, or as short as ever while those slowed. */
  private boolean isQuick(Claim claim, long now) {
    // Once long jobs are known to be the cause, and no slowdown, earlier evidence is good too.
    boolean causeIsKnown = waitersRunTime > Claim.LONG_RUN && !hasSlowedLately(now);
    if (!claim.isProven(causeIsKnown ? Nanos.NEVER : now - shortFor(now), now)) {
      return false;
    }
    return isJudgedByItsPast(claim, now)
        ? claim.isAsQuickAsEver(now)
        : claim.runTime(now) * QUICK_FACTOR < waitersRunTime;
  }

  void started(Claim claim, Lane lane, long now) {
    claim.started(now, isCalm(now));
    count(lane, 1);

    checkSlowed(claim, now);
  }

  void finished(Lease lease, long now) {
    lease.claim.finished(lease.startedAt, now, isCalm(now), shortFor(now));
    if ((now - lease.startedAt) * QUICK_FACTOR < waitersRunTime) {
      lease.claim.quickStartAt = Math.max(lease.claim.quickStartAt, lease.startedAt);
      lease.claim.longRunsSince = 0;
    } else {
      lease.claim.longRunsSince = Math.min(lease.claim.longRunsSince + 1, STRAGGLERS_MAX + 1);
    }
    count(lease.lane, -1);

    checkSlowed(lease.claim, now);
  }

  /** Behind a slow downstream no job is quick. So if one just was, the long ones are chance. */
  private boolean hasOnlyStragglers(Claim claim, long now) {
    long sinceQuick = now - claim.quickStartAt;
    return sinceQuick < shortFor(now)
        && (sinceQuick < 2 * waitersRunTime
            || claim.running + claim.longRunsSince <= STRAGGLERS_MAX);
  }

  private boolean isJudgedByItsPast(Claim claim, long now) {
    return claim.hasPast() && hasSlowedLately(now);
  }

  /** In a slowdown, and while the backlog that it left is cleared. */
  boolean hasSlowedLately(long now) {
    return slowdown || now - slowdownAt < shortFor(now);
  }

  private boolean isCalm(long now) {
    return now - shortAt > CALM_AFTER;
  }

  private boolean checkSlowed(Claim claim, long now) {
    boolean slowed = claim.running + 1 > 2 * claim.usualRunning() && claim.hasSlowed(now);
    runningSlowed -= claim.countedAsSlowed;
    claim.countedAsSlowed = slowed ? claim.running : 0;
    runningSlowed += claim.countedAsSlowed;
    slowdown = runningSlowed * (slowdown && !isCalm(now) ? 50L : 10L) > pool.slots();
    slowdownAt = slowdown ? now : slowdownAt;
    return slowed;
  }

  private void count(Lane lane, int change) {
    runningLate += lane.isPrompt() ? 0 : change;

    runningTrials += lane == Lane.TRIAL ? change : 0;
    runningFavoured += lane.isCatchingUp() ? change : 0;
  }
}
