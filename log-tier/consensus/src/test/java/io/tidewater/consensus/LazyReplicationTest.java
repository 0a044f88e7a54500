package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

class LazyReplicationTest {
  private static final long WAL_BYTES = 16 << 20;

  /** Node 1 leads, and needs the nodes that come next. */
  private static Cluster underLoad(long seed, int nodes) {
    Cluster cluster = Cluster.ofOneGroup(seed, nodes, WAL_BYTES);
    cluster.essentialBytes = 16;
    cluster.startLoad(1, 20_000);
    cluster.world.runFor(1_000);
    return cluster;
  }

  /** The mean over a second of the entries that a node has applied fewer than the leader. */
  private static long entriesBehind(Cluster cluster, int node) {
    long sum = 0;
    for (int i = 0; i < 100; i++) {
      cluster.world.runFor(10);
      sum += cluster.machine(1, 1).lastIndex - cluster.machine(node, 1).lastIndex;
      assertThat(cluster.replica(node).trouble()).isEmpty();
    }
    return sum / 100;
  }

  @Seeds
  void onlyTheFollowersThatACommitDoesNotNeedTrailABusyLog(long seed) {
    Cluster cluster = underLoad(seed, 5);
    assertThat(entriesBehind(cluster, 2)).isLessThan(10);
    assertThat(entriesBehind(cluster, 3)).isLessThan(10);
    assertThat(entriesBehind(cluster, 4)).isBetween(30L, 120L);
    assertThat(entriesBehind(cluster, 5)).isBetween(30L, 120L);
    assertThat(cluster.machine(1, 1).abridged).isGreaterThan(cluster.history(1).size() / 2);
    cluster.stopLoad();
    cluster.world.runFor(300);
    cluster.awaitHealthy(1);
  }

  @Seeds
  void nobodyTrailsALightLog(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.essentialBytes = 16;
    cluster.startLoad(1, 200);
    assertThat(entriesBehind(cluster, 3)).isLessThan(10);
  }

  @Seeds
  void aLightLogIsTrailedOnABeatUntilTheNeededFollowerIsLate(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    for (int node : List.of(3, 2, 1)) {
      cluster.host(node).setBeatMicros(8_000);
      cluster.restart(node, _ -> {});
      cluster.awaitHealthy(5_000);
    }
    cluster.aim(1, List.of(1, 2, 3), 1);
    cluster.startLoad(8, 200);
    cluster.world.await("node 1 leads", () -> cluster.leader(1) == 1, 10_000);
    cluster.world.runFor(1_000);
    assertThat(entriesBehind(cluster, 2)).isLessThan(3);
    assertThat(entriesBehind(cluster, 3)).isBetween(8L, 20L);

    cluster.host(2).pause();
    assertThat(cluster.longestStallMillis(1, 1_000)).isLessThan(20);
  }

  @Seeds
  void aLogThatAbridgingDoesNotShortenIsSeldomTrailed(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.startLoad(1, 20_000);
    cluster.world.runFor(4_000);
    assertThat(entriesBehind(cluster, 3)).isLessThan(20);
  }

  @Seeds
  void theSpareFollowerStepsInWhenTheNeededOneFallsSilent(long seed) {
    Cluster cluster = underLoad(seed, 3);
    assertThat(entriesBehind(cluster, 3)).isGreaterThan(30);
    cluster.host(2).powerLoss();
    assertThat(cluster.longestStallMillis(1, 2_000)).isLessThan(30);
    assertThat(entriesBehind(cluster, 3)).isLessThan(10);
  }

  @Seeds
  void aStoppingLeaderPausesBriefly(long seed) {
    Cluster cluster = underLoad(seed, 3);
    assertThat(entriesBehind(cluster, 3)).isGreaterThan(30);
    cluster.consensus(1).handOver();
    assertThat(cluster.longestStallMillis(1, 1_000)).isLessThan(30);
    assertThat(cluster.consensus(1).leadsAny()).isFalse();
  }

  @Seeds
  void theLeadershipPassesToTheSpareFollowerWithABriefPause(long seed) {
    Cluster cluster = underLoad(seed, 3);
    assertThat(entriesBehind(cluster, 3)).isGreaterThan(30);
    cluster.aim(1, List.of(1, 2, 3), 3);
    assertThat(cluster.longestStallMillis(1, 1_000)).isLessThan(30);
    assertThat(cluster.leader(1)).isEqualTo(3);
  }

  @Seeds
  void aSilentLeaderIsReplacedWithinOneElection(long seed) {
    Cluster cluster = underLoad(seed, 3);
    assertThat(entriesBehind(cluster, 3)).isGreaterThan(30);
    cluster.host(1).pause();
    assertThat(cluster.longestStallMillis(1, 2_000)).isLessThan(600);
  }

  @Seeds
  void aSlowFollowerIsNotReliedOn(long seed) {
    Cluster cluster = underLoad(seed, 3);
    cluster.host(2).drive().setLatencyMicros(20_000);
    cluster.world.runFor(500);
    assertThat(entriesBehind(cluster, 3)).isLessThan(10);
  }
}
