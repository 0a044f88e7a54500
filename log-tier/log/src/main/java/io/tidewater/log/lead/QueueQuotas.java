package io.tidewater.log.lead;

import io.tidewater.consensus.Room;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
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
  private final Janitor marker;
  private boolean allMarked;
  private long recountAtMillis = Long.MIN_VALUE;

  QueueQuotas(ShardLeader leader) {
    this.leader = leader;
    marker =
        new Janitor(
            leader.store,
            leader.proposals,
            Sequences.Kind.REMEMBERED,
            this::lacksMark,
            leader.proposals::storeAgain,
            false);
  }

  /** IDs that were remembered before cluster format 4 count as jobs until they are marked. */
  void tick() {
    Changes.Range range = leader.proposals.range();
    if (!allMarked
        && range != null
        && range.seal() != null
        && leader.store.hasRemembered()
        && !leader.policies().queuesWithQuota().isEmpty()
        && leader.proposals.hasRoomForJobs()
        && leader.group.majorityRoom() == Room.AVAILABLE) {
      marker.tick(() -> allMarked = true);
    }
  }

  private boolean lacksMark(JobRef job) {
    return job.isStandIn()
        && !job.statusOrInitial().isFreeOfQueueQuota()
        && leader.owns(job.hash())
        && !leader.proposals.isChanging(job.sequence());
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
