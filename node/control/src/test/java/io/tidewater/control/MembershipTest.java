package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ControlRequest.SetDuty;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  private static final String SEEDS = "io.tidewater.control.FoundingTest#seeds";

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(SEEDS)
  void eachNodeInTurnComesBackFromAWipe(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 3);
    List<ClusterMap.Shard> shards = cluster.map().shards();
    for (int machine = 1; machine <= 3; machine++) {
      cluster.machine(machine).crash();
      cluster.machine(machine).drive().wipe();
      cluster.machine(machine).start();
      assertThat(cluster.node(machine).ready()).isFalse();
      cluster.awaitSteady();
      cluster.world.runFor(2_000);
    }
    assertThat(cluster.map().shards()).isEqualTo(shards);
    assertThat(cluster.founded).hasSize(3);
  }

  @Test
  void aWipedFounderWithNoSeedsIsFoundByItsCluster() {
    TestCluster cluster = new TestCluster(1);
    cluster.start(1);
    cluster.start(2, 1);
    cluster.start(3, 2);
    cluster.ask(1, id -> new ControlRequest.Init(id, 3, 0));
    cluster.awaitSteady();
    cluster.machine(1).crash();
    cluster.machine(1).drive().wipe();
    cluster.machine(1).start();
    cluster.awaitSteady();
    assertThat(cluster.node(1).shards).hasSize(3);
  }

  @Test
  void aWipedNodeWithNoConfiguredIdSucceedsItsFormerSelf() {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.machine(3).crash();
    cluster.machine(3).drive().wipe();
    cluster.configuredIds.put(3, 0);
    cluster.machine(3).start();
    cluster.await("node 3 is replaced", () -> holdsNothing(cluster, 3), 20_000);
    assertThat(cluster.map().groups())
        .allMatch(group -> group.replicas().contains(cluster.node(3).id()));
  }

  @Test
  void aClusterSurvivesEveryNodeMovingToANewAddress() {
    TestCluster cluster = TestCluster.founded(1, 3);
    IntStream.rangeClosed(1, 3).forEach(machine -> cluster.machine(machine).crash());
    for (int machine = 1; machine <= 3; machine++) {
      cluster.configuredIds.put(machine + 10, machine);
      Host<TestNode> next = cluster.start(machine + 10, 11, 12, 13);
      next.crash();
      next.drive().rollBackTo(cluster.machine(machine).drive().snapshot());
    }
    IntStream.rangeClosed(11, 13).forEach(machine -> cluster.machine(machine).start());
    cluster.world.runFor(5_000);
    cluster.awaitSteady();
    assertThat(cluster.map().members())
        .extracting(Member::address)
        .containsExactly("machine:11", "machine:12", "machine:13");
  }

  @Test
  void aSecondNodeWithAnIdInUseIsTurnedAway() {
    TestCluster cluster = TestCluster.founded(1, 4);
    ClusterMap before = cluster.map();
    cluster.configuredIds.put(9, 2);
    cluster.start(9, 4);
    cluster.world.runFor(6_000);
    assertThat(cluster.node(9).stoppedBecause).contains("ID 2 is in use by the node at machine:2");
    assertThat(cluster.map()).isEqualTo(before);
  }

  @Test
  void aDirectoryOfAnotherNodeOrClusterIsRefused() {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.machine(2).crash();
    Drive drive = cluster.machine(2).drive();
    assertThatThrownBy(
            () -> AddressBook.open(drive, 5, "machine:2", List.of(), cluster.world.random()))
        .hasMessage("the data directory belongs to node 2, not to node 5");

    TestCluster other = TestCluster.founded(2, 3);
    drive.rollBackTo(other.machine(2).drive().snapshot());
    cluster.machine(2).start();
    cluster.world.runFor(6_000);
    assertThat(cluster.node(2).stoppedBecause)
        .contains("belongs to cluster " + Long.toHexString(other.map().clusterId()));
    assertThat(cluster.running()).hasSize(2);
  }

  @Test
  void aDirectoryInANewerFormatIsLeftUntouched() throws IOException {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.machine(2).crash();
    Drive drive = cluster.machine(2).drive();
    Identity.FILE.write(
        drive, ClusterMap.FORMAT_MAX + 1, new Identity(2, cluster.map().clusterId()));
    Map<String, Integer> files = drive.fileSizes();
    assertThatThrownBy(cluster.machine(2)::start).hasMessageContaining("run a newer Tidewater");
    assertThat(drive.fileSizes()).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(strings = {"control/identity", "control/map"})
  void aDamagedFileIsMendedAndCostsNoReplica(String file) {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.world.runFor(100);
    cluster.machine(2).crash();
    cluster.machine(2).drive().garble(file, 9);
    cluster.configuredIds.put(2, 0);
    cluster.machine(2).start();
    cluster.awaitSteady();
    assertThat(cluster.node(2).id()).isEqualTo(2);
    assertThat(cluster.node(2).shards).hasSize(3);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(SEEDS)
  void aDeadMemberOfTheControlGroupIsReplacedUnasked(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 5);
    int dead = cluster.map().controlNodes().get((int) (seed % 3));
    cluster.machine(dead).powerLoss();
    cluster.await("the dead node is replaced", () -> holdsNothing(cluster, dead), 30_000);

    cluster.machine(dead).start();
    cluster.await(
        "it is back", () -> cluster.map().members().stream().noneMatch(Member::down), 5_000);
    cluster.world.runFor(5_000);
    cluster.awaitSteady();
    assertReplicasMatchTheMap(cluster);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(SEEDS)
  void aClusterGrowsAndShrinksThroughCrashesAndLoss(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 3);
    cluster.world.network().setLoss(0.02);
    cluster.world.network().setDuplication(0.02);
    cluster.world.network().setReordering(0.02, 50);
    IntStream.rangeClosed(4, 8).forEach(machine -> cluster.start(machine, machine - 1));
    crashNowAndThen(cluster, 1, 8);
    cluster.await(
        "each node has a shard to lead", () -> cluster.map().shards().size() >= 8, 60_000);

    for (int node = 1; node <= 5; node++) {
      int leaving = node;
      cluster.await(
          "the removal is recorded",
          () ->
              cluster.ask(8, id -> new SetDuty(id, leaving, Duty.REMOVING))
                  instanceof ControlReply.Done,
          200);
    }
    crashNowAndThen(cluster, 6, 8);
    cluster.await("they have left", () -> cluster.running().size() == 3, 60_000);
    cluster.world.network().calm();
    cluster.awaitSteady();
    assertThat(cluster.node(1).stoppedBecause).contains("removed from the cluster");
    assertThat(cluster.map().coversAllHashes()).isTrue();
    assertReplicasMatchTheMap(cluster);
  }

  @Test
  void aGracefulRestartMovesQueuesAtOnceAndNoReplica() {
    TestCluster cluster = TestCluster.founded(1, 5);
    List<ClusterMap.Shard> shards = cluster.map().shards();
    cluster.node(4).announceStop();
    cluster.world.runFor(100);
    assertThat(cluster.running())
        .noneMatch(node -> new Topology(node.map()).dispatchersOf("default", 0).contains(4));

    cluster.machine(4).crash();
    cluster.world.runFor(4_000);
    cluster.machine(4).start();
    cluster.world.runFor(2_000);
    assertThat(cluster.map().members()).allMatch(Member::takesWork);
    assertThat(cluster.map().shards()).isEqualTo(shards);
  }

  @Test
  void aNodeLeavesOnlyOnceItsDispatcherIsEmpty() {
    TestCluster cluster = TestCluster.founded(1, 4);
    cluster.node(4).holdsJobs = true;
    cluster.ask(1, id -> new SetDuty(id, 4, Duty.REMOVING));
    cluster.world.runFor(4_000);
    assertThat(holdsNothing(cluster, 4)).isTrue();
    assertThat(cluster.map().removed()).isEmpty();

    cluster.node(4).holdsJobs = false;
    cluster.world.runFor(1_500);
    assertThat(cluster.map().removed()).containsExactly(4);
  }

  @Test
  void afterTwoOfThreeDisksAreLostOnlyAnOperatorCanBringTheClusterBack() {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.machine(3).powerLoss();
    cluster.machine(2).powerLoss();
    cluster.machine(2).drive().wipe();
    cluster.machine(2).start();
    cluster.world.runFor(20_000);
    assertThat(cluster.running()).noneMatch(TestNode::ready).noneMatch(TestNode::leadsControl);

    for (ClusterMap.Shard group : cluster.map().groups()) {
      cluster.ask(1, id -> new ControlRequest.AcceptRisk(id, group.id()));
    }
    cluster.awaitSteady();
    cluster.start(4, 1);
    cluster.await("node 3 is replaced", () -> holdsNothing(cluster, 3), 20_000);
  }

  @Test
  void aRemovalThatWouldLeaveTooFewCopiesIsRefused() {
    TestCluster cluster = TestCluster.founded(1, 3);
    assertThat(cluster.ask(2, id -> new SetDuty(id, 3, Duty.REMOVING)))
        .hasFieldOrPropertyWithValue("code", "too_few_nodes");
    assertThat(cluster.ask(2, id -> new SetDuty(id, 9, Duty.DRAINING)))
        .hasFieldOrPropertyWithValue("code", "unknown_node");
  }

  @Test
  void aNodeRestartsAndServesWithTheWholeControlGroupDown() {
    TestCluster cluster = TestCluster.founded(1, 12);
    ClusterMap map = cluster.map();
    ClusterMap.Shard apart =
        map.shards().stream()
            .filter(shard -> Collections.disjoint(shard.replicas(), map.controlNodes()))
            .findFirst()
            .orElseThrow();
    map.controlNodes().forEach(node -> cluster.machine(node).powerLoss());
    apart.replicas().forEach(node -> cluster.machine(node).powerLoss());
    apart.replicas().forEach(node -> cluster.machine(node).start());

    cluster.await(
        "the shard has a leader",
        () ->
            apart.replicas().stream()
                .anyMatch(node -> cluster.node(node).shard(apart.id()).canPropose()),
        5_000);
    var update =
        (ControlReply.MapUpdate)
            cluster.ask(apart.preferredLeader(), id -> new ControlRequest.FetchMap(id, 0, 0));
    assertThat(update.applyTo(ClusterMap.NONE).shards()).isEqualTo(map.shards());
  }

  private static void crashNowAndThen(TestCluster cluster, int first, int last) {
    for (int round = 0; round < 5; round++) {
      cluster.world.runFor(cluster.world.random().nextInt(700));
      Host<TestNode> victim = cluster.machine(cluster.world.random().nextInt(first, last + 1));
      victim.powerLoss();
      cluster.world.runFor(cluster.world.random().nextInt(700));
      victim.start();
    }
  }

  private static boolean holdsNothing(TestCluster cluster, int node) {
    return cluster.map().groups().stream().noneMatch(group -> group.replicas().contains(node));
  }

  private static void assertReplicasMatchTheMap(TestCluster cluster) {
    cluster.world.runFor(1_000);
    cluster.awaitSteady();
    for (TestNode node : cluster.running()) {
      List<ClusterMap.Shard> listed =
          cluster.map().shards().stream()
              .filter(shard -> shard.replicas().contains(node.id()))
              .toList();
      assertThat(node.shards.keySet())
          .containsExactlyInAnyOrderElementsOf(listed.stream().map(ClusterMap.Shard::id).toList());
      listed.forEach(shard ->
          assertThat(node.shard(shard.id()).voters())
              .containsExactlyInAnyOrderElementsOf(shard.replicas()));
    }
  }
}
