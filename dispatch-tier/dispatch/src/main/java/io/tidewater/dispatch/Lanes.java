package io.tidewater.dispatch;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types that wait for a pool's slots, in the order in which they are to get them. */
final class Lanes {
  private static final long REVIEW_EVERY = 50 * Nanos.MILLI;
  private static final long PROMPT_WAIT_MAX = 25 * Nanos.MILLI;

  /** A dispatcher that takes over a backlog has nothing else by which to know the healthy types. */
  private static final int KEEPING_UP_SHARES = 8;

  private static final long KEEPING_UP_WAIT_MAX = Nanos.SECOND;
  private static final List<Lane> IN_ORDER = List.of(Lane.values());

  private final Pool pool;
  private final Map<Lane, SequencedSet<Claim>> claims = new EnumMap<>(Lane.class);
  private int waiting;
  private double virtualTime;
  private long reviewedAt = Nanos.NEVER;

  Lanes(Pool pool) {
    this.pool = pool;
  }

  boolean isEmpty() {
    return waiting == 0;
  }

  /** Puts the claim at the back of the lane where it now belongs, if it has a job to start. */
  void place(Claim claim, long now) {
    remove(claim);
    if (!claim.type.canStart(now)) {
      return;
    }
    Lane lane = pool.diagnosis.laneOf(claim, now);
    if (lane == Lane.FAIR) {
      // Fewest slots first. With more types than slots most hold none, and past use decides.
      // It owes one job at most, since what it used while there was plenty cost nobody anything.
      double oneJob = claim.meanRun() / claim.type.policy.weight();
      claim.virtualTime = Math.clamp(claim.virtualTime, virtualTime, virtualTime + oneJob);
      boolean keepsUp = claim.type.waitedFor(now) < KEEPING_UP_WAIT_MAX;
      claim.rank = claim.running / claim.type.policy.weight() / (keepsUp ? KEEPING_UP_SHARES : 1);
      claim.tieRank = claim.virtualTime;
    } else if (lane == Lane.RETRIAL) {
      // A job that is running may soon tell about its type, at no further cost.
      claim.rank = claim.type.isBehind(now) ? 0 : claim.running;
      claim.tieRank = claim.surprise(now);
    } else if (lane == Lane.OVERDUE) {
      claim.rank = 0;
      claim.tieRank = (double) claim.type.startedAt;
    }
    claim.lane = lane;
    claimsIn(lane).add(claim);
    waiting++;
  }

  /** Likewise, but it keeps its place if its lane is still right. Returns whether it did. */
  boolean confirm(Claim claim, long now) {
    boolean stays = claim.type.canStart(now) && claim.lane == pool.diagnosis.laneOf(claim, now);
    if (!stays) {
      place(claim, now);
    }
    return stays;
  }

  void remove(Claim claim) {
    if (claim.lane != null) {
      claimsIn(claim.lane).remove(claim);
      claim.lane = null;
      waiting--;
    }
  }

  /** The claim that should have the next free slot; null if the slot should stay free. */
  @Nullable Claim next(long now) {
    SequencedSet<Claim> trials = claimsIn(Lane.TRIAL);
    while (!trials.isEmpty() && pool.diagnosis.owesTrial()) {
      Claim claim = trials.getFirst();
      if (confirm(claim, now)) {
        return claim;
      }
    }
    int index = 0;
    while (waiting > 0 && index < IN_ORDER.size()) {
      Lane lane = IN_ORDER.get(index++);
      SequencedSet<Claim> line = claimsIn(lane);
      if (!line.isEmpty()) {
        Claim claim = line.getFirst();
        if (!confirm(claim, now)) {
          index = 0;
        } else if (pool.reserve.admits(claim, lane, now)) {
          return claim;
        } else if (!lane.yields()) {
          break;
        }
      }
    }
    return null;
  }

  /** Follows a round of starts that left some type waiting. Time alone can change its lane. */
  void stillWaiting(long now) {

    if (now - reviewedAt >= REVIEW_EVERY) {
      reviewedAt = now;
      List<Claim> all = new ArrayList<>(waiting);
      claims.values().forEach(all::addAll);
      pool.diagnosis.measure(all, now);
      if (Stream.concat(claimsIn(Lane.PROMPT).stream(), claimsIn(Lane.PROMPT_LONG).stream())
          .anyMatch(claim -> claim.type.waitedFor(now) > PROMPT_WAIT_MAX)) {
        pool.reserve.widen(now);
      }
      for (Claim claim : all) {
        if (claim.lane == Lane.RETRIAL && claim.running > 0) {
          place(claim, now);
        } else {
          confirm(claim, now);
        }
      }
    }
  }

  void started(Claim claim, Lane lane) {
    if (lane == Lane.FAIR) {
      virtualTime = Math.max(virtualTime, claim.virtualTime);
    }
  }

  void finished(Claim claim, long now) {
    if (claim.lane == Lane.FAIR || claim.lane == Lane.RETRIAL) {
      place(claim, now);
    } else if (claim.lane != null) {
      confirm(claim, now);
    }
  }

  private SequencedSet<Claim> claimsIn(Lane lane) {
    return claims.computeIfAbsent(
        lane,
        key ->
            key == Lane.FAIR || key == Lane.RETRIAL || key == Lane.OVERDUE
                ? new TreeSet<>(Lanes::byRank)
                : new LinkedHashSet<>());
  }

  private static int byRank(Claim a, Claim b) {
    if (a.rank != b.rank) {
      return a.rank < b.rank ? -1 : 1;
    }
    int byTime = Double.compare(a.tieRank, b.tieRank);
    return byTime != 0 ? byTime : Long.compare(a.id, b.id);
  }
}
