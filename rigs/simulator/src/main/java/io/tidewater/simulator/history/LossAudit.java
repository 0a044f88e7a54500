package io.tidewater.simulator.history;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * Checks that an expired lease is spared its attempt if, and only if, it was lost in company, or
 * with a subscribed worker that may have run unseen jobs.
 */
final class LossAudit {
  /** Lengths are rounded, and count from the start of the dispatcher's batch of events. */
  private static final long ROUNDING = 2 * History.MILLI;

  /** A connection to a dispatcher. */
  private static final class Worker {
    final List<Held> leases = new ArrayList<>();
    final NavigableSet<Long> heardAt = new TreeSet<>(List.of(0L));
    long closedAt = History.NEVER;
    long hasOtherSourcesFrom = History.NEVER;

    /** Whether it was silent for so long at some moment of that span. */
    boolean wasSilent(long length, long from, long to) {
      long last = Objects.requireNonNull(heardAt.floor(from));
      for (long next : heardAt.subSet(from, false, to, true)) {
        if (next - last >= length) {
          return true;
        }
        last = next;
      }
      return to - last >= length;
    }
  }

  private static final class Held {
    final LeaseToken lease;
    final long sentAt;
    final long length;

    /** The leases of the same poll, this one among them. Empty for a subscription. */
    final List<Held> batch;

    /** Every connection that it was held on. */
    final List<Worker> workers = new ArrayList<>(1);

    long earliestEnd;
    long reportedAt = History.NEVER;
    long expiredAt = History.NEVER;
    boolean spared;
    boolean wentToItsShard;

    Held(Delivery job, long sentAt, List<Held> batch) {
      lease = job.lease();
      length = job.leaseMillis() * History.MILLI;
      earliestEnd = sentAt + length - ROUNDING;
      this.sentAt = sentAt;
      this.batch = batch;
    }

    boolean isPolled() {
      return !batch.isEmpty();
    }

    long silenceOfADeath() {
      return Math.min(1_000 * History.MILLI, length / 4);
    }

    /** Whether both may have been running when the first of them expired. */
    boolean mayBeCompanyOf(Held lost) {
      return !lease.equals(lost.lease)
          && (isPolled() || !lost.isPolled())
          && expiredAt >= lost.sentAt
          && reportedAt >= Math.max(lost.sentAt, Math.min(earliestEnd, lost.earliestEnd));
    }

    /** Its dispatcher releases a limited lease itself, if that cannot be recorded. */
    boolean isSurelyCompanyOf(Held lost) {
      return !lease.equals(lost.lease)
          && !isPolled()
          && workers.equals(lost.workers)
          && lease.epoch() == null
          && reportedAt == History.NEVER
          && !wentToItsShard
          && sentAt < lost.earliestEnd
          && earliestEnd > lost.sentAt;
    }
  }

  private final History history;
  private final Map<LeaseToken, Held> leases = new HashMap<>();
  private final Map<Link, Worker> byConnection = new HashMap<>();

  LossAudit(History history) {
    this.history = history;
  }

  void delivered(Link worker, List<Delivery> jobs, boolean polled) {
    List<Held> batch = new ArrayList<>();
    for (Delivery job : jobs) {
      Held held = new Held(job, history.now(), batch);
      leases.put(job.lease(), held);
      heldOn(workerOn(worker), job.lease());
      if (polled) {
        batch.add(held);
      }
    }
  }

  void heard(int node, Link link, WorkerRequest request) {
    Worker worker = workerOn(link);
    worker.heardAt.add(history.now());
    if (request instanceof WorkerRequest.Subscribe subscribe) {
      subscribe.busy().forEach(lease -> heldOn(worker, lease));
      if (Boolean.TRUE.equals(subscribe.hasOtherSources()) && subscribe.slots() > 0) {
        worker.hasOtherSourcesFrom = Math.min(worker.hasOtherSourcesFrom, history.now());
      }
    } else if (request instanceof WorkerRequest.Report report) {
      report.outcomes().forEach(outcome -> reported(node, outcome));
    }
  }

  private Worker workerOn(Link link) {
    return byConnection.computeIfAbsent(link, _ -> new Worker());
  }

  private void heldOn(Worker worker, LeaseToken lease) {
    Held held = leases.get(lease);
    if (held != null && !held.workers.contains(worker)) {
      held.workers.add(worker);
      worker.leases.add(held);
    }
  }

  void closed(Link link) {
    Worker worker = byConnection.get(link);
    if (worker != null) {
      worker.closedAt = Math.min(worker.closedAt, history.now());
    }
  }

  private void reported(int node, Outcome outcome) {
    Held held = leases.get(outcome.lease());
    if (held == null || node != outcome.lease().dispatcher()) {
      return;
    }
    if (outcome.action() != Outcome.Action.EXTEND) {
      held.reportedAt = Math.min(held.reportedAt, history.now());
    } else if (history.now() < held.earliestEnd) {
      long length = outcome.millis() < 0 ? held.length : outcome.millis() * History.MILLI;
      held.earliestEnd = history.now() + length - ROUNDING;
    }
  }

  /** A worker has taken this to a shard, which may pass it on to the dispatcher. */
  void settling(Outcome outcome) {
    Held held = leases.get(outcome.lease());
    if (held != null) {
      held.wentToItsShard = true;
    }
  }

  /** A dispatcher has told a shard so. */
  void expired(LeaseToken lease, boolean spared, boolean isSuspects) {
    Held lost = leases.get(lease);
    if (lost == null || lost.expiredAt != History.NEVER) {
      return;
    }
    lost.expiredAt = history.now();
    lost.spared = spared;
    Check.ATTEMPTS_EXACT.require(
        !spared
            || neverStarted(lease)
            || lost.workers.stream().anyMatch(on -> mayExcuse(on, lost, isSuspects)),
        () -> "spared, though it was lost alone: " + history.storyOf(lease.key()));
    Check.ATTEMPTS_EXACT.require(
        spared
            || lost.isPolled()
            || !lost.workers.stream().allMatch(on -> excuses(on, lost, isSuspects)),
        () -> "charged, though its worker may have run others: " + history.storyOf(lease.key()));
    List<Held> together =
        lost.batch.stream().filter(any -> any.expiredAt != History.NEVER).toList();
    Check.ATTEMPTS_EXACT.require(
        together.size() < 2 || together.stream().allMatch(any -> any.spared),
        () -> "charged, though lost with others of its poll: " + history.storyOf(lease.key()));
  }

  /** A limited job may not start until its lease is recorded. */
  private boolean neverStarted(LeaseToken lease) {
    JobStory story = Objects.requireNonNull(history.storyOf(lease.key()));
    return lease.epoch() != null && !Objects.requireNonNull(story.runOf(lease)).started();
  }

  private static boolean mayExcuse(Worker worker, Held lost, boolean isSuspects) {
    boolean mayHaveDied =
        worker.closedAt != History.NEVER
            || worker.wasSilent(
                lost.silenceOfADeath() - ROUNDING,
                Math.min(lost.earliestEnd, lost.expiredAt),
                lost.expiredAt);
    boolean mayHaveRunOthers = !isSuspects || worker.hasOtherSourcesFrom != History.NEVER;
    return (!lost.isPolled() && mayHaveDied && mayHaveRunOthers)
        || worker.leases.stream().anyMatch(any -> any.mayBeCompanyOf(lost));
  }

  private static boolean excuses(Worker worker, Held lost, boolean isSuspects) {
    boolean died =
        worker.closedAt < lost.earliestEnd
            || worker.heardAt.last() + lost.silenceOfADeath() < lost.earliestEnd;
    boolean mayHaveRunOthers = !isSuspects || worker.hasOtherSourcesFrom < lost.earliestEnd;
    // The leases that never arrived on a connection that has ended are released.
    return died
        ? mayHaveRunOthers
        : worker.closedAt == History.NEVER
            && worker.leases.stream().anyMatch(any -> any.isSurelyCompanyOf(lost));
  }
}
