package io.tidewater.log.salvage;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Gets salvaged jobs saved by the shards that own their IDs now, one request at a time. */
final class Delivery {
  private static final long RETRY_MILLIS = 50;
  private static final long SILENCE_MILLIS = 2_000;

  private record Numbered(long serial, JobView view) {}

  private final Platform platform;
  private final long sender;
  private final List<Numbered> unsaved = new ArrayList<>();
  private List<Numbered> sent = List.of();
  private long lastSerial;
  private long requestId;
  private long sendAtMillis = Long.MIN_VALUE;
  private int leader;

  Delivery(Platform platform) {
    this.platform = platform;
    sender = platform.random().nextLong();
    requestId = sender >>> 2;
  }

  void add(List<JobView> jobs) {
    jobs.forEach(job -> unsaved.add(new Numbered(++lastSerial, job)));
  }

  boolean isDone() {
    return unsaved.isEmpty();
  }

  long savedCount() {
    return lastSerial - unsaved.size();
  }

  void sendIfDue(Topology topology) {
    long now = platform.clock().monotonicMillis();
    ClusterMap.Shard owner =
        isDone() ? null : topology.shardOf(unsaved.getFirst().view().key().hash());
    if (owner == null || now < sendAtMillis) {
      return;
    }
    // A node that has said nothing is not tried again at once.
    List<Integer> replicas = owner.replicas();
    if (!sent.isEmpty() || !replicas.contains(leader)) {
      leader = replicas.get(platform.random().nextInt(replicas.size()));
    }
    sent =
        unsaved.stream()
            .filter(job -> owner.equals(topology.shardOf(job.view().key().hash())))
            .toList();
    sendAtMillis = now + SILENCE_MILLIS;
    var request =
        new ShardRequest.Restore(
            ++requestId,
            owner.id(),
            sender,
            sent.getFirst().serial(),
            sent.stream().mapToLong(Numbered::serial).toArray(),
            sent.stream().map(Numbered::view).toList());
    platform.network().send(leader, new LogMessage.Salvaged(owner.id(), request));
  }

  void receive(LogMessage.Restored answer) {
    if (answer.id() != requestId || sent.isEmpty()) {
      return;
    }
    Set<Long> saved =
        sent.stream().limit(answer.count()).map(Numbered::serial).collect(Collectors.toSet());
    unsaved.removeIf(job -> saved.contains(job.serial()));
    sent = List.of();
    leader = saved.isEmpty() ? answer.leader() : leader;
    sendAtMillis = platform.clock().monotonicMillis() + (saved.isEmpty() ? RETRY_MILLIS : 0);
  }
}
