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
  private static final long OVERDUE_AFTER = 2 * Nanos.SECOND;
  private static final long LONG_RUN_MIN = 200 * Nanos.MILLI;
  private static final int QUICK_FACTOR = 4;

  private final Pool pool;
  private final SlowLine line = new SlowLine();

  /** Slots that were not given as prompt, and those of them given ahead of the fair lane. */
  private int runningLate;

  private int runningFavoured;
  private int runningTrials;
  private int runningOverdue;

  /** Slots held by types that have slowed down, however they got them. */
  private int runningSlowed;

  private boolean slowdown;

  private long slowdownAt = Nanos.NEVER;

  /**
   * The run time of the types that wait, averaged over the slots that they hold. The mean is
   * geometric, or beside a few jobs of many minutes every backlog would pass for quick.
   */
  private double waitersRunTime;

  /** The cause of the shortage was at work by then, so jobs that started later bear witness. */
  private long causeSince;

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

  /** Whether the backlog has so few slots that the earlier lanes must be keeping it out. */
  boolean owesTurn() {
    return Math.max(runningSlowed, runningLate - runningFavoured) < pool.slots() / 8;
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
    double logRuns = 0;
    double ages = 0;
    long waitedMax = 0;
    for (Claim claim : waiting) {
      double held = claim.running + 0.01;
      slots += held;
      waitedMax = Math.max(waitedMax, claim.type.waitedFor(now));
      ages += held * claim.meanAge(now);
      logRuns +=
          held * StrictMath.log(Math.max(claim.runTime(now), claim.meanAge(now)) + Nanos.MILLI);
    }
    waitersRunTime = StrictMath.exp(logRuns / slots);
    if (waitedMax > SHORT_AFTER) {
      if (isCalm(now)) {
        shortSince = now - SHORT_AFTER;
        causeSince = Math.min(shortSince, now - (long) (ages / slots));
        line.clear();
      }
      shortAt = now;
    }
  }

  Lane laneOf(Claim claim, long now) {
    Lane lane = laneByConduct(claim, now);
    boolean overdue =
        (lane == Lane.FAIR || lane == Lane.RETRIAL)
            && Math.min(claim.type.waitedFor(now), now - claim.type.startedAt) > OVERDUE_AFTER
            && Math.max(runningOverdue, claim.running) < pool.slots() / 8;
    return overdue ? Lane.OVERDUE : lane;
  }

  private Lane laneByConduct(Claim claim, long now) {
    long waited = claim.type.waitedFor(now);
    boolean behind = waited > JobType.BEHIND;
    double usual = claim.usualRunning();
    double usualMax = behind ? 1.5 * usual : 2 * usual + 3 * Math.sqrt(usual);
    boolean blameless =
        (!checkSlowed(claim, now) && (claim.running + 1 <= usualMax || isQuick(claim, now)))
            || (claim.running < usualMax + claim.quickJobs.stragglersMax()
                && hasOnlyStragglers(claim, now));
    if (blameless && !behind) {
      return isLong(claim, now) ? Lane.PROMPT_LONG : Lane.PROMPT;
    }
    // Favours are bounded, so that lasting backlogs share slot time whatever their jobs' lengths.
    int slots = pool.slots();
    if (waited > FAR_BEHIND && claim.running >= slots / 8) {
      return Lane.FAIR;
    }
    if (blameless) {
      // Prompt types may hold half the pool, and favours must not take all the rest for good.
      if (waited > FAR_BEHIND && runningFavoured >= (runningLate + pool.freeSlots) / 2) {
        return Lane.FAIR;
      }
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

  /** Whether its long jobs are among the causes of a shortage. */
  boolean isCulprit(Claim claim, long now) {
    return !isCalm(now) && claim.isLong(now) && !isUnsuspected(claim, now);
  }

  private int strikes(Claim claim, long now) {
    double slowRun = isJudgedByItsPast(claim, now) ? claim.slowRun() : 0;
    int seen = claim.strikes(Math.max(waitersRunTime / 2, slowRun), now - shortFor(now));
    boolean isChance = seen == 1 && line.isOutlastedBy(claim.meanAge(now));
    return Math.max(isChance ? 0 : seen, claim.isSuspectedByHearsay(now) ? 1 : 0);
  }

  /** Whether its jobs are short beside those that wait, or as short as ever while those slowed. */
  private boolean isQuick(Claim claim, long now) {
    // Once long jobs are known to be the cause, and no slowdown, earlier evidence is good too.
    boolean causeIsKnown = waitersRunTime > Claim.LONG_RUN && !hasSlowedLately(now);
    if (claim.isSuspectedByHearsay(now)
        || !claim.isProven(causeIsKnown ? Nanos.NEVER : now - shortFor(now), now)) {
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
    weigh(lease, now);
    count(lease.lane, -1);

    checkSlowed(lease.claim, now);
  }

  private void weigh(Lease lease, long now) {
    QuickJobs quick = lease.claim.quickJobs;
    long run = now - lease.startedAt;
    boolean overtook = !isCalm(now) && line.wasOvertakenBy(run);
    lease.claim.lastWasOutOfLine = overtook || (!isCalm(now) && line.isOutlastedBy((double) run));
    if (run > waitersRunTime / 2) {
      line.add(run);
    }
    boolean surelyQuick = overtook || run * QUICK_FACTOR < waitersRunTime;
    // Early in a shortage it is not yet known how slow the others are.
    if (!surelyQuick && run * QUICK_FACTOR >= Claim.LONG_RUN) {
      quick.addLong();
      return;
    }
    if (lease.startedAt > quick.startedAt
        && (surelyQuick || !hasOnlyStragglers(lease.claim, now))) {
      quick.startedAt = lease.startedAt;
      quick.run = overtook ? 0 : run;
    }
    quick.addQuick(pool.slots() / 2);
  }

  private boolean hasOnlyStragglers(Claim claim, long now) {
    QuickJobs quick = claim.quickJobs;
    return !isCalm(now)
        && quick.startedAt > causeSince
        && quick.run * QUICK_FACTOR < waitersRunTime
        && (now - quick.startedAt < 2 * waitersRunTime || quick.stillStands(claim.running));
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

    runningOverdue += lane == Lane.OVERDUE ? change : 0;
    runningTrials += lane == Lane.TRIAL ? change : 0;
    runningFavoured += lane.isCatchingUp() ? change : 0;
  }
}
