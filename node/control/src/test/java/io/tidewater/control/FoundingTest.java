package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ControlRequest.Init;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.world.Drive;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FoundingTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 20));
  }

  @Test
  void nodesOnEmptyDisksNeverFoundAClusterByThemselves() {
    TestCluster cluster = unfounded(1);
    cluster.world.runFor(30_000);
    assertThat(cluster.map()).isEqualTo(ClusterMap.NONE);
    assertThat(cluster.running()).noneMatch(TestNode::ready);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void threeNodesAreReadyWithinTwoSimulatedSecondsOfInit(long seed) {
    TestCluster cluster = unfounded(seed);
    cluster.send(2, id -> new Init(id, 3, 3));
    cluster.await(
        "all are ready", () -> cluster.running().stream().allMatch(TestNode::ready), 2_000);

    assertThat(cluster.map().controlNodes()).hasSize(3);
    assertThat(cluster.map().shards())
        .extracting(ClusterMap.Shard::preferredLeader)
        .containsExactly(1, 2, 3);
    for (ClusterMap.Shard shard : cluster.map().shards()) {
      assertThat(cluster.node(shard.preferredLeader()).shard(shard.id()).voters()).hasSize(3);
    }
  }

  @Test
  void oneNodeMakesAClusterOfOneCopyAndComesBackAfterAPowerLoss() {
    TestCluster cluster = new TestCluster(1);
    cluster.start(1);
    cluster.ask(1, id -> new Init(id, 1, 1));
    cluster.awaitSteady();
    ClusterMap before = cluster.map();
    cluster.machine(1).powerLoss();
    cluster.machine(1).start();
    cluster.awaitSteady();
    assertThat(cluster.map()).isEqualTo(before);
  }

  @Test
  void aShardThatLeavesItsFounderAndComesBackIsNotFoundedAgain() {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.splitsFinish = false;
    cluster.start(4, 1);
    cluster.await("a split starts", () -> !cluster.map().splits().isEmpty(), 10_000);
    int founder = cluster.map().forming().getFirst().shard().preferredLeader();
    Supplier<ClusterMap.Shard> child = () -> cluster.map().forming().getFirst().shard();

    cluster.ask(1, id -> new ControlRequest.SetDuty(id, founder, ClusterMap.Duty.DRAINING));
    cluster.await("it has left", () -> !child.get().replicas().contains(founder), 20_000);
    cluster.world.runFor(1_000);
    cluster.ask(1, id -> new ControlRequest.SetDuty(id, founder, ClusterMap.Duty.ACTIVE));
    int other = child.get().replicas().getFirst();
    cluster.ask(1, id -> new ControlRequest.SetDuty(id, other, ClusterMap.Duty.DRAINING));
    cluster.await("it is back", () -> !child.get().replicas().contains(other), 20_000);

    assertThat(cluster.node(founder).shard(child.get().id()).voters()).hasSize(3).contains(founder);
  }

  @Test
  void aRepeatedInitIsRefusedEvenByAWipedNode() {
    TestCluster cluster = TestCluster.founded(1, 3);
    long clusterId = cluster.map().clusterId();
    assertThat(codeOf(cluster.ask(1, id -> new Init(id, 3, 3)))).isEqualTo("already_initialized");

    cluster.machine(1).crash();
    cluster.machine(1).drive().wipe();
    cluster.machine(1).start();
    assertThat(codeOf(cluster.ask(1, id -> new Init(id, 3, 3)))).isEqualTo("already_initialized");
    cluster.awaitSteady();
    assertThat(cluster.node(1).map().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void initIsRefusedWhileASeedIsSilent() {
    TestCluster cluster = unfounded(1);
    cluster.machine(3).crash();
    Refusal.Rejected refusal = (Refusal.Rejected) cluster.ask(1, id -> new Init(id, 3, 3));
    assertThat(refusal.code()).isEqualTo("seed_unreachable");
    assertThat(refusal.message()).contains("machine:3");
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void twoInitsAtOnceFoundExactlyOneCluster(long seed) {
    TestCluster cluster = unfounded(seed);
    List<Reply> first = cluster.send(1, id -> new Init(id, 3, 3));
    cluster.world.runFor(seed % 20);
    List<Reply> second = cluster.send(2, id -> new Init(id, 3, 3));
    cluster.world.runFor(6_000);
    assertThat(List.of(first.getFirst(), second.getFirst()))
        .filteredOn(ControlReply.Done.class::isInstance)
        .hasSize(1);
    assertThat(cluster.running().stream().map(node -> node.map().clusterId()).distinct())
        .hasSize(1);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void foundingSurvivesAPowerLossOrAWipeAtAnyMoment(long seed) {
    TestCluster cluster = unfounded(seed);
    cluster.send(1, id -> new Init(id, 3, 3));
    cluster.world.runFor(cluster.world.random().nextInt(300));
    int victim = 1 + (int) (seed % 3);
    cluster.machine(victim).powerLoss();
    // Until the control group has grown, its founder's disk is the only copy of it.
    if (victim != 1 && seed % 2 == 0) {
      cluster.machine(victim).drive().wipe();
    }
    cluster.machine(victim).start();
    cluster.world.runFor(6_000);
    if (cluster.map().version() == 0) {
      assertThat(cluster.ask(1, id -> new Init(id, 3, 3))).isInstanceOf(ControlReply.Done.class);
    }
    cluster.awaitSteady();
    assertThat(cluster.map().shards()).hasSize(3);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aFounderOnAnyEarlyDiskLeadsNobodyWhileItsPeersAreSilent(long seed) {
    TestCluster cluster = new TestCluster(seed);
    int[] seeds = seed % 2 == 0 ? new int[] {1} : new int[] {1, 2, 3};
    IntStream.rangeClosed(1, 3).forEach(machine -> cluster.start(machine, seeds));
    cluster.send(1, id -> new Init(id, 3, 3));
    List<Drive.Snapshot> early = new ArrayList<>();
    while (cluster.node(1).map().controlNodes().size() < 3) {
      cluster.world.runFor(1);
      early.add(cluster.machine(1).drive().snapshot());
    }
    cluster.awaitSteady();
    cluster.machine(2).pause();
    cluster.machine(3).pause();
    for (Drive.Snapshot disk : early) {
      cluster.machine(1).powerLoss();
      cluster.machine(1).drive().rollBackTo(disk);
      cluster.machine(1).start();
      assertThat(cluster.world.runUntil(cluster.node(1)::leadsControl, 1_500)).isFalse();
    }
    cluster.machine(1).powerLoss();
    cluster.machine(1).drive().rollBackTo(early.get(cluster.world.random().nextInt(early.size())));
    cluster.machine(1).start();
    cluster.machine(2).resume();
    cluster.machine(3).resume();
    cluster.awaitSteady();
    assertThat(cluster.map().controlNodes()).hasSize(3);
  }

  @Test
  void aFounderThatLostPowerWithNobodyToAskGoesOnAtAnOperatorsWord() {
    TestCluster cluster = new TestCluster(1);
    cluster.start(1, 1);
    cluster.ask(1, id -> new Init(id, 3, 3));
    cluster.machine(1).powerLoss();
    cluster.machine(1).start();
    cluster.start(2, 1);
    cluster.start(3, 1);
    cluster.world.runFor(5_000);
    assertThat(cluster.map().members()).hasSize(1);
    cluster.ask(1, id -> new ControlRequest.AcceptRisk(id, ClusterMap.CONTROL_GROUP));
    cluster.awaitSteady();
  }

  private static TestCluster unfounded(long seed) {
    TestCluster cluster = new TestCluster(seed);
    IntStream.rangeClosed(1, 3).forEach(machine -> cluster.start(machine, 1, 2, 3));
    return cluster;
  }

  private static String codeOf(Reply reply) {
    return ((Refusal.Rejected) reply).code();
  }
}
