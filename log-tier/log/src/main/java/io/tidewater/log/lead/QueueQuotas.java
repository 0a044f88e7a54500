package io.tidewater.log.lead;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.NewJob;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Holds each queue to this shard's share of its optional quota, which is its share of the hashes.
 */
final class QueueQuotas {
  private static final long RECOUNT_MILLIS = 200;

  private final ShardLeader leader;
  private final Map<String, Long> usedBytes = new HashMap<>();
  private final Map<String, Long> unappliedBytes = new HashMap<>();
  private final Map<String, Long> coldBytes = new HashMap<>();
  private final Map<String, Long> refusingUntilMillis = new HashMap<>();
  private long recountAtMillis = Long.MIN_VALUE;

  QueueQuotas(ShardLeader leader) {
    this.leader = leader;
  }

  boolean tryAdmit(NewJob job) {
    if (leader.policies().quotaBytes(job.queue()) == 0) {
      return true;
    }
    if (isFull(job.queue())) {
      refusingUntilMillis.put(
          job.queue(), leader.clock.monotonicMillis() + Admission.REFUSING_MILLIS);
      return false;
    }
    String queue = job.queue();
    long now = leader.clock.wallMillis();
    long bytes = JobRecords.lengthOf(Job.of(job, now, now));
    usedBytes.merge(queue, bytes, Long::sum);
    unappliedBytes.merge(queue, bytes, Long::sum);
    leader.proposals.afterCommit(() ->
        unappliedBytes.computeIfPresent(queue, (_, sum) -> sum == bytes ? null : sum - bytes));
    return true;
  }

  List<String> fullQueues() {
    recountIfDue();
    refusingUntilMillis.values().removeIf(until -> until <= leader.clock.monotonicMillis());
    return leader.policies().queuesWithQuota().stream()
        .filter(queue -> refusingUntilMillis.containsKey(queue) || isFull(queue))
        .toList();
  }

  /** Not amid a request, whose refused job could then be resent over a later one with its ID. */
  void recountIfDue() {
    long now = leader.clock.monotonicMillis();
    if (now >= recountAtMillis && !leader.policies().queuesWithQuota().isEmpty()) {
      recountAtMillis = now + RECOUNT_MILLIS;
      usedBytes.clear();
      usedBytes.putAll(unappliedBytes);
      coldBytes.clear();
      leader.store.forEachHotType(
          (name, tally) -> usedBytes.merge(name.queue(), tally.jobBytes(), Long::sum));
    }
  }

  private boolean isFull(String queue) {
    Changes.Range range = Objects.requireNonNull(leader.proposals.range());
    double share = (double) (range.lastHash() - range.firstHash()) / (double) Long.MAX_VALUE;
    return usedBytes.getOrDefault(queue, 0L)
            + coldBytes.computeIfAbsent(queue, leader.store::coldBytesOf)
        >= (long) Math.ceil(share * (double) leader.policies().quotaBytes(queue));
  }
}
