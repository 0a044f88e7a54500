package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.BufferedJob;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Poller;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.state.Worker;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which job crashes its worker. Jobs that were lost together cost no attempt, and one
 * that this keeps happening to runs alone: in a poll of its own, or on a worker that was emptied.
 */
public final class Quarantine {
  /** A worker is kept from other jobs for this long to empty, and as long again for the run. */
  private static final long HOLD = 5 * Nanos.SECOND;

  /** A job that took longer than the hold to crash its worker gets a longer one next time. */
  private static final int HOLD_GROWTH = 4;

  /** One worker in this many may be set aside, so that the rest of the queue keeps moving. */
  private static final int WORKERS_PER_WARD = 4;

  /** A poller that has been away for longer than this is gone. */
  private static final long BETWEEN_POLLS = Nanos.SECOND;

  private static final Comparator<JobType> BY_POLLS_HELD =
      Comparator.comparingInt(type -> type.claims().stream().mapToInt(Claim::suspectPolls).sum());

  public interface Starter {
    Lease start(BufferedJob job, Claim claim, Taker taker, long now);
  }

  /** A worker that is set aside for one of a type's suspects. */
  private static final class Ward {
    final Taker taker;

    /** Those that started with {@link #lease}, and stand in for it in turn. */
    final ArrayDeque<Lease> group = new ArrayDeque<>(0);

    Claim claim;
    long until;
    long turnEndsAt = Long.MAX_VALUE;
    @Nullable Lease lease;

    Ward(Claim claim, Taker taker, long until) {
      this.claim = claim;
      this.taker = taker;
      this.until = until;
    }
  }

  /** The same for a poller, which is only ever away or waiting. */
  private static final class PollerWard {
    final Poller poller;
    Claim claim;
    long until;
    long turnEndsAt = Long.MAX_VALUE;
    long seenAt;
    @Nullable Lease lease;

    PollerWard(Claim claim, Poller poller, long until, long now) {
      this.claim = claim;
      this.poller = poller;
      this.until = until;
      seenAt = now;
    }
  }

  private final List<PollerWard> pollerWards = new ArrayList<>();
  private final Agenda agenda;
  private final Starter starter;
  private final SequencedSet<JobType> waiting = new LinkedHashSet<>();
  private final List<Ward> wards = new ArrayList<>();

  public Quarantine(Agenda agenda, Starter starter) {
    this.agenda = agenda;
    this.starter = starter;
  }

  /**
   * Whether a lease that is expiring now went down with other jobs, any of which may be to blame.
   */
  static boolean isSharedLoss(Lease lease, long now) {
    Taker taker = lease.taker();
    if (taker.pool().key().polled()) {
      boolean inBatch = taker.losesInCompany();
      boolean inCompany = taker.poller() != null && taker.poller().losesInCompany(lease, now);
      return (inBatch || inCompany) && !taker.visibilityTimeouts();
    }
    Worker worker = taker.worker();
    if (!taker.ended()
        && now - lease.startedAt() >= lease.type().policy().maxRunMillis() * Nanos.MILLI) {
      return false;
    }
    return worker.losesInCompany(lease, now);
  }

  public void note(JobType type) {
    if (type.firstSuspect() != null) {
      waiting.add(type);
    }
  }

  /**
   * Precedes the scheduler, so that other jobs get their turn. Emptying a worker takes as long as
   * its slowest job, so one that is empty runs further suspects until a hold has passed.
   */
  public void release(long now) {
    wards.removeIf(ward -> {
      while (ward.lease != null && !ward.lease.running() && !ward.group.isEmpty()) {
        ward.lease = ward.group.remove();
      }
      Claim following = following(ward.lease, ward.turnEndsAt, now);
      if (following != null && !ward.taker.ended() && ward.taker.worker().leases() == 0) {
        ward.claim = following;
        ward.lease = null;
        startIfEmpty(ward, now);
      }
      Lease lease = ward.lease;
      boolean over =
          lease == null
              ? ward.claim.type().firstSuspect() == null
                  || (now >= ward.until && ward.taker.busy() >= ward.taker.slots())
              : !lease.running() || now >= ward.until;
      if (over || ward.taker.ended()) {
        setAside(ward.taker.worker(), false);
      }
      return !ward.taker.worker().setAside();
    });
    pollerWards.removeIf(ward -> {
      ward.seenAt = ward.poller.isAway() ? ward.seenAt : now;
      Claim following = following(ward.lease, ward.turnEndsAt, now);
      if (following != null && ward.poller.isReadyForSuspect()) {
        ward.claim = following;
        ward.lease = null;
        ward.seenAt = now;
      }
      Lease lease = ward.lease;
      boolean over =
          lease == null
              ? ward.claim.type().firstSuspect() == null
                  || now - ward.seenAt > BETWEEN_POLLS
                  || (now >= ward.until
                      && ward.poller.polls().stream()
                          .noneMatch(poll -> poll.pool() == ward.claim.pool()))
              : !lease.running() || now >= ward.until;
      if (over) {
        ward.poller.setAside(false, agenda);
      }
      return over;
    });
  }

  public void admit(long now) {
    if (waiting.isEmpty()) {
      return;
    }
    // These go first, or the suspects that any poll will do for would leave them none.
    pollerWards.forEach(ward -> startIfEmpty(ward, now));
    // A type whose suspects hold their polls for long must not keep out one whose are quick.
    for (JobType type : waiting.stream().sorted(BY_POLLS_HELD).toList()) {
      // Emptying a subscribed worker holds up all of its queues, and a poll holds up none.
      boolean polled = type.claims().stream().anyMatch(claim -> isPolled(claim, now));
      for (Claim claim : type.claims()) {
        if (claim.pool().key().polled()) {
          fillPolls(claim, now);
          openPollerWard(claim, now);
        } else if (!polled) {
          openWard(claim, now);
        }
      }
    }
    wards.forEach(ward -> startIfEmpty(ward, now));
    pollerWards.forEach(ward -> startIfEmpty(ward, now));
    waiting.removeIf(type -> type.firstSuspect() == null);
  }

  private static boolean isPolled(Claim claim, long now) {
    return claim.pool().key().polled()
        && (!claim.pool().takers().isEmpty() || now - claim.pool().usedAt() <= BETWEEN_POLLS);
  }

  private void fillPolls(Claim claim, long now) {
    for (BufferedJob job = next(claim, now); job != null; job = next(claim, now)) {
      boolean mayShareAddress = job.relayed().sharedLosses() < Poller.LOSSES_TO_TAKE_TURNS;
      Taker poll =
          claim.pool().takers().stream()
              .filter(any -> any.busy() == 0)
              .filter(any -> any.poller() == null || (mayShareAddress && !any.poller().isNamed()))
              .findFirst()
              .orElse(null);
      if (poll == null || hasUsedShare(claim.pool())) {
        return;
      }
      poll.limitTo(1);
      starter.start(job, claim, poll, now);
      waiting.addLast(claim.type());
    }
  }

  /** A type may be waiting for free polls to add up, which they never do if suspects take each. */
  private static boolean hasUsedShare(Pool pool) {
    return pool.controller().hasWaiters()
        && pool.suspectPolls() >= Math.max(1, pool.slotCounts().size() / WORKERS_PER_WARD);
  }

  private void openPollerWard(Claim claim, long now) {
    long open = pollerWards.stream().filter(ward -> ward.claim.pool() == claim.pool()).count();
    if (open * WORKERS_PER_WARD >= claim.pool().takers().size()
        || pollerWards.stream().anyMatch(ward -> ward.claim == claim && ward.lease == null)) {
      return;
    }
    for (Taker poll : claim.pool().takers()) {
      Poller poller = poll.poller();
      if (poller != null && !poller.isSetAside()) {
        BufferedJob job = next(claim, now);
        if (job != null) {
          pollerWards.add(new PollerWard(claim, poller, now + holdFor(job), now));
          poller.setAside(true, agenda);
        }
        return;
      }
    }
  }

  private void startIfEmpty(PollerWard ward, long now) {
    if (ward.lease != null || (!ward.poller.isReadyForSuspect() && now < ward.until)) {
      return;
    }
    Taker poll =
        ward.poller.polls().stream()
            .filter(any -> any.pool() == ward.claim.pool() && any.busy() == 0)
            .findFirst()
            .orElse(null);
    BufferedJob job = poll == null ? null : next(ward.claim, now);
    if (poll != null && job != null) {
      poll.limitTo(1);
      ward.until = now + holdFor(job);
      ward.turnEndsAt = Math.min(ward.turnEndsAt, now + HOLD);
      ward.lease = starter.start(job, ward.claim, poll, now);
      waiting.addLast(ward.claim.type());
    }
  }

  private void openWard(Claim claim, long now) {
    BufferedJob job = next(claim, now);
    int open = 0;
    for (Ward ward : wards) {
      if (ward.claim == claim && ward.lease == null) {
        return;
      }
      open += ward.claim.pool() == claim.pool() ? 1 : 0;
    }
    if (job == null || open * WORKERS_PER_WARD >= claim.pool().takers().size()) {
      return;
    }
    Taker emptiest = null;
    for (Taker taker : claim.pool().takers()) {
      if (taker.worker().takesJobs() && (emptiest == null || isBetter(taker, emptiest))) {
        emptiest = taker;
      }
    }
    if (emptiest != null) {
      wards.add(new Ward(claim, emptiest, now + holdFor(job)));
      setAside(emptiest.worker(), true);
      waiting.addLast(claim.type());
    }
  }

  private static boolean isBetter(Taker taker, Taker other) {
    boolean doubtful = taker.worker().isDoubtful();
    return doubtful == other.worker().isDoubtful() ? taker.busy() < other.busy() : !doubtful;
  }

  /** Jobs that outlast the hold stay as company, and then a loss is still not charged. */
  private void startIfEmpty(Ward ward, long now) {
    BufferedJob job = ward.lease == null ? next(ward.claim, now) : null;
    Taker taker = ward.taker;
    boolean empty = taker.busy() == 0 && taker.worker().leases() == 0;
    if (job != null && (empty || (now >= ward.until && taker.busy() < taker.slots()))) {
      ward.until = now + holdFor(job);
      ward.turnEndsAt = Math.min(ward.turnEndsAt, now + HOLD);
      ward.lease = starter.start(job, ward.claim, taker, now);
      startGroupWith(ward.lease, ward, now);
    }
  }

  private void startGroupWith(Lease first, Ward ward, long now) {
    int size =
        first.sharedLosses() == Relayed.LOSSES_TO_RUN_ALONE
            ? first.type().acquittals().groupSize(now)
            : 1;
    while (ward.group.size() + 1 < size && ward.taker.busy() < ward.taker.slots()) {
      BufferedJob job = next(ward.claim, now);
      if (job == null || job.relayed().sharedLosses() != first.sharedLosses()) {
        return;
      }
      first.markInGroup();
      ward.group.add(starter.start(job, ward.claim, ward.taker, now));
      ward.group.getLast().markInGroup();
    }
  }

  /** A claim with a suspect that could start now, if the worker has reported on its last. */
  private @Nullable Claim following(@Nullable Lease last, long turnEndsAt, long now) {
    if (last == null || last.running() || now >= Math.min(turnEndsAt, last.deadline())) {
      return null;
    }
    return waiting.stream()
        .sorted(BY_POLLS_HELD)
        .flatMap(type -> type.claims().stream())
        .filter(claim -> claim.pool() == last.claim().pool() && next(claim, now) != null)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable BufferedJob next(Claim claim, long now) {
    JobType type = claim.type();
    return type.throttle().allows(now) ? type.firstSuspect() : null;
  }

  private static long holdFor(BufferedJob job) {
    int repeats = job.relayed().sharedLosses() - Relayed.LOSSES_TO_RUN_ALONE;
    return (long) (HOLD * StrictMath.pow(HOLD_GROWTH, repeats));
  }

  private void setAside(Worker worker, boolean aside) {
    worker.setAside(aside);
    worker.takers().values().forEach(agenda::refresh);
  }
}
