package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BiPredicate;

/** Links that carry heartbeats and no entries, as with a wrong MTU. */
class BlockedLeaderTest {
  private static Cluster blocking(long seed, int nodes, BiPredicate<Integer, Integer> link) {
    Cluster cluster = Cluster.ofOneGroup(seed, nodes, 1 << 20);
    cluster.aim(1, cluster.nodes(), 1);
    cluster
        .world
        .network()
        .tap((from, to, sent) -> sent instanceof ConsensusMessage.Urgent || !link.test(from, to));
    cluster.startLoad(100, 100);
    return cluster;
  }

  @Seeds
  void aLeaderWhoseEntriesReachNobodyGivesWayAndSeldomTriesAgain(long seed) {
    Cluster cluster = blocking(seed, seed % 2 == 0 ? 3 : 5, (from, _) -> from == 1);
    assertThat(cluster.longestStallMillis(1, 80_000)).isLessThan(3_500);
    assertThat(cluster.history(1).size()).isGreaterThan(730);
  }

  @Seeds
  void oneThatReachesAMajorityStays(long seed) {
    Cluster cluster = blocking(seed, 3, (_, to) -> to == 2);
    long term = cluster.replica(1).term();
    assertThat(cluster.longestStallMillis(1, 10_000)).isLessThan(300);
    assertThat(cluster.replica(1).term()).isEqualTo(term);
  }

  @Seeds
  void oneThatNobodyCouldReplaceSaysThatItCannotCommit(long seed) {
    Cluster cluster = blocking(seed, 3, (_, to) -> to == 2);
    cluster.host(3).crash();
    cluster.world.runFor(3_000);
    assertThat(cluster.replica(1).trouble()).contains("reach no majority");
  }
}
