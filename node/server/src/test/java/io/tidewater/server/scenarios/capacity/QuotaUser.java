package io.tidewater.server.scenarios.capacity;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;

import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Fills a queue from many senders at once, and knows to the byte what it holds. */
final class QuotaUser {
  private static final long RETRY_MILLIS = 2_000;

  final SmallCluster cluster;
  final Map<String, Integer> heldById = new LinkedHashMap<>();
  final List<Status> answers = new ArrayList<>();
  private long lastNumber;
  private int openCalls;

  QuotaUser(SmallCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns once every node that is up has it. */
  void setQuota(long bytes) {
    change(new PolicyChange(Policy.EMPTY.withQueueQuota(bytes), List.of()), bytes);
  }

  void liftQuota() {
    change(new PolicyChange(Policy.EMPTY, List.of(PolicyChange.Field.QUEUE_QUOTA_BYTES)), 0);
  }

  private void change(PolicyChange change, long bytes) {
    BooleanSupplier isKnown =
        () -> topologies().allMatch(each -> each.policyOf(QUEUE, "*").queueQuotaBytes() == bytes);
    for (int tries = 0; tries < 5 && !isKnown.getAsBoolean(); tries++) {
      cluster
          .host(1)
          .connect(_ -> {})
          .send(new ControlRequest.ChangePolicy(1, new TypeName(QUEUE, "*"), change));
      cluster.world.runUntil(isKnown, RETRY_MILLIS);
    }
    cluster.world.await("every node has the quota", isKnown, 1);
  }

  /** Starts to send a job whose ID has such a hash, until it is saved or refused. */
  void send(LongPredicate hash, int payloadBytes) {
    String id =
        Stream.generate(() -> "job" + ++lastNumber)
            .filter(each -> hash.test(JobKey.hashOf(each)))
            .findFirst()
            .orElseThrow();
    long sender = lastNumber;
    var job = new NewJob(id, QUEUE, "type" + sender % 3, 0, 0, Map.of(), new byte[payloadBytes]);
    call(
        id,
        shard ->
            new ShardRequest.Enqueue(++lastNumber, shard, sender, 1, new long[] {1}, List.of(job)),
        reply -> reply instanceof ShardReply.Enqueued told && isFinal(job, told));
  }

  private boolean isFinal(NewJob job, ShardReply.Enqueued reply) {
    answers.add(reply.results().getFirst().status());
    if (answers.getLast() == Status.SAVED) {
      heldById.put(
          job.id(), JobRecords.lengthOf(Job.of(job, Host.EPOCH_MILLIS, Host.EPOCH_MILLIS)));
    }
    return answers.getLast() != Status.UNKNOWN;
  }

  Status enqueue(LongPredicate hash, int payloadBytes) {
    send(hash, payloadBytes);
    awaitAnswers();
    return answers.getLast();
  }

  void cancel(String id) {
    heldById.remove(id);
    call(
        id,
        shard -> new ShardRequest.Cancel(++lastNumber, shard, QUEUE, id),
        reply -> reply instanceof ShardReply.Page);
  }

  void awaitAnswers() {
    cluster.world.await("every call is answered", () -> openCalls == 0, 60_000);
  }

  long heldBytes() {
    return heldById.values().stream().mapToLong(bytes -> bytes).sum();
  }

  Topology topology() {
    return topologies().max(Comparator.comparingLong(each -> each.map().version())).orElseThrow();
  }

  private Stream<Topology> topologies() {
    return cluster.hosts.stream()
        .filter(Host::isUp)
        .map(host -> host.program().node().topology())
        .filter(each -> each.map().coversAllHashes());
  }

  private void call(String id, IntFunction<ShardRequest> request, Predicate<Message> ends) {
    openCalls++;
    tryAReplica(id, request, ends);
  }

  private void tryAReplica(String id, IntFunction<ShardRequest> request, Predicate<Message> ends) {
    boolean[] isOver = {false};
    Runnable again =
        () -> {
          if (!isOver[0]) {
            isOver[0] = true;
            tryAReplica(id, request, ends);
          }
        };
    cluster.world.afterMillis(RETRY_MILLIS, again);
    if (topologies().findAny().isEmpty()) {
      return;
    }
    ClusterMap.Shard shard = Objects.requireNonNull(topology().shardOf(JobKey.hashOf(id)));
    int node = shard.replicas().get(cluster.world.random().nextInt(shard.replicas().size()));
    Link link =
        cluster
            .host(node)
            .connect(reply -> {
              if (!isOver[0] && ends.test(reply)) {
                isOver[0] = true;
                openCalls--;
              }
              cluster.world.afterMillis(10, again);
            });
    link.send(request.apply(shard.id()));
    cluster.world.afterMillis(RETRY_MILLIS, link::close);
  }
}
