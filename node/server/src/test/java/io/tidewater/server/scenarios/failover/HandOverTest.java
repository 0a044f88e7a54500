package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.message.WorkerRequest.Subscribe;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What clients meet while a leader, a dispatcher or a connection is replaced. */
class HandOverTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private final List<Delivery> deliveries = new ArrayList<>();

  @BeforeEach
  void settle() {
    cluster.world.runFor(1_000);
  }

  private int dispatcher(int rank) {
    return cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 0).get(rank);
  }

  private ClusterMap.Shard shardOf(String id) {
    return Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf(id)));
  }

  private List<String> idsLedBy(int node) {
    return IntStream.range(0, 1_000)
        .mapToObj(i -> "job" + i)
        .filter(id -> shardOf(id).preferredLeader() == node)
        .toList();
  }

  private Connection subscribe(int node, long number) {
    Connection link =
        cluster
            .host(node)
            .connect(message -> {
              if (message instanceof WorkerReply.Deliveries got) {
                deliveries.addAll(got.jobs());
              }
            });
    link.send(new Subscribe(number, SmallCluster.QUEUE, List.of(), 10, 60_000, List.of()));
    return link;
  }

  @Test
  void aRequestToAStoppingLeaderIsRedirectedOnceAndThenServed() {
    List<Message> first = new ArrayList<>();
    List<Message> second = new ArrayList<>();
    List<String> ids = idsLedBy(1).subList(0, 300);
    cluster.host(1).execute(life -> life.node().beginStop());
    for (int i = 0; i < ids.size(); i++) {
      var job = new NewJob(ids.get(i), SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[1]);
      var request =
          new ShardRequest.Enqueue(1, shardOf(job.id()).id(), i, 1, new long[] {1}, List.of(job));
      cluster.world.afterNanos(
          i * 100_000L,
          () ->
              cluster
                  .host(1)
                  .connect(reply -> {
                    first.add(reply);
                    if (reply instanceof Refusal.Redirect redirect && redirect.leader() != 0) {
                      cluster.host(redirect.leader()).connect(second::add).send(request);
                    }
                  })
                  .send(request));
    }
    cluster.world.runFor(500);

    assertThat(second).isNotEmpty().allMatch(ShardReply.Enqueued.class::isInstance);
    assertThat(first.stream().filter(ShardReply.Enqueued.class::isInstance).count() + second.size())
        .isEqualTo(ids.size());
  }

  @Test
  void freshJobsRunBeforeASilentDispatcherIsWrittenOffAndItsOwnOnlyAfter() {
    List<String> ids = idsLedBy(dispatcher(0));
    cluster.enqueue(ids.getFirst());
    assertThat(cluster.lease(60_000)).hasSize(1);
    subscribe(dispatcher(1), 1);
    long pausedAt = cluster.world.nowMillis();
    cluster.host(dispatcher(0)).pause();
    cluster.world.runFor(800);

    var job = new NewJob(ids.get(1), SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[1]);
    var request =
        new ShardRequest.Enqueue(1, shardOf(job.id()).id(), 1, 1, new long[] {1}, List.of(job));
    List.of(dispatcher(1), dispatcher(2))
        .forEach(node -> cluster.host(node).connect(_ -> {}).send(request));
    cluster.world.runFor(pausedAt + 950 - cluster.world.nowMillis());
    assertThat(deliveries).extracting(delivery -> delivery.job().id()).containsExactly(job.id());

    cluster.world.runFor(500);
    assertThat(deliveries).hasSize(2);
  }

  @Test
  void jobsSentAfterTheLastThatAWorkerGotRunElsewhereAtNoCost() {
    subscribe(dispatcher(0), 77);
    IntStream.range(0, 3).forEach(i -> cluster.enqueue("job" + i));
    cluster.world.runFor(100);
    List<LeaseToken> sent = deliveries.stream().map(Delivery::lease).toList();
    deliveries.clear();

    Connection again = subscribe(dispatcher(0), 78);
    again.send(new WorkerRequest.Lost(77, "another-queue", 0));
    cluster.world.runFor(100);
    assertThat(deliveries).isEmpty();
    again.send(new WorkerRequest.Lost(77, SmallCluster.QUEUE, sent.getFirst().leaseId()));
    cluster.world.runFor(100);

    assertThat(deliveries)
        .extracting(delivery -> delivery.lease().key())
        .containsExactlyInAnyOrder(sent.get(1).key(), sent.get(2).key());
    assertThat(deliveries).allMatch(delivery -> delivery.lease().attempt() == 1);
  }
}
