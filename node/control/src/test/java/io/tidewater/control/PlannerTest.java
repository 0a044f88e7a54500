package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
  private static final int EACH = Pacing.DEFAULT.shardsPerNode();

  @ParameterizedTest(name = "{0} nodes in {1} zones")
  @CsvSource({"3,1", "3,3", "5,1", "12,3", "30,3", "31,1", "32,4", "60,3", "64,1"})
  void foundingGivesEachNodeItsShardsToLeadAndAnEvenLoad(int nodes, int zones) {
    PlannedCluster cluster = PlannedCluster.founded(nodes, zones);

    assertThat(cluster.map.coversAllHashes()).isTrue();
    assertThat(cluster.map.shards())
        .hasSize(nodes == 3 ? 3 : nodes * EACH)
        .allSatisfy(shard -> {
          assertThat(shard.replicas()).hasSize(3).doesNotHaveDuplicates();
          assertThat(cluster.zonesOf(shard)).isEqualTo(Math.min(3, zones));
        });
    assertEven(cluster.leaderLoads(), 0.01);
    assertEven(cluster.replicaLoads(), 0.01);
    assertThat(cluster.map.controlNodes()).hasSize(nodes < 20 ? 3 : 5);
  }

  @ParameterizedTest(name = "{0} nodes in {1} zones")
  @CsvSource({"6,1", "15,3", "27,3", "24,4"})
  void foundersFormTeamsOfThreeAndEachLeadsNeighbouringRanges(int nodes, int zones) {
    List<Shard> shards = PlannedCluster.founded(nodes, zones).map.shards();

    assertThat(shards.stream().map(shard -> Set.copyOf(shard.replicas())).distinct())
        .hasSize(nodes / 3);
    for (int i = 0; i < shards.size(); i++) {
      assertThat(shards.get(i).preferredLeader())
          .isEqualTo(shards.get(i / EACH * EACH).preferredLeader());
    }
  }

  @ParameterizedTest(name = "{0} nodes in {1} zones")
  @CsvSource({"96,3", "100,4", "1000,1"})
  void aLargeClusterStartsWithFewShardsThatShareNoNode(int nodes, int zones) {
    PlannedCluster cluster = PlannedCluster.founded(nodes, zones);

    assertThat(cluster.map.shards())
        .hasSize(32)
        .allMatch(shard -> cluster.zonesOf(shard) == Math.min(3, zones));
    assertThat(cluster.map.shards().stream().flatMap(shard -> shard.replicas().stream()))
        .doesNotHaveDuplicates();
    assertThat(
            cluster.map.shards().stream().map(shard -> shard.preferredLeader() % zones).distinct())
        .hasSize(zones);
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {16, 17, 18})
  void aLostNodesShardsStayWithTheirDeputiesWhenTheRepairBegins(int lost) {
    PlannedCluster cluster = PlannedCluster.founded(27, 3);
    Topology before = new Topology(cluster.map);
    cluster.silence(lost, Pacing.DEFAULT.downMillis() + 1);
    cluster.step();

    assertThat(cluster.moves).isPositive();
    assertThat(before.shards().stream().filter(shard -> shard.preferredLeader() == lost))
        .hasSize(EACH)
        .allSatisfy(shard ->
            assertThat(new Draft(cluster.map).group(shard.id()).preferredLeader())
                .isEqualTo(LeaderPlan.deputyOf(shard, before)));
  }

  @Test
  void shardsFollowLoadUntilEachNodeLeadsOne() {
    PlannedCluster cluster = PlannedCluster.founded(300, 3);
    List<Integer> counts = new ArrayList<>();
    for (double shardsWorth : new double[] {31, 33, 127, 10, 5_000}) {
      cluster.intake = shardsWorth * Splits.JOBS_PER_SECOND_MAX;
      cluster.settle();
      counts.add(cluster.map.shards().size());
    }

    assertThat(counts).containsExactly(32, 64, 128, 128, 300);
    assertThat(Collections.max(cluster.replicaLoads())).isLessThan(1.55);
    assertThat(Collections.max(cluster.leaderLoads())).isLessThan(2.01);
  }

  @Test
  void aBacklogSpreadsToEmptyNodesLongBeforeADiskIsFull() {
    PlannedCluster cluster = PlannedCluster.founded(300, 3);
    cluster
        .map
        .shards()
        .forEach(shard ->
            cluster.diskBytes.put(shard.preferredLeader(), PlannedCluster.QUOTA_BYTES / 3));
    cluster.step();

    assertThat(cluster.map.forming())
        .hasSize(32)
        .allMatch(
            child -> Collections.disjoint(child.shard().replicas(), cluster.diskBytes.keySet()));
  }

  @Test
  void noShardFormsBeforeThereAreNodesForEveryCopy() {
    PlannedCluster cluster = new PlannedCluster(4, 5, _ -> "");
    cluster.settle();
    assertThat(cluster.map.groups()).hasSize(1);

    cluster.add(5, 5);
    cluster.settle();
    assertThat(cluster.map.groups()).hasSize(6).allMatch(group -> group.replicas().size() == 5);
  }

  @Test
  void aShardWhoseFounderRestartedFormsAgainUnderAFreshId() {
    PlannedCluster cluster = new PlannedCluster(3, 3, _ -> "");
    cluster.ordersComplete = false;
    cluster.settle();
    cluster.boots.put(3, 2L);
    cluster.settle();

    assertThat(cluster.map.shards()).isEmpty();
    assertThat(cluster.map.forming())
        .extracting(forming -> forming.shard().id())
        .containsExactly(1, 2, 4);
    assertThat(cluster.map.forming().getLast().founderBoot()).isEqualTo(2);
  }

  @ParameterizedTest(name = "{0} zones")
  @ValueSource(ints = {1, 3})
  void growingFromThreeToTwelveAndBackKeepsTheLoadEven(int zones) {
    PlannedCluster cluster = PlannedCluster.founded(3, zones);
    cluster.add(4, 12);
    cluster.settle();
    assertThat(cluster.map.shards())
        .hasSize(12 * EACH)
        .allMatch(shard -> cluster.zonesOf(shard) == zones);
    assertThat(cluster.map.coversAllHashes()).isTrue();
    assertEven(cluster.replicaLoads(), 0.01);
    assertEven(cluster.leaderLoads(), 0.01);

    IntStream.rangeClosed(1, 9).forEach(node -> cluster.setDuty(node, Duty.REMOVING));
    cluster.settle();
    assertThat(cluster.map.members()).extracting(ClusterMap.Member::id).containsExactly(10, 11, 12);
    assertThat(cluster.map.controlNodes()).containsExactlyInAnyOrder(10, 11, 12);
    assertEven(cluster.leaderLoads(), 0.01);
    assertThat(cluster.copiesAtOneNodeMax).isLessThanOrEqualTo(Copies.PER_NODE_MAX);
  }

  @Test
  void aShortSilenceMovesNothing() {
    PlannedCluster cluster = PlannedCluster.founded(6, 3);
    cluster.silence(2, 29_000);
    assertThat(cluster.step()).isFalse();
  }

  @Test
  void aDeadNodesReplicasAreReplacedWithinItsZone() {
    PlannedCluster cluster = PlannedCluster.founded(12, 3);
    cluster.silence(2, 30_000);
    cluster.settle();

    assertThat(cluster.map.groups())
        .allSatisfy(group -> {
          assertThat(group.replicas()).hasSize(3).doesNotContain(2);
          assertThat(cluster.zonesOf(group)).isEqualTo(3);
        });
    assertThat(cluster.moves).isEqualTo(3 * EACH);
  }

  @Test
  void theOldReplicaStaysListedUntilItsGroupHasLetGoOfIt() {
    PlannedCluster cluster = PlannedCluster.founded(4, 1);
    cluster.ordersComplete = false;
    cluster.setDuty(4, Duty.REMOVING);
    cluster.settle();

    assertThat(cluster.map.shards())
        .filteredOn(shard -> shard.replicas().contains(4))
        .hasSize(3 * EACH)
        .anyMatch(shard -> shard.leaving().equals(List.of(4)));
    assertThat(cluster.map.removed()).isEmpty();
  }

  @Test
  void aMoveWhoseDestinationDiesFindsAnother() {
    PlannedCluster cluster = PlannedCluster.founded(8, 1);
    cluster.ordersComplete = false;
    cluster.setDuty(8, Duty.DRAINING);
    cluster.step();
    Shard moving =
        cluster.map.shards().stream()
            .filter(shard -> !shard.leaving().isEmpty())
            .findFirst()
            .orElseThrow();
    int destination = moving.replicas().getLast();
    cluster.silence(destination, 30_000);
    // The dead node's other shards have fewer copies left, and may go first.
    cluster.ordersComplete = true;
    cluster.unsettled.add(moving.id());
    cluster.settle();

    assertThat(new Draft(cluster.map).group(moving.id()).leaving())
        .containsExactlyInAnyOrder(8, destination);
  }

  @Test
  void losingAZoneOfALargeClusterStartsNoStampede() {
    PlannedCluster cluster = PlannedCluster.loaded(999, 3);
    List<Integer> zone =
        IntStream.rangeClosed(1, 999).filter(node -> node % 3 == 0).boxed().toList();
    zone.forEach(node -> cluster.silence(node, 14 * 60_000));
    cluster.settle();
    assertThat(cluster.moves).isZero();
    assertThat(cluster.map.controlNodes()).hasSize(5).doesNotContainAnyElementsOf(zone);
    assertThat(cluster.map.shards()).noneMatch(shard -> zone.contains(shard.preferredLeader()));

    zone.forEach(node -> cluster.silence(node, 15 * 60_000));
    cluster.settle();
    assertThat(cluster.map.shards())
        .allMatch(shard -> Collections.disjoint(shard.replicas(), zone));
    assertThat(cluster.copiesAtOneNodeMax).isBetween(1, Copies.PER_NODE_MAX);
  }

  @Test
  void aLeaderThatHearsFewNodesMarksNoneDown() {
    PlannedCluster cluster = PlannedCluster.founded(12, 1);
    IntStream.rangeClosed(4, 12).forEach(node -> cluster.silence(node, 3_600_000));
    assertThat(cluster.step()).isFalse();
  }

  @Test
  void replicasSpreadToZonesThatAppearLater() {
    PlannedCluster cluster = new PlannedCluster(3, 3, id -> "zone" + (id - 1) / 3);
    cluster.settle();
    cluster.add(4, 9);
    cluster.settle();
    assertThat(cluster.map.groups()).allMatch(group -> cluster.zonesOf(group) == 3);
  }

  @Test
  void aNodeShortOfDiskShedsReplicasAndGetsNone() {
    PlannedCluster cluster = PlannedCluster.founded(6, 1);
    cluster.diskBytes.put(6, PlannedCluster.QUOTA_BYTES * 9 / 10);
    cluster.step();
    assertThat(cluster.map.shards()).anyMatch(shard -> shard.leaving().equals(List.of(6)));
    assertThat(cluster.map.groups())
        .noneMatch(group -> !group.leaving().isEmpty() && group.replicas().getLast() == 6);
  }

  @Test
  void aShardThatOutgrowsItsBoundIsSplit() {
    PlannedCluster cluster = PlannedCluster.founded(3, 1);
    IntStream.rangeClosed(1, 3).forEach(node -> cluster.diskBytes.put(node, 1_800L << 30));
    cluster.settle();
    assertThat(cluster.map.shards()).hasSize(6);
    assertThat(cluster.map.coversAllHashes()).isTrue();
  }

  @Test
  void aShardIsNotSplitAgainAndAgainForBytesThatStayOnItsNodes() {
    PlannedCluster cluster = PlannedCluster.founded(3, 1);
    IntStream.rangeClosed(1, 3).forEach(node -> cluster.diskBytes.put(node, 1_800L << 30));
    cluster.add(4, 6);
    cluster.settle();
    assertThat(cluster.map.shards()).hasSizeLessThanOrEqualTo(12);
    assertThat(cluster.map.shards()).allMatch(shard -> Placement.shareOf(shard) > 0.05);
    assertThat(cluster.map.coversAllHashes()).isTrue();
  }

  @Test
  void aShardIsNotSplitOntoFileSystemsThatCannotHoldItsHalf() {
    PlannedCluster cluster = PlannedCluster.founded(3, 1);
    IntStream.rangeClosed(1, 3).forEach(node -> cluster.diskBytes.put(node, 1_800L << 30));
    cluster.limitRoomTo(100L << 30);
    cluster.settle();
    assertThat(cluster.map.shards()).hasSize(3);
  }

  @Test
  void aSplitWaitsForRoomInEachOfItsParentsZones() {
    PlannedCluster cluster = PlannedCluster.founded(5, 3);
    int before = cluster.map.shards().size();
    cluster.diskBytes.put(3, PlannedCluster.QUOTA_BYTES * 72 / 100);
    cluster.add(7, 7);
    cluster.settle();
    assertThat(cluster.map.groups()).allMatch(group -> cluster.zonesOf(group) == 3);

    cluster.add(6, 6);
    cluster.settle();
    assertThat(cluster.map.shards()).hasSizeGreaterThan(before);
    assertThat(cluster.map.groups()).allMatch(group -> cluster.zonesOf(group) == 3);
  }

  @Test
  void drainingOneOfThreeNodesTakesItsLeadershipsAndQueuesButNotItsReplicas() {
    PlannedCluster cluster = PlannedCluster.founded(3, 1);
    cluster.setDuty(2, Duty.DRAINING);
    cluster.settle();
    assertThat(cluster.map.shards())
        .allMatch(shard -> shard.replicas().contains(2) && shard.preferredLeader() != 2);
    assertThat(new Topology(cluster.map).dispatchersOf("default", 0))
        .containsExactlyInAnyOrder(1, 3);

    cluster.setDuty(2, Duty.ACTIVE);
    cluster.settle();
    assertEven(cluster.leaderLoads(), 0.01);
  }

  @Test
  void aQueueWidensWithItsLoadAndNarrowsOnlyWellBelowIt() {
    PlannedCluster cluster = PlannedCluster.founded(3, 1);
    assertThat(
            IntStream.of(5_500, 6_500, 4_500, 3_500).map(rate -> cluster.widthAt(rate, 0, 9_000)))
        .containsExactly(1, 3, 3, 1);
  }

  @Test
  void aQueueWidensInFewStepsAndOnlyAsFarAsItsSlotsAllow() {
    PlannedCluster cluster = PlannedCluster.founded(30, 3);
    assertThat(cluster.widthAt(100_000, 100, 400)).isEqualTo(1);
    assertThat(cluster.widthAt(100_000, 1_000, 4_000)).isEqualTo(7);
    assertThat(cluster.widthAt(0, 10_000, 10_000)).isEqualTo(15);
    assertThat(cluster.widthAt(0, 30_000, 30_000)).isEqualTo(30);
  }

  @Test
  void noDispatcherOfABusyQueueTalksToMoreThan256Shards() {
    PlannedCluster cluster = PlannedCluster.loaded(600, 3);
    assertThat(cluster.widthAt(20, 0, 0)).isEqualTo(1);
    assertThat(cluster.widthAt(200, 0, 0)).isEqualTo(4);
  }

  @Test
  void loadIsEvenAtEverySizeThatAClusterGrowsThrough() {
    PlannedCluster cluster = PlannedCluster.founded(3, 1);
    cluster.intake = 1e9;
    for (int node = 4; node <= 50; node++) {
      cluster.add(node, node);
      cluster.settle();
      assertThat(cluster.leaderLoads()).as("%d nodes", node).allMatch(load -> load < 1.151);
      assertThat(cluster.replicaLoads()).as("%d nodes", node).allMatch(load -> load < 1.151);
    }
  }

  @Test
  void aSlowNodeKeepsItsReplicasWhileOnlyItsOwnShardsAndWorkersGoToOthers() {
    PlannedCluster cluster = PlannedCluster.founded(30, 3);
    cluster.widthAt(0, 30_000, 30_000);
    Topology before = new Topology(cluster.map);
    cluster.slow.add(7);
    cluster.settle();

    Topology after = new Topology(cluster.map);
    assertThat(cluster.moves).isZero();
    assertThat(cluster.map.shards()).noneMatch(shard -> shard.preferredLeader() == 7);
    assertThat(Collections.max(cluster.leaderLoads())).isLessThan(1.01 + 1.0 / EACH);
    for (int lot = 0; lot < 1_000; lot++) {
      long hash = lot * (Long.MAX_VALUE / 1_000);
      int was = before.dispatchersOfWorker("busy", hash).getFirst();
      int is = after.dispatchersOfWorker("busy", hash).getFirst();
      assertThat(is == was).isEqualTo(was != 7);
    }

    cluster.slow.clear();
    cluster.settle();
    assertEven(cluster.leaderLoads(), 0.01);
  }

  @Test
  void aNodeThatIsWellAgainTakesItsShareOfShardsAndNoOthersChangeHands() {
    PlannedCluster cluster = PlannedCluster.founded(30, 3);
    for (int node = 1; node <= 30; node++) {
      cluster.slow.add(node);
      cluster.settle();
      List<Shard> relieved = cluster.map.shards();
      cluster.slow.clear();
      cluster.settle();
      assertThat(cluster.map.shards()).filteredOn(shard -> !relieved.contains(shard)).hasSize(EACH);
      assertEven(cluster.leaderLoads(), 0.01);
    }
  }

  @Test
  void theFirstNodeOfABatchGetsNoShardBeforeTheOthersCanJoin() {
    PlannedCluster cluster = PlannedCluster.founded(3, 3);
    cluster.add(4, 4);

    cluster.step();

    assertThat(cluster.map.members()).hasSize(4);
    assertThat(cluster.moves).isZero();
  }

  private static void assertEven(List<Double> relativeLoads, double tolerance) {
    assertThat(relativeLoads).allMatch(load -> Math.abs(load - 1) < tolerance);
  }
}
