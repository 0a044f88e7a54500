package io.tidewater.control;

import static io.tidewater.control.CopyingCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap.Duty;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An hour's brownout on 27 nodes, with the faults and at the times of a run on real machines. The
 * seed picks the nodes that lag now and then, as 63 did there.
 */
class IncidentReplayTest {
  private static final double GB = 1e9;
  private static final List<Integer> JOINERS = List.of(28, 29, 30);

  private final CopyingCluster cluster =
      new CopyingCluster(27, id -> "zone" + (id <= 27 ? (id - 1) / 9 : id - 28));
  private long elapsedSeconds;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2})
  void onlyWhatSafetyOrRoomRequiresIsCopied(int seed) {
    Random random = new Random(seed);
    SoftAssertions softly = new SoftAssertions();
    cluster.intake = 68_000;
    cluster.backlogBytesPerSecond = 105 * GB / 3_600;
    runUntil(1_620, random);
    softly.assertThat(copiedIn("the brownout alone")).isZero();

    double lost = cluster.machine(5).bytes();
    cluster.stop(5);
    runUntil(1_810, random);
    softly.assertThat(copiedIn("a destroyed node")).isBetween(lost, 1.1 * lost);

    cluster.setDuty(List.of(5), Duty.REMOVING);
    runUntil(2_510, random);
    softly.assertThat(copiedIn("its removal")).isZero();

    List<Integer> zone = List.of(24, 23, 26, 20, 25, 22, 27, 19, 21);
    zone.forEach(cluster::stop);
    runUntil(2_630, random);
    for (int node : zone) {
      cluster.start(node);
      cluster.run(25);
    }
    runUntil(3_120, random);
    softly.assertThat(copiedIn("a zone's return")).isZero();

    JOINERS.forEach(cluster::start);
    runUntil(3_600, random);
    double received = JOINERS.stream().mapToDouble(node -> cluster.machine(node).bytes()).sum();
    softly.assertThat(received).isGreaterThan(0.85 * 3 * 3 * cluster.backlogBytes / 29);
    softly.assertThat(copiedIn("three joins")).isLessThanOrEqualTo(received);

    cluster.backlogBytesPerSecond = -105 * GB / 750;
    runUntil(4_500, random);
    softly.assertThat(copiedIn("the recovery")).isLessThan(GB);
    softly.assertAll();
    assertThat(cluster.map.shards()).hasSizeLessThanOrEqualTo(58);
  }

  /** A shorter run on real machines, whose disks had room. */
  @Test
  void nodesThatJoinedInABrownoutGetTheirShareOnceItHasDrained() {
    cluster.intake = 68_000;
    cluster.backlogBytesPerSecond = 9 * GB / 320;
    cluster.run(240 * SECOND);
    cluster.resetCounts();
    JOINERS.forEach(cluster::start);
    cluster.run(80 * SECOND);
    cluster.backlogBytesPerSecond = -9 * GB / 70;
    cluster.run(70 * SECOND);
    assertThat(cluster.moves + cluster.splits).isZero();

    cluster.backlogBytesPerSecond = 0;
    cluster.run(120 * SECOND);

    for (int node : JOINERS) {
      assertThat(cluster.map.shards())
          .filteredOn(shard -> shard.replicas().contains(node))
          .hasSizeGreaterThanOrEqualTo(5);
    }
  }

  private void runUntil(long seconds, Random random) {
    while (elapsedSeconds < seconds) {
      List<Integer> nodes = List.copyOf(cluster.machines.keySet());
      CopyingCluster.Machine lagging = cluster.machine(nodes.get(random.nextInt(nodes.size())));
      lagging.lagMicros = elapsedSeconds % 70 == 0 ? 5_000 : 1_000;
      cluster.run(10 * SECOND);
      lagging.lagMicros = 1_000;
      elapsedSeconds += 10;
    }
  }

  private double copiedIn(String phase) {
    double bytes = cluster.copiedBytes;
    System.out.printf(
        "%s: %.1f GB, %d moves, %d splits%n", phase, bytes / GB, cluster.moves, cluster.splits);
    cluster.resetCounts();
    return bytes;
  }
}
