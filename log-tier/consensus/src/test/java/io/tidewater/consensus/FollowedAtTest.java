package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

/** What a leader knows of when a majority last followed it. */
class FollowedAtTest {
  private static final long WAL_BYTES = 1 << 20;

  @Seeds
  void anIdleLeaderStaysSureOfItsMajorityWithoutAnEntry(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    long lastIndex = cluster.replica(1).lastIndex();

    assertThat(longestStandstillMillis(cluster, 6_000)).isLessThan(400);
    assertThat(cluster.replica(1).lastIndex()).isEqualTo(lastIndex);
    assertThat(cluster.replica(2).followedAtMillis()).isEqualTo(Group.NEVER);
  }

  @Seeds
  void oneFollowerOfTwoIsEnough(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.host(3).crash();

    assertThat(longestStandstillMillis(cluster, 2_000)).isLessThan(400);
  }

  @Seeds
  void aLateAnswerCountsFromWhenItsQuestionWasSent(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.startLoad(2, 100);
    cluster.world.runFor(500);
    long followedAtMillis = cluster.replica(1).followedAtMillis();
    cluster.world.network().setLagMillis(2, 1, 200);
    cluster.world.network().setLagMillis(3, 1, 200);
    cluster.world.runFor(1_000);

    assertThat(cluster.replica(1).followedAtMillis() - followedAtMillis).isBetween(700L, 820L);
  }

  @Seeds
  void aLeaderWithOneFollowerOfFourLearnsNothingMore(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 5, WAL_BYTES);
    for (int node = 3; node <= 5; node++) {
      cluster.world.network().cut(1, node);
    }
    cluster.world.runFor(20);
    long followedAtMillis = cluster.replica(1).followedAtMillis();
    cluster.world.runFor(250);

    assertThat(cluster.replica(1).followedAtMillis())
        .isEqualTo(followedAtMillis)
        .isNotEqualTo(Group.NEVER);
  }

  private static long longestStandstillMillis(Cluster cluster, long millis) {
    long longest = 0;
    long standing = 0;
    for (long passed = 0; passed < millis; passed += 10) {
      long before = cluster.replica(1).followedAtMillis();
      cluster.world.runFor(10);
      standing = cluster.replica(1).followedAtMillis() > before ? 0 : standing + 10;
      longest = Math.max(longest, standing);
    }
    return longest;
  }
}
