package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Member;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No plan makes saved jobs depend on one zone while another may yet take their copy. */
class ZonesTest {
  private static final long MINUTE = 60_000;

  private static void assertShardsSpread(PlannedCluster cluster, String when) {
    assertThat(cluster.map.groups())
        .as(when)
        .filteredOn(group -> group.id() != ClusterMap.CONTROL_GROUP)
        .allMatch(group -> group.target().stream().map(node -> node % 3).distinct().count() == 3);
  }

  private static void bringBackAll(PlannedCluster cluster) {
    cluster.silentMillis.keySet().forEach(node -> cluster.add(node, node));
    cluster.silentMillis.clear();
  }

  private static List<Integer> activeIn(PlannedCluster cluster, int zone) {
    return cluster.map.members().stream()
        .filter(member -> member.duty() == Duty.ACTIVE && member.id() % 3 == zone)
        .map(Member::id)
        .toList();
  }

  @Test
  void aSplitThatBeganJustAsAZoneWasCutOffWaitsForIt() {
    PlannedCluster cluster = PlannedCluster.founded(9, 3);
    cluster.add(10, 12);
    cluster.step();
    cluster.step();
    assertThat(cluster.map.forming()).isNotEmpty();

    cluster.ordersComplete = false;
    for (long millis : new long[] {11_000, MINUTE, 14 * MINUTE}) {
      activeIn(cluster, 0).forEach(node -> cluster.silence(node, millis));
      cluster.settle();
      assertShardsSpread(cluster, "after " + millis + " ms");
    }

    bringBackAll(cluster);
    cluster.ordersComplete = true;
    cluster.settle();
    assertThat(cluster.map.shards()).hasSize(24);
    assertShardsSpread(cluster, "once the zone is back");
  }

  @Test
  void aRepairWaitsForTheOtherNodeOfItsZoneToRestartButNotForOneThatIsLost() {
    PlannedCluster cluster = PlannedCluster.founded(6, 3);
    cluster.silence(3, MINUTE);
    cluster.silence(6, 5_000);
    cluster.settle();
    assertShardsSpread(cluster, "during the restart");

    cluster.silence(6, MINUTE);
    cluster.settle();
    assertThat(cluster.map.groups())
        .allSatisfy(group -> assertThat(group.replicas()).hasSize(3).doesNotContain(3, 6));
  }

  @Test
  void aLostCopyIsMadeElsewhereIfItsZoneIsFull() {
    PlannedCluster cluster = PlannedCluster.founded(6, 3);
    cluster.diskBytes.put(6, PlannedCluster.QUOTA_BYTES);
    cluster.silence(3, MINUTE);
    cluster.settle();
    assertThat(cluster.map.groups())
        .allSatisfy(group -> assertThat(group.replicas()).hasSize(3).doesNotContain(3));
  }

  @Test
  void itGoesBackToItsZoneOnceThatHasRoom() {
    PlannedCluster cluster = PlannedCluster.founded(6, 3);
    cluster.diskBytes.put(6, PlannedCluster.QUOTA_BYTES);
    cluster.silence(3, MINUTE);
    cluster.settle();

    cluster.diskBytes.clear();
    cluster.settle();

    assertShardsSpread(cluster, "with room");
  }

  @Test
  void aLostCopyIsReplacedThoughEachNodeIsOverHalfFullWithOne() {
    checkThatALostCopyIsReplaced(52);
  }

  @Test
  @ExpectedToFail(value = "lost-copy-fits-nowhere", withExceptions = AssertionError.class)
  void alsoIfEachIsOverTwoThirdsFull() {
    checkThatALostCopyIsReplaced(70);
  }

  private static void checkThatALostCopyIsReplaced(long percentFull) {
    PlannedCluster cluster = PlannedCluster.founded(96, 3);
    cluster.quotaBytes = 100L << 30;
    cluster.running.keySet().forEach(node -> cluster.diskBytes.put(node, percentFull << 30));
    cluster.settle();
    cluster.silence(50, 60 * MINUTE);
    cluster.settle();

    assertThat(cluster.map.shards())
        .allSatisfy(shard -> assertThat(shard.replicas()).hasSize(3).doesNotContain(50));
  }

  @Test
  void noMixOfOutagesRestartsGrowthAndRemovalCrowdsAZone() {
    IntStream.range(0, 100).forEach(ZonesTest::disturbAtRandom);
  }

  private static void disturbAtRandom(int seed) {
    Random random = new Random(seed);
    int nodes = random.nextInt(9, 28);
    PlannedCluster cluster = PlannedCluster.founded(nodes, 3);
    for (int step = 0; step < 60; step++) {
      List<Integer> zone = activeIn(cluster, random.nextInt(3));
      int node = zone.get(random.nextInt(zone.size()));
      switch (random.nextInt(8)) {
        case 0 -> cluster.add(++nodes, nodes);
        case 1 -> cluster.setDuty(node, zone.size() > 3 ? Duty.REMOVING : Duty.ACTIVE);
        case 2 -> cluster.boots.put(node, random.nextLong());
        case 3 -> {
          bringBackAll(cluster);
          zone.forEach(each -> cluster.silence(each, random.nextLong(1, 30_000)));
          cluster.silence(node, random.nextLong(1, 20 * MINUTE));
        }
        case 4 -> bringBackAll(cluster);
        default -> cluster.ordersComplete = random.nextBoolean();
      }
      cluster.step();
      assertShardsSpread(cluster, "seed " + seed + ", step " + step);
    }

    bringBackAll(cluster);
    cluster.ordersComplete = true;
    cluster.settle();
    assertThat(cluster.map.forming()).as("seed %d", seed).isEmpty();
    assertThat(cluster.map.members()).allMatch(member -> member.duty() == Duty.ACTIVE);
    assertThat(cluster.map.groups()).allMatch(group -> cluster.zonesOf(group) == 3);
  }
}
