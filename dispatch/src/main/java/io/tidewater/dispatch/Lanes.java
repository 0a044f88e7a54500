package io.tidewater.dispatch;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which type gets a pool's next slot.
 *
 * <p>Equal shares alone fail when hundreds of types go slow together: each share becomes smaller
 * than a busy healthy type needs. So two kinds of type go ahead of the equal shares: one that holds
 * no more slots than it did before the shortage, and one whose jobs are much shorter than those of
 * the types that wait. The rest, as a class, also leave the {@link Reserve} free.
 */
final class Lanes {
  private static final long REVIEW_EVERY = 50 * Nanos.MILLI;
  private static final long CALM_AFTER = Nanos.SECOND;
  private static final long FAR_BEHIND = 5 * Nanos.SECOND;
  private static final int QUICK_FACTOR = 4;

  private final Pool pool;
  private final SequencedSet<Claim> prompt = new LinkedHashSet<>();
  private final SequencedSet<Claim> catchingUp = new LinkedHashSet<>();
  private final SequencedSet<Claim> fair = new TreeSet<>(Lanes::byShare);

  private int runningCatchingUp;
  private int runningFair;
  private double virtualTime;

  /** The run time of the types that wait, averaged over the slots that they hold. */
  private double waitersRunTime;

  private long reviewedAt = Nanos.NEVER;
  private long contendedAt = Nanos.NEVER;

  Lanes(Pool pool) {
    this.pool = pool;
  }

  boolean isEmpty() {
    return prompt.isEmpty() && catchingUp.isEmpty() && fair.isEmpty();
  }

  /** Slots held by types that were not prompt. */
  int runningBacklog() {
    return runningCatchingUp + runningFair;
  }

  /** Puts the claim at the back of the lane where it now belongs, if it has a job to start. */
  void place(Claim claim, long now) {
    remove(claim);
    if (!claim.type.canStart(now)) {
      return;
    }
    Lane lane = laneOf(claim, now);
    if (lane == Lane.FAIR) {
      claim.virtualTime = Math.max(claim.virtualTime, virtualTime);
      claim.rankBySlots = claim.running / claim.type.policy.weight();
      claim.rankByTime = claim.virtualTime;
    }
    claim.lane = lane;
    claimsIn(lane).add(claim);
  }

  void remove(Claim claim) {
    if (claim.lane != null) {
      claimsIn(claim.lane).remove(claim);
      claim.lane = null;
    }
  }

  /** The claim that should have the next free slot; null if the slot should stay free. */
  @Nullable Claim next(long now) {
    while (!isEmpty()) {
      Claim claim =
          (!prompt.isEmpty() ? prompt : !catchingUp.isEmpty() ? catchingUp : fair).getFirst();
      if (!claim.type.canStart(now) || claim.lane != laneOf(claim, now)) {
        place(claim, now);
      } else {
        return claim.lane == Lane.PROMPT || pool.reserve.admits(claim, now) ? claim : null;
      }
    }
    return null;
  }

  /** Follows a round of starts that left some type waiting. Time alone can change its lane. */
  void stillWaiting(long now) {
    contendedAt = now;
    if (now - reviewedAt < REVIEW_EVERY) {
      return;
    }
    reviewedAt = now;
    List<Claim> waiting = new ArrayList<>(prompt);
    waiting.addAll(catchingUp);
    waiting.addAll(fair);
    double slots = 0;
    double slotTime = 0;
    for (Claim claim : waiting) {
      double held = claim.running + 0.01;
      slots += held;
      slotTime += held * claim.runTime(now);
    }
    waitersRunTime = slotTime / slots;
    for (Claim claim : waiting) {
      if (!claim.type.canStart(now) || claim.lane != laneOf(claim, now)) {
        place(claim, now);
      }
      if (pool.freeSlots == 0 && claim.lane != null && isQuick(claim, now)) {
        pool.reserve.quickTypeWaits(claim, now);
      }
    }
  }

  Lane laneOf(Claim claim, long now) {
    long waited = claim.type.waitedFor(now);
    double usual = claim.usualRunning();
    if (waited <= JobType.BEHIND) {
      boolean asUsual = claim.running + 1 <= 2 * usual + 3 * Math.sqrt(usual);
      return asUsual || isQuick(claim, now) ? Lane.PROMPT : Lane.FAIR;
    }
    int slots = pool.slots();
    boolean modest =
        runningCatchingUp < slots / 2 && (waited < FAR_BEHIND || claim.running < slots / 8);
    return modest && (claim.running + 1 <= 1.5 * usual || isQuick(claim, now))
        ? Lane.CATCHING_UP
        : Lane.FAIR;
  }

  boolean isQuick(Claim claim, long now) {
    return claim.isProven() && claim.runTime(now) * QUICK_FACTOR < waitersRunTime;
  }

  void started(Claim claim, Lane lane, long now) {
    claim.started(now, now - contendedAt > CALM_AFTER);
    count(lane, 1);
    if (lane == Lane.FAIR) {
      virtualTime = Math.max(virtualTime, claim.virtualTime);
    }
  }

  void finished(Lease lease, long now) {
    lease.claim.finished(lease.startedAt, now, now - contendedAt > CALM_AFTER);
    count(lease.lane, -1);
    if (lease.claim.lane == Lane.FAIR) {
      place(lease.claim, now);
    }
  }

  private void count(Lane lane, int change) {
    switch (lane) {
      case PROMPT -> {}
      case CATCHING_UP -> runningCatchingUp += change;
      case FAIR -> runningFair += change;
    }
  }

  private SequencedSet<Claim> claimsIn(Lane lane) {
    return switch (lane) {
      case PROMPT -> prompt;
      case CATCHING_UP -> catchingUp;
      case FAIR -> fair;
    };
  }

  /** Fewest slots first. With more types than slots most hold none, and past use decides. */
  private static int byShare(Claim a, Claim b) {
    if (a.rankBySlots != b.rankBySlots) {
      return a.rankBySlots < b.rankBySlots ? -1 : 1;
    }
    int byTime = Double.compare(a.rankByTime, b.rankByTime);
    return byTime != 0 ? byTime : Long.compare(a.id, b.id);
  }
}
