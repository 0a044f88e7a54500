package io.tidewater.control;

import static io.tidewater.control.CopyingCluster.MINUTE;
import static io.tidewater.control.CopyingCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Shard;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the planner does and leaves undone once shards hold gigabytes. */
class CostlyCopiesTest {
  private static final double GB = 1e9;

  private static CopyingCluster holding(int nodes, double bytesPerNode) {
    CopyingCluster cluster = new CopyingCluster(nodes, id -> "zone" + id % 3);
    cluster.backlogBytes = bytesPerNode * nodes / 3;
    cluster.settle();
    cluster.resetCounts();
    return cluster;
  }

  private static List<Shard> leaving(CopyingCluster cluster, int node) {
    return cluster.map.shards().stream().filter(shard -> shard.leaving().contains(node)).toList();
  }

  @Test
  void aRepairIsCalledOffWhenItsNodeReturnsWithItsData() {
    CopyingCluster cluster = holding(12, 8 * GB);
    List<Shard> before = cluster.map.shards();
    cluster.stop(5);
    cluster.run(40 * SECOND);
    assertThat(leaving(cluster, 5)).isNotEmpty();

    cluster.start(5);
    cluster.run(SECOND);
    cluster.resetCounts();
    cluster.settle();

    assertThat(cluster.copiedBytes).isZero();
    assertThat(cluster.map.shards())
        .zipSatisfy(
            before,
            (is, was) -> assertThat(is.replicas()).hasSameElementsAs(was.replicas()).hasSize(3));
  }

  @Test
  void aRepairGoesOnWhenItsNodeReturnsEmpty() {
    CopyingCluster cluster = holding(12, 8 * GB);
    cluster.stop(5);
    cluster.run(40 * SECOND);
    int repairs = leaving(cluster, 5).size();

    cluster.wipe(5);
    cluster.start(5);
    cluster.run(5 * SECOND);

    assertThat(leaving(cluster, 5)).hasSize(repairs).isNotEmpty();
  }

  @Test
  void aNodeThatDoesNotReturnWithItsZoneIsReplacedHalfAMinuteLater() {
    CopyingCluster cluster = holding(12, 8 * GB);
    List.of(3, 6, 9, 12).forEach(cluster::stop);
    cluster.run(5 * MINUTE);
    List.of(3, 6, 9).forEach(cluster::start);
    cluster.run(28 * SECOND);
    assertThat(cluster.moves).isZero();

    cluster.run(4 * SECOND);
    assertThat(leaving(cluster, 12)).isNotEmpty();
  }

  @Test
  void aNewNodeIsFilledOnlyAfterAnIncidentThatLeavesRoomToSpare() {
    CopyingCluster cluster = holding(12, GB);
    cluster.backlogBytesPerSecond = 0.01 * GB;
    cluster.run(2 * MINUTE);
    cluster.start(13);
    cluster.run(5 * MINUTE);
    assertThat(cluster.copiedBytes).isZero();

    cluster.backlogBytesPerSecond = 0;
    cluster.settle();
    assertThat(cluster.machine(13).held).hasSizeGreaterThanOrEqualTo(4);
    assertThat(cluster.splits).isZero();
  }

  @Test
  void aGrowingBacklogIsSplitWhereItsPiecesAreTooLargeToShareOut() {
    CopyingCluster cluster = new CopyingCluster(3, _ -> "");
    cluster.backlogBytes = 8 * GB;
    cluster.backlogBytesPerSecond = 0.005 * GB;
    cluster.run(2 * MINUTE);
    cluster.start(4);
    cluster.run(10 * MINUTE);

    assertThat(cluster.splits).isPositive();
    assertThat(cluster.machines.values())
        .allMatch(machine -> machine.bytes() < 0.85 * cluster.backlogBytes);
  }

  @Test
  void aBurstSplitsNothingButLastingLoadGivesEachNodeAShardToLead() {
    CopyingCluster cluster = holding(3, 3 * GB);
    IntStream.rangeClosed(4, 12).forEach(cluster::start);
    cluster.settle();
    for (int burst = 0; burst < 10; burst++) {
      cluster.intake = 45_000;
      cluster.run(8 * SECOND);
      cluster.intake = 0;
      cluster.run(3 * SECOND);
    }
    assertThat(cluster.map.groups()).hasSize(1 + 3);

    cluster.intake = 45_000;
    cluster.settle();
    assertThat(cluster.map.shards())
        .extracting(Shard::preferredLeader)
        .hasSize(12)
        .doesNotHaveDuplicates();
  }

  @Test
  void loadOnOneHashSplitsNothing() {
    CopyingCluster cluster = holding(100, 0);
    cluster.hotIntake = 500_000;
    cluster.machine(cluster.map.shards().getFirst().preferredLeader()).lagMicros = 50_000;
    cluster.run(10 * MINUTE);

    assertThat(cluster.map.groups()).hasSize(1 + 32);
  }

  @Test
  void aShardThatOneHashFillsStaysWhileOthersLeaveItsNodes() {
    CopyingCluster cluster = holding(12, 2 * GB);
    cluster.hotBytes = 6 * GB;
    cluster.settle();
    List<Integer> holders = cluster.map.shards().getFirst().replicas();
    IntStream.rangeClosed(13, 24).forEach(cluster::start);
    cluster.settle();

    assertThat(cluster.moves).isGreaterThan(24);
    assertThat(cluster.splits).isZero();
    assertThat(cluster.map.shards().getFirst().replicas()).isEqualTo(holders);
  }

  @Test
  void anUnevenLeaderIsSplitOnlyOnceItLags() {
    CopyingCluster cluster = holding(12, 2 * GB);
    cluster.intake = 45_000;
    cluster.setDuty(List.of(5), Duty.REMOVING);
    cluster.settle();
    assertThat(cluster.splits).isZero();

    // A node is short from a lag of 12 ms.
    cluster.machines.values().forEach(machine -> machine.lagMicros = 11_000);
    cluster.settle();
    assertThat(cluster.splits).isZero();

    cluster.machines.values().forEach(machine -> machine.lagMicros = 13_000);
    cluster.settle();
    assertThat(cluster.splits).isPositive();
  }
}
