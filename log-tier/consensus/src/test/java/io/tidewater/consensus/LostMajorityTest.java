package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.raft.Replica;
import io.tidewater.world.Drive;
import java.util.List;

class LostMajorityTest {
  private static final int A = 1;
  private static final int B = 2;
  private static final int C = 3;
  private static final long WAL_BYTES = 1 << 20;

  @SuppressWarnings("NullAway.Init")
  private Drive.Snapshot lostDiskOfA;

  private long entriesOfC;

  /** Entries are saved on A and B while C is away, and both return empty. */
  private Cluster afterTwoLosses(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.commit(1, 5, 100);
    cluster.awaitHealthy(1_000);
    entriesOfC = cluster.history(1).last();
    cluster.host(C).crash();
    cluster.commit(1, 5, 100);
    lostDiskOfA = cluster.host(A).drive().snapshot();
    cluster.reboot(A, Drive::wipe);
    cluster.reboot(B, Drive::wipe);
    cluster.host(C).start();
    assertNobodyLeads(cluster);
    return cluster;
  }

  private static void assertNobodyLeads(Cluster cluster) {
    assertThat(cluster.world.runUntil(() -> cluster.leader(1) != 0, 5_000)).isFalse();
  }

  private static void acceptRisk(Cluster cluster, List<Integer> nodes, long keptThrough) {
    cluster.history(1).acceptLossAfter(keptThrough);
    nodes.forEach(node -> cluster.host(node).execute(program -> program.consensus.acceptRisk(1)));
  }

  @Seeds
  void everyReplicaNamesWhatMayBeGoneThroughFurtherRestarts(long seed) {
    Cluster cluster = afterTwoLosses(seed);
    cluster.nodes().forEach(node -> cluster.reboot(node, _ -> {}));
    assertNobodyLeads(cluster);
    for (int node : cluster.nodes()) {
      assertThat(cluster.replica(node).trouble())
          .contains("nodes [1, 2]", "node 3's", "entry " + entriesOfC + " ", "accept-risk 1");
    }
  }

  @Seeds
  void aDiskThatIsPutBackEndsTheWaitAndLosesNothing(long seed) {
    Cluster cluster = afterTwoLosses(seed);
    cluster.reboot(A, drive -> drive.rollBackTo(lostDiskOfA));
    cluster.awaitHealthy(2_000);
    assertThat(cluster.replica(B).acceptedLossSince(0)).isFalse();
  }

  @Seeds
  void anAcceptedRiskKeepsAllThatTheLastCopyHas(long seed) {
    Cluster cluster = afterTwoLosses(seed);
    long term = cluster.replica(C).term();
    acceptRisk(cluster, seed % 2 == 0 ? cluster.nodes() : List.of(B), entriesOfC);
    cluster.commit(1, 5, 100);
    cluster.awaitHealthy(2_000);
    assertThat(cluster.nodes()).allMatch(node -> cluster.replica(node).acceptedLossSince(term));
  }

  @Seeds
  void anAcceptedRiskDoesNotCoverTheNextLoss(long seed) {
    Cluster cluster = afterTwoLosses(seed);
    acceptRisk(cluster, cluster.nodes(), entriesOfC);
    cluster.commit(1, 5, 100);

    cluster.reboot(A, Drive::wipe);
    cluster.reboot(B, Drive::wipe);

    cluster.world.runFor(2_000);
    assertNobodyLeads(cluster);
    assertThat(cluster.replica(A).trouble()).contains("accept-risk 1");
  }

  @Seeds
  void norDoesOneAtANodeThatWasCutOffBeforeItHeardOfTheLeader(long seed) {
    Cluster cluster = afterTwoLosses(seed);
    acceptRisk(cluster, cluster.nodes(), entriesOfC);
    cluster.world.network().partition(List.of(B), List.of(A, C));
    cluster.commit(1, 5, 100);
    cluster.world.runFor(61_000);

    cluster.reboot(A, Drive::wipe);
    cluster.reboot(C, Drive::wipe);
    cluster.world.network().heal();

    assertNobodyLeads(cluster);
    assertThat(cluster.replica(A).trouble()).contains("accept-risk 1");
  }

  @Seeds
  void howeverSoonTheNextLossComes(long seed) {
    Cluster cluster = afterTwoLosses(seed);
    acceptRisk(cluster, cluster.nodes(), entriesOfC);
    cluster.world.network().partition(List.of(B), List.of(A, C));
    cluster.commit(1, 5, 100);

    cluster.reboot(A, Drive::wipe);
    cluster.reboot(C, Drive::wipe);
    cluster.world.network().heal();

    assertNobodyLeads(cluster);
    assertThat(cluster.replica(A).trouble()).contains("accept-risk 1");
  }

  /** However far the others have got, and whether or not their log still reaches back. */
  @Seeds
  void aLostDiskThatTurnsUpLaterKeepsItsEntriesAndDeposesNobody(long seed) {
    Cluster cluster = afterTwoLosses(seed);
    cluster.history(1).ignore(A);
    acceptRisk(cluster, cluster.nodes(), entriesOfC);
    cluster.commit(1, List.of(1, 20, 1_000).get((int) (seed % 3)), 2_000);
    cluster.reboot(A, drive -> drive.rollBackTo(lostDiskOfA));
    long end = ((Replica) cluster.replica(A)).lastIndex();
    cluster.await("A has diverged", () -> cluster.replica(A).hasDiverged(), 3_000);
    cluster.commit(1, 5, 100);
    assertThat(((Replica) cluster.replica(A)).lastIndex()).isEqualTo(end);
    assertThat(cluster.replica(A).trouble()).contains("keep its data directory");
  }

  /** B's floor stands for entries that only A has, and A is lost before B has got them. */
  @Seeds
  void aSecondLossBeforeTheFirstIsMadeGoodCountsToo(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.host(C).crash();
    cluster.commit(1, 5, 100);
    cluster.world.network().tap((_, _, message) -> message instanceof ConsensusMessage.Urgent);
    cluster.reboot(B, Drive::wipe);
    cluster.host(C).start();
    cluster.world.runFor(1_000);
    cluster.reboot(A, Drive::wipe);
    cluster.world.network().tap((_, _, _) -> true);
    assertNobodyLeads(cluster);
    assertThat(cluster.replica(A).trouble()).contains("nodes [1, 2]");
  }

  @Seeds
  void aSecondLossAfterTheFirstIsMadeGoodNeedsNoOperator(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    for (int node : cluster.nodes()) {
      cluster.commit(1, 5, 100);
      cluster.reboot(node, Drive::wipe);
      cluster.awaitHealthy(2_000);
    }
  }

  @Seeds
  void fiveCopiesOutliveTwoLossesAndWaitAfterThree(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 5, WAL_BYTES);
    cluster.commit(1, 5, 100);
    List.of(A, B).forEach(node -> cluster.reboot(node, Drive::wipe));
    cluster.awaitHealthy(3_000);
    List.of(A, B, C).forEach(node -> cluster.reboot(node, Drive::wipe));
    cluster.world.runFor(1_000);
    assertNobodyLeads(cluster);
  }

  @Seeds
  void aGroupWithNoCopyLeftStartsAgainEmptyOnceTheRiskIsAccepted(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, seed % 2 == 0 ? 3 : 1, WAL_BYTES);
    cluster.commit(1, 5, 100);
    cluster.nodes().forEach(node -> cluster.reboot(node, Drive::wipe));
    assertNobodyLeads(cluster);
    assertThat(cluster.replica(A).trouble()).contains("every copy is empty");
    acceptRisk(cluster, cluster.nodes(), 0);
    cluster.commit(1, 5, 100);
    cluster.awaitHealthy(3_000);
    assertThat(cluster.nodes()).allMatch(node -> cluster.replica(node).acceptedLossSince(0));
  }
}
