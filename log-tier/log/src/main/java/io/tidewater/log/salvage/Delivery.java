package io.tidewater.log.salvage;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gets salvaged jobs saved by the shards that own their IDs now, one request at a time. */
public final class Delivery {
  private static final long RETRY_MILLIS = 50;
  private static final long SILENCE_MILLIS = 2_000;

  private record Numbered(long serial, LogMessage.History history, JobView view) {}

  private final Platform platform;
  private final long sender;
  private final List<Numbered> unsaved = new ArrayList<>();
  private List<Numbered> sent = List.of();

  /** That of each shard when it first saved a job from here. */
  private final Map<Integer, Long> epochs = new TreeMap<>();

  private @Nullable Coverage untold;
  private ClusterMap.@Nullable Shard awaited;
  private long lastSerial;
  private long requestId;
  private long sendAtMillis = Long.MIN_VALUE;
  private int leader;

  public Delivery(Platform platform) {
    this.platform = platform;
    sender = platform.random().nextLong();
    requestId = sender >>> 2;
  }

  public void add(LogMessage.History history, List<JobView> jobs) {
    jobs.forEach(job -> unsaved.add(new Numbered(++lastSerial, history, job)));
  }

  /**
   * Tells each owner, once all jobs are saved. Parents come before their children, so none is told
   * if a shard that held its jobs has had another loss since.
   */
  void conclude(Coverage coverage) {
    untold = coverage;
  }

  public boolean isDone() {
    return unsaved.isEmpty() && untold == null;
  }

  long savedCount() {
    return lastSerial - unsaved.size();
  }

  public void sendIfDue(Topology topology) {
    long now = platform.clock().monotonicMillis();
    if (untold != null && epochs.keySet().stream().anyMatch(id -> topology.shard(id) == null)) {
      untold = null;
    }
    ClusterMap.Shard owner =
        isDone()
            ? null
            : topology.shardOf(
                untold != null ? untold.firstHash() : unsaved.getFirst().view().key().hash());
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
    platform
        .network()
        .send(leader, untold != null ? endingFor(owner, untold) : jobsFor(owner, topology));
  }

  private LogMessage endingFor(ClusterMap.Shard owner, Coverage coverage) {
    long epoch = epochs.getOrDefault(owner.id(), 0L);
    return new LogMessage.SalvageEnded(
        owner.id(), requestId, owner.lastHash(), epoch, coverage.survivals());
  }

  private LogMessage jobsFor(ClusterMap.Shard owner, Topology topology) {
    LogMessage.History history = unsaved.getFirst().history();
    sent =
        unsaved.stream()
            .takeWhile(job -> job.history().equals(history))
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
    return new LogMessage.Salvaged(owner.id(), request, history);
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
    long epoch = Objects.requireNonNullElse(answer.epoch(), -1L);
    boolean lostSince = epochs.computeIfAbsent(owner.id(), _ -> epoch) != epoch;
    if (untold == null) {
      Set<Long> saved =
          sent.stream().limit(answer.count()).map(Numbered::serial).collect(Collectors.toSet());
      unsaved.removeIf(job -> saved.contains(job.serial()));
      sent = List.of();
    } else if (lostSince || owner.lastHash() >= untold.lastHash()) {
      untold = null;
    } else {
      untold = new Coverage(owner.lastHash() + 1, untold.lastHash(), untold.survivals());
    }
  }
}
