package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.world.Drive;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReturningReplicaTest {
  private static final int A = 1;
  private static final int B = 2;
  private static final int C = 3;
  private static final long WAL_BYTES = 1 << 20;

  private record Held(int from, int to, ConsensusMessage message) {}

  /** Entries are saved on A and B while C is away, A goes down, and B returns without them. */
  private static Cluster afterBForgets(long seed, boolean wiped, boolean rebooted) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.commit(1, 5, 100);
    cluster.host(C).crash();
    Drive.Snapshot old = cluster.host(B).drive().snapshot();
    cluster.commit(1, 5, 100);
    cluster.host(A).crash();
    Consumer<Drive> loss = wiped ? Drive::wipe : drive -> drive.rollBackTo(old);
    if (rebooted) {
      cluster.reboot(B, loss);
    } else {
      cluster.restart(B, loss);
    }
    cluster.host(C).start();
    return cluster;
  }

  private static void assertNobodyLeads(Cluster cluster) {
    assertThat(cluster.world.runUntil(() -> cluster.leader(1) != 0, 10_000)).isFalse();
  }

  /** Takes chosen messages off the network, for the test to deliver later. */
  private static List<Held> hold(Cluster cluster, BiPredicate<Held, RaftMessage> chosen) {
    List<Held> held = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((from, to, message) -> {
          Held next = new Held(from, to, (ConsensusMessage) message);
          boolean matches = next.message.messages().stream().anyMatch(s -> chosen.test(next, s));
          return !(matches && held.add(next));
        });
    return held;
  }

  private static void deliver(Cluster cluster, List<Held> held) {
    assertThat(held).isNotEmpty();
    held.forEach(h -> cluster.host(h.to).execute(node -> node.receive(h.from, h.message)));
  }

  @Seeds
  void twoReplicasDoNotServeUntilTheOnlyOneWithTheEntriesIsBack(long seed) {
    Cluster cluster = afterBForgets(seed, seed % 2 == 0, seed % 4 < 2);
    assertNobodyLeads(cluster);
    assertThat(cluster.replica(B).trouble()).contains("waiting for nodes [1]");
    cluster.host(A).start();
    cluster.awaitHealthy(2_000);
  }

  @Seeds
  void anOldDiskStaysSuspectThroughFurtherRestarts(long seed) {
    Cluster cluster = afterBForgets(seed, false, false);
    cluster.world.runFor(500);
    cluster.restart(B, _ -> {});
    assertNobodyLeads(cluster);
  }

  @Seeds
  void theFloorHoldsWhenTheOnlyCopyLeavesAgainAfterThePoll(long seed) {
    Cluster cluster = afterBForgets(seed, false, true);
    cluster.host(A).start();
    cluster.await("B settles", () -> cluster.replica(B).trouble().contains("votes only"), 1_000);
    cluster.host(A).crash();
    cluster.world.runFor(50);
    cluster.restart(B, _ -> {});
    assertNobodyLeads(cluster);
    cluster.host(A).start();
    cluster.awaitHealthy(2_000);
  }

  /** B's old disk names A, B and C. C has slept since, and A has left and is coming back. */
  @Seeds
  void aNodeThatJoinsAgainDoesNotVouchForAnOldDisk(long seed) {
    int d = 4;
    Cluster cluster = new Cluster(seed, 4, WAL_BYTES);
    cluster.found(1, List.of(A, B, C));
    cluster.commit(1, 5, 100);
    cluster.host(C).crash();
    Drive.Snapshot old = cluster.host(B).drive().snapshot();
    cluster.aim(1, List.of(B, C, d), 0);
    cluster.await("A has left", () -> cluster.replica(d).voters().equals(List.of(B, C, d)), 5_000);
    cluster.tidy(1);
    cluster.commit(1, 5, 100);

    cluster.host(d).crash();
    cluster.restart(B, drive -> drive.rollBackTo(old));
    cluster.host(C).start();
    cluster.aim(1, List.of(A, B, d), 0);
    assertNobodyLeads(cluster);

    cluster.host(d).start();
    cluster.awaitHealthy(5_000);
  }

  /** The two get the same answers as after a power cut that lost nothing. */
  @Test
  @ExpectedToFail(value = "two-old-disks", withExceptions = AssertionError.class)
  void twoOldDisksDoNotServe() {
    Cluster cluster = Cluster.ofOneGroup(1, 3, WAL_BYTES);
    cluster.commit(1, 5, 100);
    cluster.host(C).crash();
    Drive.Snapshot oldOfA = cluster.host(A).drive().snapshot();
    Drive.Snapshot oldOfB = cluster.host(B).drive().snapshot();
    cluster.commit(1, 5, 100);
    cluster.reboot(A, drive -> drive.rollBackTo(oldOfA));
    cluster.reboot(B, drive -> drive.rollBackTo(oldOfB));
    cluster.host(C).start();
    assertNobodyLeads(cluster);
  }

  /** B and C know no more than in {@link #afterBForgets}, where going on would lose entries. */
  @Test
  @ExpectedToFail(value = "killed-node-waits-for-peer", withExceptions = AssertionError.class)
  void twoIntactReplicasServeThoughOneWasKilledWhileTheThirdIsDown() {
    Cluster cluster = Cluster.ofOneGroup(1, 3, WAL_BYTES);
    cluster.commit(1, 5, 100);
    cluster.host(C).crash();
    cluster.host(A).crash();
    cluster.restart(B, _ -> {});
    cluster.host(C).start();
    assertThat(cluster.world.runUntil(() -> cluster.leader(1) != 0, 10_000)).isTrue();
  }

  @Seeds
  void anOperatorCanAcceptTheRisk(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.commit(1, 5, 100);
    cluster.world.runFor(100);
    cluster.host(A).crash();
    cluster.reboot(B, _ -> {});
    assertNobodyLeads(cluster);
    cluster.consensus(B).acceptRisk(1);
    cluster.commit(1, 5, 100);
  }

  @Seeds
  void aGracefulRestartWithOnePeerDownIsNoOutage(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.startLoad(2, 5_000);
    cluster.host(C).powerLoss();
    for (int node : List.of(B, A, B, A)) {
      cluster.world.runFor(200);
      cluster.stopGracefully(node);
      cluster.world.runFor(seed % 2 * 2_000);
      cluster.reboot(node, _ -> {});
      assertThat(cluster.longestStallMillis(1, 1_500)).isLessThan(750);
    }
  }

  @Seeds
  void aFarewellReadmitsEvenAnEmptyDiskAndLosesNothing(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.host(C).crash();
    cluster.commit(1, 5, 100);
    cluster.stopGracefully(B);
    cluster.reboot(B, Drive::wipe);
    cluster.commit(1, 5, 100);
  }

  /** B returns, saves entries with C behind A's back, and is put back as it was when it stopped. */
  @Seeds
  void aFarewellIsGoodForOneLife(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.commit(1, 5, 100);
    List<Held> late = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((from, to, message) -> {
          Held copy = new Held(from, to, (ConsensusMessage) message);
          return copy.message.messages().stream().noneMatch(RaftMessage.Farewell.class::isInstance)
              || late.add(copy);
        });
    cluster.stopGracefully(B);
    Drive.Snapshot stopped = cluster.host(B).drive().snapshot();
    cluster.host(B).start();
    cluster.awaitHealthy(2_000);

    cluster.world.network().partition(List.of(A), List.of(B, C));
    cluster.host(A).pause();
    cluster.commit(1, 5, 100);
    cluster.host(C).crash();
    cluster.host(B).crash();
    cluster.world.network().heal();
    cluster.host(A).resume();
    deliver(cluster, late);
    cluster.restart(B, drive -> drive.rollBackTo(stopped));
    cluster.world.runFor(1_500);
    assertNobodyLeads(cluster);
    cluster.host(C).start();
    cluster.awaitHealthy(2_000);
  }

  /** C readmits B's second life and saves entries with it, and no poll of that life reaches A. */
  @Seeds
  void aFarewellEndsWithItsKeepersTerm(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.commit(1, 5, 100);
    cluster.stopGracefully(B);
    Drive.Snapshot stopped = cluster.host(B).drive().snapshot();
    cluster.aim(1, cluster.nodes(), C);
    cluster.await("C leads", () -> cluster.leader(1) == C, 3_000);
    cluster.world.network().cut(A, B);
    cluster.host(B).start();
    cluster.await("B is readmitted", () -> cluster.replica(B).trouble().isEmpty(), 2_000);
    cluster.world.network().cut(A, C);
    cluster.commit(1, 5, 100);
    cluster.host(C).crash();
    cluster.restart(B, drive -> drive.rollBackTo(stopped));
    cluster.world.network().heal();
    assertNobodyLeads(cluster);
    cluster.host(C).start();
    cluster.awaitHealthy(2_000);
  }

  @Seeds
  void aRestartedReplicaNeverSeemsCaughtUpBeforeItIs(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.commit(1, 500, 4_000);
    cluster.host(C).crash();
    cluster.commit(1, 500, 4_000);
    cluster.host(C).start();

    assertSeemsBehindUntilLevel(cluster);
  }

  @Seeds
  void aReplicaThatWasCutOffNeverSeemsCaughtUpBeforeItIs(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.commit(1, 5, 100);
    cluster.world.network().cut(A, C);
    cluster.world.network().cut(B, C);
    cluster.commit(1, 500, 4_000);
    cluster.await("C misses its leader", () -> cluster.replica(C).leader() == 0, 5_000);
    cluster.world.network().heal();

    assertSeemsBehindUntilLevel(cluster);
  }

  private static void assertSeemsBehindUntilLevel(Cluster cluster) {
    long missed = cluster.replica(A).applied().index();
    cluster.await(
        "C reports no trouble",
        () -> cluster.host(C).isUp() && cluster.replica(C).trouble().isEmpty(),
        5_000);
    // The last window of the 500 entries that it missed may still be on its way to the disk.
    assertThat(cluster.replica(C).applied().index()).isGreaterThan(missed - 100);
  }

  @Seeds
  void aKilledReplicaWaitsForThePeerThatIsDown(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.host(C).crash();
    cluster.restart(B, _ -> {});
    cluster.world.runFor(1_500);
    assertNobodyLeads(cluster);
    assertThat(cluster.replica(B).trouble()).contains("waiting for nodes [3]");
  }

  @Seeds
  void aWholeClusterReturnsFromAPowerCutEvenWithOneDiskEmpty(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.startLoad(1, 5_000);
    cluster.world.runFor(1_000);
    cluster.nodes().forEach(node -> cluster.host(node).powerLoss());
    cluster.host(1 + (int) (seed % 3)).drive().wipe();
    cluster.nodes().forEach(node -> cluster.host(node).start());
    cluster.awaitHealthy(2_000);
  }

  @Seeds
  void aLeaderOfFiveReadmitsAWipedReplicaWhileAnotherIsDown(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 5, WAL_BYTES);
    cluster.commit(1, 300, 1_000);
    cluster.host(5).crash();
    cluster.reboot(B, Drive::wipe);
    cluster.await("B catches up", () -> cluster.replica(B).trouble().isEmpty(), 1_000);
    cluster.host(A).crash();
    cluster.commit(1, 5, 100);
  }

  @Seeds
  void aReturningReplicaDoesNotHelpADeposedLeaderCommit(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.commit(1, 5, 100);
    cluster.world.runFor(20);
    Drive.Snapshot old = cluster.host(B).drive().snapshot();
    cluster.world.network().partition(List.of(A), List.of(B, C));
    cluster.host(A).pause();
    cluster.commit(1, 5, 100);
    cluster.host(C).crash();
    cluster.restart(B, drive -> drive.rollBackTo(old));
    cluster.world.network().heal();
    cluster.host(A).resume();
    long last = cluster.history(1).last();
    cluster.startLoad(5, 100);
    cluster.world.runFor(3_000);
    assertThat(cluster.history(1).last()).isEqualTo(last);
    cluster.host(C).start();
    cluster.awaitHealthy(2_000);
  }

  @Seeds
  void anAcknowledgementInFlightIsVoidOnceItsSenderHasPolled(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.host(C).crash();
    List<Held> acks = hold(cluster, (_, raftMessage) -> raftMessage instanceof RaftMessage.Ack);
    cluster.offer(1, 100);
    cluster.world.runFor(20);
    cluster.restart(B, Drive::wipe);
    cluster.await("B has polled A", () -> cluster.replica(B).trouble().contains("[3]"), 200);
    deliver(cluster, acks);
    cluster.world.runFor(1_000);
    assertThat(cluster.history(1).size()).isZero();
  }

  @Seeds
  void aVoteInFlightIsVoidOnceItsSenderHasPolled(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    long term = cluster.replica(A).term();
    List<Held> votes = hold(cluster, (_, s) -> s instanceof RaftMessage.Vote && s.term() > term);
    cluster.host(A).crash();
    cluster.await("a vote is cast", () -> !votes.isEmpty(), 1_000);
    int voter = votes.getFirst().from;
    cluster.restart(voter, Drive::wipe);
    cluster.await("it has polled", () -> cluster.replica(voter).trouble().contains("[1]"), 200);
    deliver(cluster, votes);
    cluster.world.runFor(5);
    assertThat(cluster.consensus(votes.getFirst().to).leadsAny()).isFalse();
  }

  @Seeds
  void aDiskFromBeforeAMoveFindsTheNewVoters(long seed) {
    Cluster cluster = new Cluster(seed, 5, WAL_BYTES);
    cluster.found(1, List.of(A, B, C));
    Drive.Snapshot old = cluster.host(B).drive().snapshot();
    cluster.aim(1, List.of(B, 4, 5), 0);
    cluster.awaitHealthy(3_000);
    cluster.commit(1, 5, 100);
    cluster.host(4).crash();
    cluster.host(5).crash();
    cluster.restart(B, drive -> drive.rollBackTo(old));
    assertNobodyLeads(cluster);
    assertThat(cluster.replica(B).trouble()).contains("waiting for nodes [4, 5]");
    cluster.host(4).start();
    cluster.host(5).start();
    cluster.awaitHealthy(3_000);
  }

  @Seeds
  void aFounderRolledBackToItsTimeAloneListensBeforeItLeads(long seed) {
    Cluster cluster = new Cluster(seed, 3, WAL_BYTES);
    cluster.found(1, List.of(A));
    cluster.commit(1, 5, 100);
    Drive.Snapshot old = cluster.host(A).drive().snapshot();
    cluster.aim(1, List.of(A, B, C), 0);
    cluster.awaitHealthy(1_000);
    cluster.commit(1, 5, 100);
    cluster.reboot(A, drive -> drive.rollBackTo(old));
    cluster.commit(1, 5, 100);
    cluster.awaitHealthy(2_000);
  }

  @Seeds
  void aFounderRolledBackToItsTimeAloneDoesNotLeadWhileItsPeersAreSilent(long seed) {
    Cluster cluster = new Cluster(seed, 3, WAL_BYTES);
    cluster.found(1, List.of(A));
    cluster.commit(1, 5, 100);
    Drive.Snapshot old = cluster.host(A).drive().snapshot();
    cluster.aim(1, List.of(A, B, C), 0);
    cluster.awaitHealthy(1_000);
    cluster.commit(1, 5, 100);
    cluster.host(B).crash();
    cluster.host(C).crash();

    cluster.reboot(A, drive -> drive.rollBackTo(old));

    assertThat(cluster.world.runUntil(() -> cluster.leader(1) != 0, 5_000)).isFalse();
    cluster.host(B).start();
    cluster.host(C).start();
    cluster.commit(1, 5, 100);
    cluster.awaitHealthy(2_000);
  }

  @Seeds
  void aSoleVoterReturnsFromAPowerCut(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 1, WAL_BYTES);
    cluster.startLoad(1, 5_000);
    cluster.world.runFor(500);
    cluster.reboot(A, _ -> {});
    cluster.awaitHealthy(1_500);
  }
}
