package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.state.BufferedJob;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.Company;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Starts the jobs that have been lost in company again and again, one of which may crash its
 * workers. They are kept apart from each other, so only a culprit's losses go on adding up. No
 * other job ever waits for a worker to empty.
 */
public final class Suspects {
  /** While other jobs wait, suspects get one slot or poll in this many. */
  private static final int SHARE = 4;

  /** A crash on a worker that runs nothing else harms nobody, and names the culprit. */
  private static final long WAIT_FOR_IDLE = 500 * Nanos.MILLI;

  private static final long STAGGER_STEP = 2 * Nanos.SECOND;
  private static final long STAGGER_MAX = 8 * Nanos.SECOND;

  private static final Comparator<JobType> BY_SLOTS_HELD =
      Comparator.comparingInt(type -> type.claims().stream().mapToInt(Claim::suspectSlots).sum());

  private static final Comparator<Taker> EMPTIEST =
      Comparator.<Taker, Boolean>comparing(taker -> taker.worker().isDoubtful())
          .thenComparingInt(taker -> taker.company().size());

  public interface Starter {
    Lease start(BufferedJob job, Claim claim, Taker taker, long now);
  }

  private final Starter starter;
  private final Leases leases;
  private final SequencedSet<JobType> waiting = new LinkedHashSet<>();

  public Suspects(Starter starter, Leases leases) {
    this.leases = leases;
    this.starter = starter;
  }

  public void note(JobType type) {
    if (type.firstSuspect() != null) {
      waiting.add(type);
    }
  }

  /**
   * Runs before other jobs have had their pick, so that a backlog cannot keep suspects out, and
   * again after it, for the slots that are {@code leftOver}.
   */
  public void admit(boolean leftOver, long now) {
    if (waiting.isEmpty()) {
      return;
    }
    // A type whose suspects hold their slots for long must not keep out one whose are quick.
    for (JobType type : waiting.stream().sorted(BY_SLOTS_HELD).toList()) {
      // A crash takes less with it in a poll of its own than on a subscribed worker.
      boolean polled = type.claims().stream().anyMatch(claim -> claim.pool().isPolled(now));
      for (Claim claim : type.claims()) {
        if (claim.pool().key().polled() || !polled || together(type.firstSuspect(), now) > 1) {
          fill(claim, leftOver, now);
        }
      }
    }
    waiting.removeIf(type -> type.firstSuspect() == null);
  }

  private void fill(Claim claim, boolean leftOver, long now) {
    while (mayTakeSlot(claim.pool(), leftOver)) {
      BufferedJob job = next(claim, now);
      if (job == null) {
        return;
      }
      Taker taker =
          claim
              .pool()
              .takersOfferingSlots()
              .filter(any -> roomFor(job, any, leftOver, now) > 0)
              .min(EMPTIEST)
              .orElse(null);
      if (taker == null) {
        return;
      }
      startGroup(job, claim, taker, leftOver, now);
      waiting.addLast(claim.type());
    }
  }

  private void startGroup(BufferedJob first, Claim claim, Taker taker, boolean leftOver, long now) {
    boolean polled = claim.pool().key().polled();
    int room = roomFor(first, taker, leftOver, now);
    Lease lease = starter.start(first, claim, taker, now);
    while (--room > 0 && taker.offersSlots() && (polled || mayTakeSlot(claim.pool(), leftOver))) {
      BufferedJob job = next(claim, now);
      if (job == null || job.relayed().sharedLosses() != lease.sharedLosses()) {
        break;
      }
      starter.start(job, claim, taker, now);
    }
    if (polled) {
      taker.limitTo(taker.busy());
      taker.refresh();
    }
  }

  private int roomFor(BufferedJob job, Taker taker, boolean leftOver, long now) {
    int together = together(job, now);
    boolean isReady =
        taker.pool().key().polled()
            ? taker.busy() == 0
                && (together > 1
                    || !taker.mayRunOthersBeside(job.type())
                    || now - job.arrivedAt() >= staggerOf(job.relayed()))
            : together > 1
                || now - Math.max(job.arrivedAt(), taker.admittedAt())
                    >= waitFor(job, taker, leftOver);
    return isReady ? taker.company().roomFor(job, leases.wasOnlyLate(job, now), together, now) : 0;
  }

  private static long waitFor(BufferedJob job, Taker subscription, boolean leftOver) {
    if (subscription.hasOtherSources()) {
      return staggerOf(job.relayed());
    }
    return leftOver && subscription.company().size() == 0 ? 0 : WAIT_FOR_IDLE;
  }

  private static int together(@Nullable BufferedJob job, long now) {
    return job == null ? 1 : job.type().acquittals().groupSize(job.relayed().sharedLosses(), now);
  }

  /** For the worker, which alone can keep this one from the suspects of other dispatchers. */
  static @Nullable Long turnMillisOf(Lease lease, BufferedJob job, long now) {
    return lease.sharedLosses() > Relayed.LOSSES_OF_A_SUSPECT
            && lease.taker().hasOtherSources()
            && together(job, now) == 1
        ? Company.turnOf(lease) / Nanos.MILLI
        : null;
  }

  /**
   * Parts a suspect from those that its worker has from other dispatchers, and lets one wait that
   * was given back for their sake.
   */
  private static long staggerOf(Relayed job) {
    long most = STAGGER_STEP * (job.sharedLosses() - Relayed.LOSSES_OF_A_SUSPECT);
    return new SplittableRandom(job.key().hash() + job.dueAtMillis())
        .nextLong(Math.min(most, WAIT_FOR_IDLE), Math.min(most, STAGGER_MAX) + 1);
  }

  private static boolean mayTakeSlot(Pool pool, boolean leftOver) {
    int held = pool.suspectSlots();
    int slots = pool.slotCounts().size();
    if (held < slots / SHARE || (held == 0 && (leftOver || !pool.suspectStartedLast()))) {
      return true;
    }
    return leftOver
        && !pool.controller().hasWaiters()
        && (pool.key().polled() || pool.freeSlots() > slots / SHARE);
  }

  private static @Nullable BufferedJob next(Claim claim, long now) {
    JobType type = claim.type();
    return type.throttle().allows(now) ? type.firstSuspect() : null;
  }
}
