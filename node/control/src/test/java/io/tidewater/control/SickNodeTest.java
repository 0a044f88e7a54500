package io.tidewater.control;

import static io.tidewater.control.CopyingCluster.MINUTE;
import static io.tidewater.control.CopyingCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SickNodeTest {
  private final CopyingCluster cluster = clusterOf(6);

  private static CopyingCluster clusterOf(int nodes) {
    CopyingCluster cluster = new CopyingCluster(nodes, _ -> "");
    cluster.backlogBytes = 100e6;
    cluster.settle();
    cluster.resetCounts();
    return cluster;
  }

  private long groupsOn(int node) {
    return cluster.map.groups().stream().filter(group -> group.replicas().contains(node)).count();
  }

  private static List<Integer> sickOf(CopyingCluster cluster) {
    return cluster.map.members().stream().filter(Member::isSick).map(Member::id).toList();
  }

  @Test
  void aStalledNodeIsRelievedInSecondsAndReplacedLikeADeadOne() {
    long held = groupsOn(2);
    cluster.machine(2).diskLagMillis = 5_000;
    cluster.run(6 * SECOND);
    assertThat(sickOf(cluster)).containsExactly(2);
    assertThat(cluster.map.shards()).noneMatch(shard -> shard.preferredLeader() == 2);
    cluster.run(20 * SECOND);
    assertThat(groupsOn(2)).isEqualTo(held);
    cluster.run(20 * SECOND);
    assertThat(groupsOn(2)).isZero();
  }

  @Test
  void aStallThatPassesCopiesNothing() {
    cluster.machine(2).diskLagMillis = 5_000;
    cluster.run(20 * SECOND);
    cluster.machine(2).diskLagMillis = 0;
    cluster.run(5 * SECOND);
    assertThat(sickOf(cluster)).isEmpty();
    cluster.settle();
    assertThat(cluster.moves).isZero();
  }

  @Test
  void aRepairPassesOverASickNode() {
    cluster.stop(3);
    cluster.run(20 * SECOND);
    long held = groupsOn(5);
    cluster.onChange = _ -> assertThat(groupsOn(5)).isLessThanOrEqualTo(held);
    cluster.machine(5).diskLagMillis = 5_000;
    cluster.run(MINUTE);
    assertThat(groupsOn(3) + groupsOn(5)).isZero();
  }

  @Test
  void aCopyThatStallsItsNodeIsSentElsewhere() {
    cluster.start(7);
    cluster.stop(3);
    cluster.onChange = _ -> cluster.machine(7).diskLagMillis |= groupsOn(7) > 0 ? 5_000 : 0;
    cluster.run(2 * MINUTE);
    assertThat(sickOf(cluster)).containsExactly(7);
    assertThat(groupsOn(3) + groupsOn(7)).isZero();
  }

  @ParameterizedTest(name = "it has restarted: {0}")
  @ValueSource(booleans = {false, true})
  void aRelievedNodeThatStaysBehindIsReplacedUnlessItIsCatchingUpAfterARestart(boolean restarts) {
    cluster.intake = 1_000;
    cluster.run(MINUTE);
    cluster.machine(2).lagMicros = 100_000;
    cluster.run(10 * SECOND);
    assertThat(cluster.map.members()).filteredOn(Member::isSlow).hasSize(1);
    cluster.machine(2).caughtUp = false;
    cluster.machine(2).boot += restarts ? 1 : 0;
    cluster.run(MINUTE);
    assertThat(sickOf(cluster)).hasSize(restarts ? 0 : 1);
    assertThat(groupsOn(2) > 0).isEqualTo(restarts);
  }

  @ParameterizedTest(name = "probes of {0} ms")
  @ValueSource(ints = {20, 300})
  void oneThatLeadsNothingAndStaysBehindIsReplacedOnlyIfItsLinkIsBad(int millis) {
    cluster.machine(2).caughtUp = false;
    cluster.machine(2).probeMicros = millis * 1_000L;
    cluster.run(MINUTE);
    cluster.machine(2).caughtUp = true;
    cluster.run(2 * MINUTE);
    assertThat(groupsOn(2) == 0).isEqualTo(millis > 100);
  }

  @Test
  void nobodyIsSickWhereMostDisksStall() {
    List.of(1, 2, 3).forEach(node -> cluster.machine(node).diskLagMillis = 5_000);
    cluster.run(2 * MINUTE);
    assertThat(sickOf(cluster)).isEmpty();
    assertThat(cluster.moves).isZero();
  }

  @Test
  void aNodeWithNoSuccessorKeepsItsReplicasAndIsWellSoonAfterItsDisk() {
    CopyingCluster three = clusterOf(3);
    three.machine(2).diskLagMillis = 5_000;
    three.run(2 * MINUTE);
    assertThat(three.map.groups()).allMatch(group -> group.target().contains(2));
    three.machine(2).diskLagMillis = 0;
    three.run(5 * SECOND);
    assertThat(sickOf(three)).isEmpty();
  }

  @Test
  void aNodeThatStallsOnlyAtWorkIsTriedHalfAsOftenEachTime() {
    List<Long> halfMinutes = new ArrayList<>();
    while (halfMinutes.size() < 3) {
      cluster.machine(2).diskLagMillis = 5_000;
      runUntilHolds(false);
      cluster.run(SECOND);
      cluster.machine(2).diskLagMillis = 0;
      halfMinutes.add(runUntilHolds(true) / (30 * SECOND));
    }
    assertThat(halfMinutes).containsExactly(1L, 2L, 4L);
  }

  private long runUntilHolds(boolean holds) {
    long startMillis = cluster.nowMillis;
    while ((groupsOn(2) > 0) != holds) {
      assertThat(cluster.nowMillis - startMillis).isLessThan(10 * MINUTE);
      cluster.run(SECOND);
    }
    return cluster.nowMillis - startMillis;
  }
}
