package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

class HandoverTest {
  private static Cluster busyAndPreferringNodeOne(long seed, int nodes) {
    Cluster cluster = new Cluster(seed, nodes, 1 << 20);
    cluster.found(1, List.of(1, 2, 3));
    cluster.aim(1, List.of(1, 2, 3), 1);
    cluster.startLoad(1, 5_000);
    cluster.world.runFor(500);
    return cluster;
  }

  @Seeds
  void aStoppingLeaderPausesBrieflyAndLeavesNoProposalInDoubt(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    cluster.consensus(1).handOver();
    assertThat(cluster.longestStallMillis(1, 2_000)).isLessThan(30);
    assertThat(cluster.consensus(1).leadsAny()).isFalse();
    assertThat(cluster.machine(1, 1).leftInDoubt).isZero();
  }

  @Seeds
  void aLeaderWithASlowDiskHandsOverUntilItsDiskRecovers(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    cluster.host(1).drive().setLatencyMicros(600_000);
    cluster.await("another leads", () -> cluster.leader(1) > 1, 2_000);
    assertThat(cluster.world.runUntil(() -> cluster.leader(1) == 1, 10_000)).isFalse();
    cluster.host(1).drive().setLatencyMicros(300);
    cluster.await("it leads again", () -> cluster.leader(1) == 1, 10_000);
  }

  @Seeds
  void aDiskThatKeepsStallingStopsLeadingUntilItsStallsEnd(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    for (int stall = 0; stall < 5; stall++) {
      cluster.host(1).drive().setLatencyMicros(1_500_000);
      assertThat(cluster.longestStallMillis(1, 1_000)).isLessThan(150);
      cluster.host(1).drive().setLatencyMicros(300);
      boolean ledAgain = cluster.world.runUntil(() -> cluster.leader(1) == 1, 12_000);
      assertThat(ledAgain && stall > 1).isFalse();
      cluster.world.runFor(ledAgain ? 3_000 : 0);
    }
    cluster.await("it leads again", () -> cluster.leader(1) == 1, 60_000);
  }

  @Seeds
  void aNodeThatWasAwayGetsItsGroupBackOnlyAfterSomeSteadySeconds(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    cluster.host(1).pause();
    cluster.world.runFor(2_000);
    cluster.host(1).resume();
    cluster.world.runFor(200);
    assertThat(cluster.world.runUntil(() -> cluster.leader(1) == 1, 4_000)).isFalse();
    cluster.await("it leads again", () -> cluster.leader(1) == 1, 2_000);
  }

  @Seeds
  void aLeaderChangesNoVotersByAnAimFromBeforeItsTerm(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    Group leader = cluster.replica(1);
    leader.trustAimThrough(leader.term() - 1);
    leader.aimFor(List.of(1, 2), 1);
    cluster.world.runFor(2_000);
    assertThat(leader.voters()).containsExactly(1, 2, 3);
    leader.trustAimThrough(leader.term());
    cluster.await("the voters change", () -> leader.voters().size() == 2, 2_000);
  }

  @Seeds
  void aGroupOutlivesTheLossOfBothEndsOfAMoveAtAnyMoment(long seed) {
    for (int millis = 0; millis < 60; millis += 4) {
      Cluster cluster = busyAndPreferringNodeOne(seed, 4);
      cluster.aim(1, List.of(2, 3, 4), (int) (seed % 2));
      cluster.world.runUntil(() -> cluster.replica(2).voters().contains(4), millis + seed % 4);
      cluster.host(1).crash();
      cluster.host(4).crash();
      cluster.await("a survivor leads", () -> cluster.leader(1) > 1, 5_000);
    }
  }

  @Seeds
  void aDeadFollowerSoonCountsAsNoRoom(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    cluster.machine(2, 1).room = Room.EXHAUSTED;
    cluster.host(3).crash();
    cluster.world.runFor(1_000);
    assertThat(cluster.replica(1).majorityRoom()).isEqualTo(Room.RECLAIMING);
    cluster.world.runFor(3_000);
    assertThat(cluster.replica(1).majorityRoom()).isEqualTo(Room.EXHAUSTED);
  }

  @Seeds
  void oneFullDiskBesideAReplicaThatIsOverItsMemoryRefusesNothing(long seed) {
    for (int overrun : List.of(1, 3)) {
      Cluster cluster = busyAndPreferringNodeOne(seed, 3);
      cluster.machine(2, 1).room = Room.EXHAUSTED;
      cluster.machine(overrun, 1).room = Room.OVERRUN;
      cluster.world.runFor(200);
      assertThat(cluster.replica(1).majorityRoom()).isEqualTo(Room.OVERRUN);

      cluster.machine(overrun, 1).room = Room.AVAILABLE;
      cluster.await("it has room", () -> cluster.replica(1).majorityRoom() == Room.AVAILABLE, 500);
    }
  }

  @Seeds
  void aFollowerThatTheLogDoesNotReachOffersNoRoom(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    cluster.host(3).crash();
    cluster.commit(1, 500, 4_000);
    cluster.host(3).start();
    cluster.machine(3, 1).catchingUp = false;
    cluster.machine(2, 1).room = Room.EXHAUSTED;
    cluster.world.runFor(1_000);
    assertThat(cluster.replica(3).trouble()).startsWith("too far behind");
    assertThat(cluster.replica(1).majorityRoom()).isEqualTo(Room.RECLAIMING);

    cluster.machine(3, 1).catchingUp = true;
    cluster.await("it has room", () -> cluster.replica(1).majorityRoom() == Room.AVAILABLE, 3_000);
  }

  @Seeds
  void aMoveDoesNotMakeTheGroupDependOnFullReplicasThatAreBehind(long seed) {
    Cluster cluster = new Cluster(seed, 4, 1 << 20);
    cluster.found(1, List.of(1, 2, 3));
    cluster.aim(1, List.of(1, 2, 3, 4), 0);
    cluster.startLoad(2, 100);
    for (int node : List.of(3, 4)) {
      cluster.machine(node, 1).room = Room.EXHAUSTED;
      cluster
          .replica(node)
          .admitBySpace(
              new SpaceAdmission() {
                @Override
                public boolean needsSpace(byte[] proposal) {
                  return true;
                }

                @Override
                public boolean hasRoom() {
                  return false;
                }
              });
    }

    assertThat(cluster.longestStallMillis(1, 3_000)).isLessThan(100);
  }

  @Seeds
  void aLeaderOutOfRoomHandsOverOnlyWhileAMajorityHasRoom(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    cluster.machine(2, 1).room = Room.EXHAUSTED;
    cluster.world.runFor(200);
    assertThat(cluster.replica(1).majorityRoom()).isEqualTo(Room.AVAILABLE);
    cluster.machine(1, 1).room = Room.EXHAUSTED;
    assertThat(cluster.world.runUntil(() -> cluster.leader(1) != 1, 1_000)).isFalse();
    assertThat(cluster.replica(1).majorityRoom()).isEqualTo(Room.EXHAUSTED);
    cluster.machine(2, 1).room = Room.AVAILABLE;
    cluster.await("another leads", () -> cluster.leader(1) > 1, 500);
    assertThat(cluster.world.runUntil(() -> cluster.leader(1) == 1, 10_000)).isFalse();
  }

  @Seeds
  void aLeaderWhoseRingIsCloggedByAnotherGroupHandsOver(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    cluster.found(2, List.of(2, 1, 3));
    cluster.machine(1, 2).checkpointing = false;
    cluster.world.runFor(3_000);
    assertThat(cluster.longestStallMillis(1, 2_000)).isLessThan(100);
    assertThat(cluster.leader(1)).isNotEqualTo(1);
  }

  @Seeds
  void aLeaderThatCannotReclaimItsRingHandsOver(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    cluster.machine(1, 1).checkpointing = false;
    cluster.await("another leads", () -> cluster.leader(1) > 1, 3_000);
    assertThat(cluster.longestStallMillis(1, 2_000)).isLessThan(100);
  }

  @Seeds
  void aLeaderThatCannotReclaimItsRingHandsOverThoughEveryDiskIsFull(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 3);
    List.of(2, 3, 1).forEach(node -> cluster.machine(node, 1).room = Room.EXHAUSTED);
    assertThat(cluster.world.runUntil(() -> cluster.leader(1) != 1, 1_000)).isFalse();

    cluster.machine(1, 1).checkpointing = false;
    // Outcomes are proposed whatever the congestion, as they are what drains a full disk.
    for (int i = 0; i < 1_000 && cluster.leader(1) <= 1; i++) {
      if (cluster.replica(1).canPropose()) {
        cluster.host(1).execute(_ -> cluster.machine(1, 1).propose(new byte[2_000]));
      }
      cluster.world.runFor(5);
    }

    assertThat(cluster.leader(1)).isGreaterThan(1);
  }

  @Seeds
  void aGroupMovesToOtherNodesWithoutStalling(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 6);
    cluster.aim(1, List.of(4, 5, 6), 5);
    assertThat(cluster.longestStallMillis(1, 3_000)).isLessThan(100);
    assertThat(cluster.leader(1)).isEqualTo(5);
    cluster.awaitHealthy(1_000);
  }

  @Seeds
  void aDeadVoterIsReplaced(long seed) {
    Cluster cluster = busyAndPreferringNodeOne(seed, 4);
    cluster.host(3).powerLoss();
    cluster.aim(1, List.of(1, 2, 4), 0);
    cluster.awaitHealthy(3_000);
    cluster.host(1).crash();
    cluster.commit(1, 10, 100);
  }
}
