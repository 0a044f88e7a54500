package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

class ElectionTest {
  private static final long WAL_BYTES = 1 << 20;

  private static Cluster busy(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.startLoad(2, 5_000);
    cluster.world.runFor(500 + seed * 13);
    return cluster;
  }

  @Seeds
  void aKilledLeaderIsReplacedWithinAQuarterSecond(long seed) {
    Cluster cluster = busy(seed);
    cluster.host(1).crash();
    assertThat(cluster.longestStallMillis(1, 2_000)).isLessThan(250);
  }

  @Seeds
  void aSilentLeaderIsReplacedWithinHalfASecond(long seed) {
    Cluster cluster = busy(seed);
    cluster.host(1).pause();
    assertThat(cluster.longestStallMillis(1, 2_000)).isLessThan(450);
    cluster.host(1).resume();
    assertThat(cluster.longestStallMillis(1, 2_000)).isLessThan(50);
    assertThat(cluster.machine(1, 1).leading).isFalse();
  }

  @Seeds
  void aLeaderThatCannotHearIsReplacedWithinASecond(long seed) {
    Cluster cluster = busy(seed);
    cluster.world.network().cutOneWay(2, 1);
    cluster.world.network().cutOneWay(3, 1);
    assertThat(cluster.longestStallMillis(1, 2_000)).isLessThan(850);
  }

  @Seeds
  void aFollowerThatWasPausedOrCutOffDeposesNobody(long seed) {
    Cluster cluster = busy(seed);
    long term = cluster.replica(1).term();
    cluster.host(2).pause();
    cluster.world.runFor(3_000);
    cluster.host(2).resume();
    cluster.world.runFor(1_000);
    cluster.world.network().cut(1, 3);
    cluster.world.runFor(3_000);
    cluster.world.network().heal();
    cluster.awaitHealthy(2_000);
    assertThat(cluster.nodes()).allMatch(node -> cluster.replica(node).term() == term);
  }

  @Seeds
  void aPauseOfTheWholeMachineCausesNoElection(long seed) {
    Cluster cluster = busy(seed);
    long term = cluster.replica(1).term();
    cluster.nodes().forEach(node -> cluster.host(node).pause());
    cluster.world.runFor(5_000);
    cluster.nodes().forEach(node -> cluster.host(node).resume());
    assertThat(cluster.longestStallMillis(1, 1_000)).isLessThan(50);
    assertThat(cluster.replica(1).term()).isEqualTo(term);
  }

  @Seeds
  void aLeaderWhoseLoopIsHeldUpAgainAndAgainStaysLeader(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    long term = cluster.replica(1).term();
    for (int i = 0; i < 8; i++) {
      cluster.host(1).pause();
      cluster.world.runFor(240);
      cluster.host(1).resume();
      cluster.world.runFor(10);
    }
    assertThat(cluster.replica(1).term()).isEqualTo(term);
  }

  @Seeds
  void aLeaderIsElectedThoughEveryDiskIsSlow(long seed) {
    Cluster cluster = busy(seed);
    cluster.nodes().forEach(node -> cluster.host(node).drive().setLatencyMicros(500_000));
    cluster.world.runFor(2_000);
    cluster.host(1).crash();
    cluster.await("another leads", () -> cluster.leader(1) != 0, 15_000);
  }

  @Seeds
  void aLeaderIsElectedAfterFewWritesOfTheSlowestDiskThatItNeeds(long seed) {
    for (List<Integer> slow : List.of(List.of(2), List.of(3), List.of(2, 3))) {
      Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
      cluster.startLoad(200, 500);
      long writeMillis = 2_000 * seed;
      slow.forEach(node -> cluster.host(node).drive().setLatencyMicros(writeMillis * 1_000));
      cluster.world.runFor(2_000 + seed * 13);
      long term = cluster.replica(1).term();
      cluster.host(1).crash();
      cluster.await("another leads", () -> cluster.leader(1) != 0, 6 * writeMillis);
      assertThat(cluster.replica(cluster.leader(1)).term()).isLessThanOrEqualTo(term + 2);
    }
  }

  @Seeds
  void aVoteThatIsNeverWrittenHoldsUpNoMajorityThatCanDoWithoutIt(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 5, WAL_BYTES);
    cluster.host(2 + (int) (seed % 4)).drive().setLatencyMicros(3_600_000_000L);
    cluster.host(1).crash();
    cluster.await("another leads", () -> cluster.leader(1) != 0, 2_000);
  }

  @Seeds
  void aLeaderWithASlowDiskKeepsItsGroupWhileEveryMajorityHasOne(long seed) {
    Cluster cluster = busy(seed);
    long term = cluster.replica(1).term();
    for (int node : List.of(2, 1)) {
      cluster.host(node).drive().setLatencyMicros(3_600_000_000L);
      cluster.world.runFor(1_000);
    }
    cluster.aim(1, cluster.nodes(), 3);
    cluster.world.runFor(20_000);
    assertThat(cluster.replica(1).term()).isEqualTo(term);
  }

  @Seeds
  void theDeputyWinsTheFirstElectionAfterItsLeaderIsLost(long seed) {
    for (int deputy : List.of(2, 3)) {
      Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
      cluster.nodes().forEach(node -> cluster.replica(node).deputize(deputy));
      cluster.commit(1, 1, 100);
      cluster.world.runFor(500 + seed * 13);
      long term = cluster.replica(1).term();
      if (seed % 2 == 0) {
        cluster.host(1).crash();
      } else {
        cluster.host(1).pause();
      }
      cluster.await("the deputy leads", () -> cluster.leader(1) == deputy, 450);
      assertThat(cluster.replica(deputy).term()).isEqualTo(term + 1);
    }
  }

  @Seeds
  void aDeputyThatTrailsIsTheFirstToServeAndCountsFromTheLoss(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.namesDeputies = true;
    cluster.aim(1, cluster.nodes(), 1);
    cluster.world.network().cut(1, 2);
    cluster.commit(1, 3, 100);
    long term = cluster.replica(1).term();
    long lostAtMillis = cluster.world.nowMillis();
    cluster.host(1).crash();

    cluster.await("another serves", () -> cluster.leader(1) != 0, 450);

    assertThat(cluster.leader(1)).isEqualTo(2);
    assertThat(cluster.replica(2).term()).isEqualTo(term + 2);
    assertThat(cluster.history(1).inheritedAtMillis(term + 2))
        .isLessThanOrEqualTo(lostAtMillis + 5);
  }

  @Seeds
  void idleGroupsShareAFewMessagesAndStillFailOver(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    for (int group = 2; group <= 10; group++) {
      cluster.found(group, List.of(1, 2, 3));
    }
    cluster.world.runFor(3_000);
    AtomicInteger messages = new AtomicInteger();
    cluster.world.network().tap((_, _, _) -> messages.incrementAndGet() > 0);
    long term = cluster.replica(1).term();
    cluster.world.runFor(10_000 + seed * 40);
    assertThat(messages.get()).isBetween(100, 140);
    assertThat(cluster.replica(1).term()).isEqualTo(term);
    cluster.host(1).pause();
    cluster.await("another leads", () -> cluster.leader(1) != 1, 1_000);
  }

  @Seeds
  void aFollowerThatAskedTooSoonAsksAgainOnceOneThatCannotWinHasLostTheLeaderToo(long seed) {
    Cluster cluster = new Cluster(seed, 3, 1 << 20);
    cluster.found(1, List.of(1, 2, 3));
    cluster.aim(1, List.of(1, 2, 3), 1);
    cluster.startLoad(1, 5_000);
    cluster.world.runFor(500);
    cluster.world.network().cut(1, 3);
    cluster.world.runFor(200);
    boolean[] asked = new boolean[4];
    cluster
        .world
        .network()
        .tap((from, to, message) -> {
          boolean passes = asked[3] || (from == 3 && asked[2]);
          asked[from] |=
              to != 1 && (from == 2 || passes) && message.toString().contains("VoteRequest");
          return passes;
        });
    cluster.host(1).crash();

    cluster.await("both have asked", () -> asked[3], 2_000);
    cluster.await("the one that can win leads", () -> cluster.leader(1) == 2, 40);
  }
}
