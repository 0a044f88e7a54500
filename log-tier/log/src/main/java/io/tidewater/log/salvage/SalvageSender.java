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
import org.jspecify.annotations.Nullable;

/** Gets salvaged jobs saved by the shards that own their IDs now, one request at a time. */
public final class SalvageSender {
  private static final long RETRY_MILLIS = 50;
  private static final long SILENCE_MILLIS = 2_000;

  private record Numbered(long serial, JobView view) {}

  private final Platform platform;
  private final long sender;
  private final List<Numbered> unsaved = new ArrayList<>();
  private List<Numbered> sent = List.of();

  private ClusterMap.@Nullable Shard awaited;
  private long lastSerial;
  private long requestId;
  private long sendAtMillis = Long.MIN_VALUE;
  private int leader;

  public SalvageSender(Platform platform) {
    this.platform = platform;
    sender = platform.random().nextLong();
    requestId = sender >>> 2;
  }

  public void add(List<JobView> jobs) {
    jobs.forEach(job -> unsaved.add(new Numbered(++lastSerial, job)));
  }

  public boolean isDone() {
    return unsaved.isEmpty();
  }

  long savedCount() {
    return lastSerial - unsaved.size();
  }

  public void sendIfDue(Topology topology) {
    long now = platform.clock().monotonicMillis();
    ClusterMap.Shard owner =
        isDone() ? null : topology.shardOf(unsaved.getFirst().view().key().hash());
    if (owner == null || now < sendAtMillis) {
      return;
    }
    // A node that has said nothing is not tried again at once.
    List<Integer> replicas = owner.replicas();
    if (awaited != null || !replicas.contains(leader)) {
      leader = replicas.get(platform.random().nextInt(replicas.size()));
    }
    awaited = owner;
    sendAtMillis = now + SILENCE_MILLIS;
    requestId++;
    platform.network().send(leader, jobsFor(owner, topology));
  }

  private LogMessage jobsFor(ClusterMap.Shard owner, Topology topology) {
    sent =
        unsaved.stream()
            .filter(job -> owner.equals(topology.shardOf(job.view().key().hash())))
            .toList();
    var request =
        new ShardRequest.Restore(
            requestId,
            owner.id(),
            sender,
            sent.getFirst().serial(),
            sent.stream().mapToLong(Numbered::serial).toArray(),
            sent.stream().map(Numbered::view).toList());
    return new LogMessage.Salvaged(owner.id(), request);
  }

  public void receive(LogMessage.Restored answer) {
    ClusterMap.Shard owner = awaited;
    if (answer.id() != requestId || owner == null) {
      return;
    }
    awaited = null;
    if (answer.count() == 0) {
      leader = answer.leader();
      sendAtMillis = platform.clock().monotonicMillis() + RETRY_MILLIS;
      return;
    }
    sendAtMillis = Long.MIN_VALUE;
    Set<Long> saved =
        sent.stream().limit(answer.count()).map(Numbered::serial).collect(Collectors.toSet());
    unsaved.removeIf(job -> saved.contains(job.serial()));
    sent = List.of();
  }
}
