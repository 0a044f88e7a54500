package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AddressTest {
  /** As in a restore drill. The copies know the live nodes' addresses, and one another's. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void copiesOfEveryDirectoryDisturbNothingAndFormAClusterOfTheirOwn(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 3);
    ClusterMap before = cluster.map();
    forbidContact(cluster);
    for (int node = 1; node <= 3; node++) {
      startCopy(cluster, node, 11, 12, 13);
    }
    for (int step = 0; step < 100; step++) {
      cluster.world.runFor(50);
      for (int node = 1; node <= 3; node++) {
        assertThat(cluster.node(node).ready()).isTrue();
        assertThat(IntStream.rangeClosed(1, 3).mapToObj(cluster.node(node)::addressOf))
            .containsExactly("machine:1", "machine:2", "machine:3");
      }
    }
    assertThat(cluster.node(1).map()).isEqualTo(before);
    for (int node = 1; node <= 3; node++) {
      assertThat(cluster.node(node + 10).ready()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aNodeAtANewAddressIsReachedWithinTwoSeconds(int node) {
    TestCluster cluster = TestCluster.founded(node, 3);
    cluster.machine(node).powerLoss();
    startCopy(cluster, node, node % 3 + 1);
    cluster.world.await("it is ready", () -> cluster.node(node + 10).ready(), 2_000);
  }

  @Test
  void aNodeThatIsCutOffFromAPeerIsNotMisledByItsCopy() {
    TestCluster cluster = TestCluster.founded(1, 3);
    int cutOff = cluster.node(3).leadsControl() ? 2 : 3;
    int asker = cluster.node(1).leadsControl() ? 5 - cutOff : 1;
    cluster.world.network().cut(asker, cutOff);
    cluster.world.network().partition(List.of(cutOff + 10), List.of(cutOff, 6 - cutOff - asker));
    startCopy(cluster, cutOff, 1, 2, 3);
    for (int step = 0; step < 100; step++) {
      cluster.world.runFor(50);
      assertThat(cluster.node(asker).addressOf(cutOff)).isEqualTo("machine:" + cutOff);
    }
    assertThat(cluster.node(cutOff + 10).stoppedBecause).contains("is in use by the node at");
  }

  @Test
  void aCloneThatCannotReachItsOriginalDoesNotStopIt() {
    assertThat(originalBesideACloneAt(13).stoppedBecause).isNull();
  }

  @Test
  @ExpectedToFail(value = "clone-stops-live-node", withExceptions = AssertionError.class)
  void norDoesOneThatAdvertisesTheOriginalsAddress() {
    assertThat(originalBesideACloneAt(3).stoppedBecause).isNull();
  }

  /** Across the cut, a server's own call to its address would get no answer either. */
  private static TestNode originalBesideACloneAt(int advertised) {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.world.network().partition(List.of(13), List.of(3));
    cluster.advertising.put(13, advertised);
    startCopy(cluster, 3, 1, 2, 3);
    cluster.world.runFor(10_000);
    return cluster.node(3);
  }

  @Test
  void aNodeThatWasCutOffFromAllStopsForACopyAndTakesItsAddressBackAtARestart() {
    TestCluster cluster = TestCluster.founded(1, 3);
    int cutOff = cluster.node(3).leadsControl() ? 2 : 3;
    int misled = cluster.node(1).leadsControl() ? 5 - cutOff : 1;
    cluster.world.network().partition(List.of(cutOff), List.of(misled, 6 - cutOff - misled));
    cluster.world.network().partition(List.of(cutOff + 10), List.of(cutOff, 6 - cutOff - misled));
    startCopy(cluster, cutOff, 1, 2, 3);
    cluster.world.runFor(3_000);
    assertThat(cluster.node(misled).addressOf(cutOff)).isEqualTo("machine:" + (cutOff + 10));
    cluster.machine(cutOff + 10).crash();
    cluster.world.network().heal();
    cluster.world.runFor(3_000);
    assertThat(cluster.node(cutOff).stoppedBecause).contains("has been replaced");
    cluster.machine(cutOff).crash();
    cluster.machine(cutOff).start();
    cluster.world.runFor(3_000);
    assertThat(cluster.running()).hasSize(3).allMatch(TestNode::ready);
    assertThat(cluster.node(misled).addressOf(cutOff)).isEqualTo("machine:" + cutOff);
  }

  @Test
  void ofANodeAndACopyThatOutlastsThePartitionOneGoesOn() {
    TestCluster cluster = TestCluster.founded(1, 3);
    int cutOff = cluster.node(3).leadsControl() ? 2 : 3;
    int misled = cluster.node(1).leadsControl() ? 5 - cutOff : 1;
    cluster.world.network().partition(List.of(cutOff), List.of(misled, 6 - cutOff - misled));
    cluster.world.network().partition(List.of(cutOff + 10), List.of(cutOff, 6 - cutOff - misled));
    startCopy(cluster, cutOff, 1, 2, 3);
    cluster.world.runFor(3_000);
    cluster.world.network().heal();
    cluster.world.runFor(12_000);
    assertThat(cluster.running()).hasSize(3).allMatch(TestNode::ready);
  }

  @Test
  void aCopyOfANodeThatIsDownDoesNotTakeItsPlace() {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.machine(3).powerLoss();
    forbidContact(cluster);
    startCopy(cluster, 3, 11, 12, 13);
    cluster.world.runFor(5_000);
    assertThat(cluster.node(1).addressOf(3)).isEqualTo("machine:3");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void twoNodesThatMoveTogetherFindEachOtherThroughAThird(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 3);
    cluster.machine(2).powerLoss();
    cluster.machine(3).powerLoss();
    startCopy(cluster, 2, 1);
    startCopy(cluster, 3, 1);
    cluster.await(
        "all are ready", () -> cluster.running().stream().allMatch(TestNode::ready), 10_000);
  }

  @Test
  void norDoesOneWithNoSeedsWhichGivesItsClientsNoMap() {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.machine(3).powerLoss();
    forbidContact(cluster);
    startCopy(cluster, 3);
    cluster.world.runFor(30_000);
    assertThat(cluster.ask(13, id -> new ControlRequest.FetchMap(id, 0, 0)))
        .isInstanceOf(Refusal.Redirect.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aDrillsClusterForgetsTheLiveNodeOfWhichItHasNoCopy(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 3);
    forbidContact(cluster);
    startCopy(cluster, 1, 11, 12);
    cluster.start(14, 11, 12);
    cluster.world.runFor(3_000);
    startCopy(cluster, 2, 11, 12);
    cluster.world.runFor(5_000);
    assertThat(addressesShownBy(cluster, 14))
        .containsExactly("machine:11", "machine:12", AddressBook.NOWHERE);
    cluster.ask(11, id -> new ControlRequest.AcceptRisk(id, ClusterMap.CONTROL_GROUP));
    cluster.await("node 14 has joined", () -> cluster.node(11).map().members().size() == 4, 20_000);

    for (int machine : List.of(11, 12, 14)) {
      cluster.machine(machine).crash();
      cluster.machine(machine).start();
      cluster.world.runFor(15_000);
      assertThat(addressesShownBy(cluster, machine))
          .containsExactly("machine:11", "machine:12", AddressBook.NOWHERE, "machine:14");
    }
  }

  @Test
  void aDrillOfLostDisksGoesOnFromOneCopy() {
    TestCluster cluster = TestCluster.founded(1, 3);
    forbidContact(cluster);
    startCopy(cluster, 3, 11, 12, 13);
    for (int node : List.of(1, 2)) {
      cluster.configuredIds.put(node + 10, node);
      cluster.start(node + 10, 11, 12, 13);
    }
    cluster.world.runFor(10_000);
    assertThat(addressesShownBy(cluster, 11))
        .containsExactly("machine:11", "machine:12", "machine:13");

    cluster
        .node(13)
        .map()
        .groups()
        .forEach(group -> cluster.ask(13, id -> new ControlRequest.AcceptRisk(id, group.id())));

    cluster.await(
        "all are ready", () -> cluster.running().stream().allMatch(TestNode::ready), 20_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aWholeClusterMovesWithOneSeedAndOneLateNode(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 6);
    cluster.world.runFor(60_000);
    List<Integer> control = cluster.map().controlNodes();
    int late =
        IntStream.rangeClosed(2, 6).filter(node -> !control.contains(node)).max().orElseThrow();
    IntStream.rangeClosed(1, 6).forEach(node -> cluster.machine(node).powerLoss());
    IntStream.rangeClosed(1, 6)
        .filter(node -> node != late)
        .forEach(node -> startCopy(cluster, node, 11));
    cluster.await(
        "one leads", () -> cluster.running().stream().anyMatch(TestNode::leadsControl), 10_000);
    cluster.world.runFor(2_000);
    startCopy(cluster, late, 11);
    cluster.world.runFor(5_000);

    assertThat(cluster.running()).hasSize(6).allMatch(TestNode::ready);
    assertThat(addressesShownBy(cluster, 11)).allMatch(address -> address.matches("machine:1."));
  }

  @Test
  void aReplacedNodeWithoutReplicasStopsToo() {
    TestCluster cluster = TestCluster.founded(1, 4);
    cluster.ask(1, id -> new ControlRequest.SetDuty(id, 4, ClusterMap.Duty.DRAINING));
    cluster.await(
        "it has no replicas",
        () -> cluster.map().groups().stream().noneMatch(group -> group.replicas().contains(4)),
        60_000);
    cluster.machine(4).pause();
    cluster.configuredIds.put(14, 4);
    cluster.start(14, 1, 2, 3);
    cluster.world.runFor(10_000);
    cluster.machine(4).resume();
    cluster.world.runFor(5_000);
    assertThat(cluster.node(4).stoppedBecause).contains("in use by the node at machine:14");
    assertThat(cluster.node(14).ready()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aReplacedNodeThatWasOnlyFrozenStops(int node) {
    TestCluster cluster = replacedWhileFrozen(node);
    cluster.machine(node).resume();
    cluster.world.runFor(5_000);
    assertThat(cluster.node(node).stoppedBecause).contains("has been replaced");
    assertThat(cluster.running()).hasSize(3).allMatch(TestNode::ready);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aReplacedNodeThatThawsInAPartitionIsStoppedEvenByAPeerThatHasRestarted(int node) {
    TestCluster cluster = replacedWhileFrozen(node);
    int peer = node % 3 + 1;
    cluster.machine(peer).crash();
    cluster.machine(peer).start();
    cluster.world.runFor(5_000);
    cluster.world.network().partition(List.of(node, peer), List.of(node + 10, 6 - node - peer));
    cluster.machine(node).resume();
    cluster.world.runFor(5_000);
    assertThat(cluster.node(node).stoppedBecause).contains("has been replaced");
    cluster.world.network().heal();
    cluster.awaitSteady();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aReplacedNodeThatRestartsTakesOverFromItsLostSuccessor(int node) {
    TestCluster cluster = replacedWhileFrozen(node);
    cluster.machine(node + 10).powerLoss();
    cluster.machine(node).crash();
    cluster.machine(node).start();
    cluster.world.runFor(10_000);
    assertThat(cluster.running()).hasSize(3).allMatch(TestNode::ready);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void replacedNodesThatThawTogetherDoNotTurnTheirSuccessorsAway(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 3);
    List<Integer> frozen = List.of(2, 3);
    frozen.forEach(node -> cluster.machine(node).pause());
    cluster.world.runFor(3_000);
    for (int node : frozen) {
      cluster.configuredIds.put(node + 10, node);
      cluster.start(node + 10, 1, 2, 3);
    }
    cluster.world.runFor(10_000);
    if (seed % 2 == 0) {
      cluster.world.network().partition(List.of(1), frozen);
    }
    frozen.forEach(node -> cluster.machine(node).resume());
    cluster.world.runFor(2_000);
    cluster.world.network().heal();
    cluster.world.runFor(5_000);
    for (int node : frozen) {
      assertThat(cluster.node(node).stoppedBecause).contains("has been replaced");
      assertThat(cluster.node(node + 10).stoppedBecause).isNullOrEmpty();
    }
  }

  private static TestCluster replacedWhileFrozen(int node) {
    TestCluster cluster = TestCluster.founded(node, 3);
    cluster.machine(node).pause();
    cluster.world.runFor(3_000);
    cluster.configuredIds.put(node + 10, node);
    cluster.start(node + 10, 1, 2, 3);
    cluster.world.runFor(10_000);
    assertThat(cluster.node(node + 10).ready()).isTrue();
    return cluster;
  }

  /** Machines from 11 up are the drill's, and its maps go their own way. */
  private static void forbidContact(TestCluster cluster) {
    cluster.mapsMayDiverge = true;
    cluster
        .world
        .network()
        .tap((from, to, message) -> {
          assertThat(from > 10 && to <= 10 && to > 0)
              .as("%d sends %s to %d", from, message, to)
              .isFalse();
          return true;
        });
  }

  private static List<String> addressesShownBy(TestCluster cluster, int machine) {
    var update =
        (ControlReply.MapUpdate) cluster.ask(machine, id -> new ControlRequest.FetchMap(id, 0, 0));
    return update.applyTo(ClusterMap.NONE).members().stream()
        .map(ClusterMap.Member::address)
        .toList();
  }

  private static void startCopy(TestCluster cluster, int node, int... seeds) {
    cluster.configuredIds.put(node + 10, node);
    Host<TestNode> copy = cluster.start(node + 10, seeds);
    copy.crash();
    copy.drive().rollBackTo(cluster.machine(node).drive().snapshot());
    copy.start();
  }
}
