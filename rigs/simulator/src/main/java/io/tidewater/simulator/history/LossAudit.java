package io.tidewater.simulator.history;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that an expired lease is spared its attempt if, and only if, it was lost in company or
 * with its subscribed worker.
 */
final class LossAudit {
  private static final class Held {
    final LeaseToken lease;
    final long sentAt;

    /** The leases of the same poll, this one among them. Empty for a subscription. */
    final List<Held> batch;

    /** Those of every connection that it was held on. */
    final List<List<Held>> neighbours = new ArrayList<>(1);

    long earliestEnd;
    long reportedAt = History.NEVER;
    long expiredAt = History.NEVER;
    boolean spared;
    boolean lostItsWorker;

    Held(LeaseToken lease, long sentAt, long earliestEnd, List<Held> batch) {
      this.lease = lease;
      this.sentAt = sentAt;
      this.earliestEnd = earliestEnd;
      this.batch = batch;
    }

    /** Whether both may have been running when the first of them expired. */
    boolean isCompanyOf(Held lost) {
      return !lease.equals(lost.lease)
          && expiredAt >= lost.sentAt
          && reportedAt >= Math.max(lost.sentAt, Math.min(earliestEnd, lost.earliestEnd));
    }
  }

  private final History history;
  private final Map<LeaseToken, Held> leases = new HashMap<>();
  private final Map<Link, List<Held>> byConnection = new HashMap<>();

  LossAudit(History history) {
    this.history = history;
  }

  void delivered(Link worker, List<Delivery> jobs, boolean polled) {
    List<Held> batch = new ArrayList<>();
    long now = history.now();
    for (Delivery job : jobs) {
      // The length is rounded, and counts from the start of the dispatcher's batch of events.
      Held held = new Held(job.lease(), now, now + (job.leaseMillis() - 2) * History.MILLI, batch);
      leases.put(job.lease(), held);
      heldOn(worker, job.lease());
      if (polled) {
        batch.add(held);
      }
    }
  }

  void heldOn(Link worker, LeaseToken lease) {
    Held held = leases.get(lease);
    if (held != null) {
      held.neighbours.add(byConnection.computeIfAbsent(worker, _ -> new ArrayList<>()));
      held.neighbours.getLast().add(held);
    }
  }

  void closed(Link worker) {
    for (Held held : byConnection.getOrDefault(worker, List.of())) {
      held.lostItsWorker |= held.batch.isEmpty() && held.expiredAt == History.NEVER;
    }
  }

  void reported(int node, Outcome outcome) {
    Held held = leases.get(outcome.lease());
    if (held != null
        && node == outcome.lease().dispatcher()
        && outcome.action() != Outcome.Action.EXTEND) {
      held.reportedAt = Math.min(held.reportedAt, history.now());
    }
  }

  /** A dispatcher has told a shard so. */
  void expired(LeaseToken lease, boolean spared) {
    Held lost = leases.get(lease);
    if (lost == null || lost.expiredAt != History.NEVER) {
      return;
    }
    lost.expiredAt = history.now();
    lost.spared = spared;
    Check.ATTEMPTS_EXACT.require(
        !spared
            || lost.lostItsWorker
            || lost.neighbours.stream()
                .flatMap(List::stream)
                .anyMatch(any -> any.isCompanyOf(lost)),
        () -> "spared, though it was lost alone: " + history.storyOf(lease.key()));
    List<Held> together =
        lost.batch.stream().filter(any -> any.expiredAt != History.NEVER).toList();
    Check.ATTEMPTS_EXACT.require(
        together.size() < 2 || together.stream().allMatch(any -> any.spared),
        () -> "charged, though lost with others of its poll: " + history.storyOf(lease.key()));
  }
}
