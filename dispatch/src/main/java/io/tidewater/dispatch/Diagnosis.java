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
  private static final long CALM_AFTER = Nanos.SECOND;
  private static final long FAR_BEHIND = 5 * Nanos.SECOND;
  private static final int QUICK_FACTOR = 4;
  private static final int STRAGGLERS_MAX = 3;

  private final Pool pool;

  /** Slots that were not given as prompt, and those of them given ahead of the fair lane. */
  private int runningLate;

  private int runningFavoured;


  /** Slots held by types that have slowed down, however they got them. */
  private int runningSlowed;

  private boolean slowdown;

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

  

/** Whether slots are going to slower handlers, as opposed to more jobs. */
  boolean isSlowdown() {
    return slowdown;
  }

  /** How long some type or other has been waiting. */
  long shortFor(long now) {
    return isCalm(now) ? 0 : now - shortSince;
  }

  void noteShortage(long now) {
    if (isCalm(now)) {
      shortSince = now;
    }
    shortAt = now;
  }

  void measure(List<Claim> waiting, long now) {
    double slots = 0;
    double slotTime = 0;
    for (Claim claim : waiting) {
      double held = claim.running + 0.01;
      slots += held;
      slotTime += held * Math.max(claim.runTime(now), claim.meanAge(now));
    }
    waitersRunTime = slotTime / slots;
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
      return Lane.PROMPT;
    }
    // Favours are bounded, so that lasting backlogs share slot time whatever their jobs' lengths.
    int slots = pool.slots();
    if (waited > FAR_BEHIND && claim.running >= slots / 8) {
      return Lane.FAIR;
    }
    if (blameless) {
      return runningFavoured < slots / 2 ? Lane.CATCHING_UP : Lane.FAIR;
    }
    return switch (claim.strikes(waitersRunTime / 2, now - shortFor(now))) {
      case 0 -> Lane.TRIAL;
      case 1 -> Lane.RETRIAL;
      default -> Lane.FAIR;
    };
  }

  /** Whether its jobs are short beside those that wait, or as short as ever while those slowed. */
  boolean isQuick(Claim claim, long now) {
    if (!claim.isProven(now - shortFor(now), now)) {
      return false;
    }
    return (isSlowdown() && claim.hasPast())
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
        && (sinceQuick < 2 * waitersRunTime || claim.running + claim.longRunsSince <= STRAGGLERS_MAX);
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
    return slowed;
  }

  private void count(Lane lane, int change) {
    runningLate += lane == Lane.PROMPT ? 0 : change;
    
runningFavoured += lane == Lane.CATCHING_UP ? change : 0;
  }
}
