package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Connection;
import io.tidewater.world.Host;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NodeTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 10));
  }

  @Test
  void aJobSavedBeforeEveryNodeLostPowerIsStillADuplicate() {
    var cluster = new SmallCluster(1);
    assertThat(cluster.enqueue("job")).isEqualTo(EnqueueResult.Status.SAVED);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();
    assertThat(cluster.enqueue("job")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void jobsOutliveEveryNodeThatFirstHeldThem() {
    var cluster = new SmallCluster(1);
    List<String> ids = IntStream.range(0, 30).mapToObj(i -> "job" + i).toList();
    ids.forEach(id -> assertThat(cluster.enqueue(id)).isEqualTo(EnqueueResult.Status.SAVED));
    IntStream.rangeClosed(4, 6).forEach(cluster::start);
    cluster.awaitReady();
    for (int node = 1; node <= 3; node++) {
      assertThat(cluster.ask(6, new ControlRequest.SetDuty(1, node, ClusterMap.Duty.DRAINING)))
          .isInstanceOf(ControlReply.Done.class);
    }
    for (int second = 0;
        cluster.node(6).topology().map().groups().stream()
            .anyMatch(group -> Collections.min(group.replicas()) <= 3);
        second++) {
      assertThat(second).as("seconds until the nodes are drained").isLessThan(60);
      cluster.world.runFor(1_000);
    }
    cluster.hosts.subList(0, 3).forEach(Host::crash);
    ids.forEach(id -> assertThat(cluster.enqueue(id)).isEqualTo(EnqueueResult.Status.DUPLICATE));
  }

  @Test
  void aStoppingNodeHandsOverAllThatItLeads() {
    var cluster = new SmallCluster(1);
    cluster.hosts.getFirst().execute(running -> running.node().beginStop());
    cluster.world.await("it may stop", () -> cluster.node(1).mayStop(), 500);
    cluster.world.runFor(20);
    assertThat(cluster.node(1).ready()).isFalse();
    assertThat(cluster.node(1).stats(false).replicas())
        .hasSize(4)
        .noneMatch(NodeStats.Replica::leading);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void nodesRestartGracefullyWhileAPeerIsDown(long seed) {
    var cluster = new SmallCluster(seed);
    cluster.host(3).powerLoss();
    for (int node : List.of(1, 2, 1)) {
      cluster.world.runFor(2_000);
      cluster.host(node).execute(running -> running.node().beginStop());
      cluster.world.await("it may stop", () -> cluster.node(node).mayStop(), 3_000);
      cluster.host(node).powerLoss();
      cluster.world.runFor(1_000);
      cluster.host(node).start();
      cluster.world.await("it serves again", () -> cluster.node(node).ready(), 2_000);
      assertThat(cluster.enqueue("job" + cluster.world.nowMillis()))
          .isEqualTo(EnqueueResult.Status.SAVED);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noMessageFromAClientStopsANode(long seed) {
    var cluster = new SmallCluster(seed);
    OddMessages odd = new OddMessages(cluster.world.random());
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
      cluster.enqueue("job" + round);
      Connection client = cluster.hosts.get(round % 3).connect(learner);
      for (int i = 0; i < 40; i++) {
        client.send(odd.of(requests.get(i % requests.size())));
        cluster.world.runFor(1);
      }
      client.send(odd.of(Node.families().get(round % Node.families().size())));
    }
    cluster.world.runFor(5_000);
    cluster.awaitReady();
    assertThat(cluster.enqueue("last"))
        .isIn(EnqueueResult.Status.SAVED, EnqueueResult.Status.QUOTA_EXHAUSTED);
  }
}
