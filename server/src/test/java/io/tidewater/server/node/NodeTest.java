package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.world.Connection;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NodeTest {
  private final List<Host<Running>> hosts = new ArrayList<>();
  private World world = new World(1);
  private long lastSerial;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 10));
  }

  @Test
  void aJobSavedBeforeEveryNodeLostPowerIsStillADuplicate() {
    found(3);
    assertThat(enqueue("job")).isEqualTo(EnqueueResult.Status.SAVED);
    hosts.forEach(Host::powerLoss);
    hosts.forEach(Host::start);
    awaitReady();
    assertThat(enqueue("job")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void jobsOutliveEveryNodeThatFirstHeldThem() {
    found(3);
    List<String> ids = IntStream.range(0, 30).mapToObj(i -> "job" + i).toList();
    ids.forEach(id -> assertThat(enqueue(id)).isEqualTo(EnqueueResult.Status.SAVED));
    IntStream.rangeClosed(4, 6).forEach(this::start);
    awaitReady();
    for (int node = 1; node <= 3; node++) {
      assertThat(ask(6, new ControlRequest.SetDuty(1, node, ClusterMap.Duty.DRAINING)))
          .isInstanceOf(ControlReply.Done.class);
    }
    for (int second = 0;
        node(6).topology().map().groups().stream()
            .anyMatch(group -> Collections.min(group.replicas()) <= 3);
        second++) {
      assertThat(second).as("seconds until the nodes are drained").isLessThan(60);
      world.runFor(1_000);
    }
    hosts.subList(0, 3).forEach(Host::crash);
    ids.forEach(id -> assertThat(enqueue(id)).isEqualTo(EnqueueResult.Status.DUPLICATE));
  }

  @Test
  void aStoppingNodeHandsOverAllThatItLeads() {
    found(3);
    hosts.getFirst().execute(running -> running.node().beginStop());
    world.await("it may stop", () -> node(1).mayStop(), 500);
    world.runFor(20);
    assertThat(node(1).ready()).isFalse();
    assertThat(node(1).stats(false).replicas()).hasSize(4).noneMatch(NodeStats.Replica::leading);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noMessageFromAClientStopsANode(long seed) {
    world = new World(seed);
    found(3);
    OddMessages odd = new OddMessages(world.random());
    Connection.Listener learner =
        message -> {
          if (message instanceof WorkerReply.Deliveries deliveries) {
            deliveries
                .jobs()
                .forEach(delivery -> {
                  odd.reuse(delivery.lease());
                  odd.reuse(delivery.lease().key());
                });
          } else if (message instanceof ShardReply.Page page) {
            odd.reuse(page.cursor());
          }
        };
    List<Class<? extends Message>> requests =
        List.of(ShardRequest.class, ShardRequest.class, WorkerRequest.class, ControlRequest.class);
    for (int round = 0; round < 100; round++) {
      enqueue("job" + round);
      Connection client = hosts.get(round % 3).connect(learner);
      for (int i = 0; i < 40; i++) {
        client.send(odd.of(requests.get(i % requests.size())));
        world.runFor(1);
      }
      client.send(odd.of(Node.families().get(round % Node.families().size())));
    }
    world.runFor(5_000);
    awaitReady();
    assertThat(enqueue("last"))
        .isIn(EnqueueResult.Status.SAVED, EnqueueResult.Status.QUOTA_EXHAUSTED);
  }

  private void found(int nodes) {
    world.network().useCodec(Node.codec());
    IntStream.rangeClosed(1, nodes).forEach(this::start);
    assertThat(ask(1, new ControlRequest.Init(1, 3, nodes))).isInstanceOf(ControlReply.Done.class);
    awaitReady();
  }

  private void start(int id) {
    hosts.add(world.addHost(id, Running::on));
    hosts.getLast().start();
  }

  private Node node(int id) {
    return hosts.get(id - 1).program().node();
  }

  private void awaitReady() {
    world.await(
        "all are ready",
        () -> hosts.stream().allMatch(host -> host.program().node().ready()),
        5_000);
  }

  private Message ask(int node, Request request) {
    List<Message> replies = new ArrayList<>();
    hosts.get(node - 1).connect(replies::add).send(request);
    world.await("node " + node + " replies", () -> !replies.isEmpty(), 10_000);
    return replies.getFirst();
  }

  /** Tries each replica of the job's shard in turn. */
  private EnqueueResult.Status enqueue(String id) {
    long[] serials = {++lastSerial};
    var job = new NewJob(id, "a", "a", 0, 0, Map.of(), new byte[100]);
    for (int tries = 0; tries < 100; tries++) {
      ClusterMap.Shard shard =
          Objects.requireNonNull(node(hosts.size()).topology().shardOf(JobKey.hashOf(id)));
      int node = shard.replicas().get(tries % shard.replicas().size());
      if (ask(node, new ShardRequest.Enqueue(1, shard.id(), 77, lastSerial, serials, List.of(job)))
          instanceof ShardReply.Enqueued reply) {
        return reply.results().getFirst().status();
      }
      world.runFor(10L * tries);
    }
    throw new AssertionError("no node took job " + id);
  }
}
