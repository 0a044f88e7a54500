package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.world.Drive;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Node 1 leads and needs node 2, so node 3 is the spare. No payload is ever finished with. */
class OwedPayloadsTest {
  private static final int SLOW_MICROS = 15_000;

  private static Cluster underLoad(long seed, int nodes, int diskMicros) {
    Cluster cluster = new Cluster(seed, nodes, 16 << 20);
    cluster.world.network().useCodec(Cluster.CODEC);
    cluster.found(1, List.of(1, 2, 3));
    cluster.cutsEntries = true;
    cluster.nodes().forEach(node -> cluster.host(node).drive().setLatencyMicros(diskMicros));
    cluster.startLoad(1, 20_000);
    cluster.world.runFor(1_500);
    return cluster;
  }

  private static Cluster inDebt(long seed, int nodes) {
    Cluster cluster = underLoad(seed, nodes, SLOW_MICROS);
    assertThat(cluster.machine(3, 1).lacksPayloads()).isTrue();
    return cluster;
  }

  private static long fewestCopies(Cluster cluster, long through) {
    return cluster.history(1).indexes().stream()
        .filter(index -> index <= through)
        .mapToLong(index -> cluster.holders(1, index))
        .min()
        .orElseThrow();
  }

  @Seeds
  void disksThatKeepUpGetEveryPayload(long seed) {
    Cluster cluster = underLoad(seed, 3, 300);
    assertThat(cluster.world.counts()).doesNotContainKey("payload put off");
  }

  @Seeds
  void oneLongWriteIsNoReason(long seed) {
    Cluster cluster = underLoad(seed, 3, 300);
    cluster.host(3).drive().setLatencyMicros(200_000);
    cluster.world.runFor(20);
    cluster.host(3).drive().setLatencyMicros(300);
    cluster.world.runFor(1_000);
    assertThat(cluster.world.counts()).doesNotContainKey("payload put off");
  }

  @Seeds
  void onlyTheSparePutsPayloadsOff(long seed) {
    Cluster cluster = inDebt(seed, 3);
    long last = cluster.history(1).last();
    cluster.world.runFor(300);
    assertThat(cluster.machine(1, 1).lacksPayloads()).isFalse();
    assertThat(cluster.machine(2, 1).lacksPayloads()).isFalse();
    assertThat(cluster.replica(3).mayOwePayloads()).isTrue();
    assertThat(fewestCopies(cluster, last)).isEqualTo(2);
  }

  @Seeds
  void payloadsAreStillPutOffOnceEveryWriteIsVerySlow(long seed) {
    Cluster cluster = inDebt(seed, 3);
    cluster.machine(3, 1).paying = false;
    cluster.nodes().forEach(node -> cluster.host(node).drive().setLatencyMicros(120_000));
    cluster.world.runFor(4_000);
    long last = cluster.history(1).last();
    int putOff = cluster.machine(3, 1).owedCount();
    cluster.world.runFor(2_000);
    long saved = cluster.history(1).last() - last;
    assertThat((long) cluster.machine(3, 1).owedCount() - putOff).isGreaterThan(saved / 2);
  }

  @Seeds
  void theSparePaysOnceAHolderIsDown(long seed) {
    for (int holder : List.of(1, 2)) {
      Cluster cluster = inDebt(seed, 3);
      cluster.host(holder).powerLoss();
      assertThat(cluster.longestStallMillis(1, 1_500)).isLessThan(holder == 1 ? 900 : 150);
      long last = cluster.history(1).last();
      cluster.world.runFor(300);
      assertThat(fewestCopies(cluster, last)).isEqualTo(2);
    }
  }

  /** A restart forgets the commits that no later write has recorded. */
  @Seeds
  void aHolderThatWasLeftBehindKeepsItsCopies(long seed) {
    checkCopiesOfHolderThatMisses(seed, 1);
  }

  @Seeds
  void soDoesOneThatMissedManyTerms(long seed) {
    checkCopiesOfHolderThatMisses(seed, 21);
  }

  private static void checkCopiesOfHolderThatMisses(long seed, int terms) {
    Cluster cluster = inDebt(seed, 3);
    cluster.machine(3, 1).paying = false;
    cluster.stopLoad();
    cluster.world.runFor(500);
    long last = cluster.history(1).last();
    cluster.host(2).powerLoss();
    cluster.nodes().forEach(node -> cluster.host(node).drive().setLatencyMicros(300));
    cluster.commit(1, 120, 200_000);
    for (int term = 0; term < terms; term++) {
      int next = term % 2 == 0 ? 3 : 1;
      cluster.consensus(cluster.leader(1)).handOver();
      cluster.await("the other leads", () -> cluster.leader(1) == next, 5_000);
      if (term < terms - 1) {
        // A node that has handed over shuns the lead for ten seconds.
        cluster.world.runFor(11_000);
      }
    }
    cluster.commit(1, 120, 200_000);
    cluster.host(2).start();
    cluster.await("node 2 catches up", () -> cluster.machine(2, 1).catchUps > 0, 10_000);
    assertThat(fewestCopies(cluster, last)).isEqualTo(2);
  }

  @Seeds
  void aDebtIsUrgentWhileAHolderHasAnOldDisk(long seed) {
    Cluster cluster = underLoad(seed, 3, 300);
    var old = cluster.host(2).drive().snapshot();
    cluster.nodes().forEach(node -> cluster.host(node).drive().setLatencyMicros(SLOW_MICROS));
    cluster.world.runFor(1_500);
    cluster.machine(3, 1).paying = false;
    cluster.restart(2, drive -> drive.rollBackTo(old));
    cluster.machine(2, 1).room = Room.OVERRUN;
    cluster.machine(2, 1).catchingUp = false;
    cluster.world.runFor(2_000);
    assertThat(cluster.machine(3, 1).lacksPayloads()).isTrue();
    assertThat(cluster.replica(3).mayOwePayloads()).isFalse();
    assertThat(cluster.replica(1).majorityHoldsPayloads()).isFalse();
  }

  @Seeds
  void aReturningHolderThatIsPassedCutEntriesIsInTroubleUntilItHasPaid(long seed) {
    Cluster cluster = underLoad(seed, 3, 300);
    cluster.startLoad(5, 20_000);
    var old = cluster.host(2).drive().snapshot();
    cluster.nodes().forEach(node -> cluster.host(node).drive().setLatencyMicros(SLOW_MICROS));
    cluster.machine(3, 1).paying = false;
    cluster.await("node 3 owes", () -> cluster.machine(3, 1).owedCount() > 10, 5_000);
    cluster.stopLoad();
    cluster.host(2).crash();
    cluster.consensus(1).handOver();
    cluster.await("node 3 leads", () -> cluster.leader(1) == 3, 5_000);

    cluster.restart(2, drive -> drive.rollBackTo(old));
    cluster.machine(2, 1).paying = false;
    cluster.world.runFor(3_000);
    assertThat(cluster.machine(2, 1).lastIndex).isEqualTo(cluster.history(1).last());
    assertThat(cluster.replica(2).trouble()).contains("fetching payloads");
    cluster.machine(2, 1).paying = true;
    cluster.await("it is well", () -> cluster.replica(2).trouble().isEmpty(), 1_000);
  }

  @Seeds
  void aHolderIsNotVotedOutWhileItIsNeededForAMajorityOfCopies(long seed) {
    Cluster cluster = inDebt(seed, 4);
    cluster.machine(3, 1).paying = false;
    cluster.aim(1, List.of(1, 3), 0);
    cluster.world.runFor(2_000);
    assertThat(cluster.replica(1).voters()).containsExactly(1, 2, 3);

    cluster.aim(1, List.of(1, 3, 4), 0);
    cluster.await("it moves", () -> cluster.replica(1).voters().equals(List.of(1, 3, 4)), 10_000);
    cluster.tidy(1);
    long last = cluster.history(1).last();
    cluster.world.runFor(300);
    assertThat(fewestCopies(cluster, last)).isEqualTo(2);
  }

  @Seeds
  void theDebtStaysWithOneReplicaWhenTheLeadMoves(long seed) {
    Cluster cluster = inDebt(seed, 3);
    cluster.machine(3, 1).paying = false;
    cluster.aim(1, List.of(1, 2, 3), 2);
    cluster.await("node 2 leads", () -> cluster.leader(1) == 2, 5_000);
    int putOff = cluster.machine(3, 1).owedCount();
    cluster.world.runFor(1_000);
    assertThat(cluster.machine(1, 1).lacksPayloads()).isFalse();
    assertThat(cluster.machine(3, 1).owedCount()).isGreaterThan(putOff);
  }

  @Seeds
  void theDeputyIsNotTheSpare(long seed) {
    Cluster cluster = underLoad(seed, 3, 300);
    cluster.host(1).execute(_ -> cluster.replica(1).deputize(3));
    cluster.nodes().forEach(node -> cluster.host(node).drive().setLatencyMicros(SLOW_MICROS));
    cluster.world.runFor(1_500);
    assertThat(cluster.machine(2, 1).lacksPayloads()).isTrue();
    assertThat(cluster.machine(3, 1).lacksPayloads()).isFalse();
  }

  /** Node 1 leads afterwards, and every log still has all of those terms. */
  private static void passManyTerms(Cluster cluster) {
    cluster.stopLoad();
    for (int term = 0; term < 70; term++) {
      int next = term % 2 == 0 ? 2 : 1;
      cluster.aim(1, List.of(1, 2, 3), next);
      cluster.await("the other leads", () -> cluster.leader(1) == next, 15_000);
      cluster.world.runFor(100);
    }
  }

  /** Returns the last entry, which node 3 owes, and which node 2 does not know to be committed. */
  private static long runUpADebtAndLoseNodeTwo(Cluster cluster) {
    cluster.machine(3, 1).paying = false;
    cluster.nodes().forEach(node -> cluster.host(node).drive().setLatencyMicros(SLOW_MICROS));
    cluster.startLoad(1, 20_000);
    cluster.await("node 3 owes", () -> cluster.machine(3, 1).owedCount() > 10, 5_000);
    cluster.stopLoad();
    cluster.world.runFor(500);
    cluster.host(2).powerLoss();
    cluster.nodes().forEach(node -> cluster.host(node).drive().setLatencyMicros(300));
    cluster.aim(1, List.of(1, 2, 3), 0);
    return cluster.history(1).last();
  }

  private static void handOverTo(Cluster cluster, int next) {
    cluster.world.runFor(11_000);
    cluster.consensus(cluster.leader(1)).handOver();
    cluster.await("node " + next + " leads", () -> cluster.leader(1) == next, 5_000);
  }

  /** A node that restarts must hear from both peers, so node 2 is up just long enough for that. */
  private static void restartBesideNodeTwo(Cluster cluster, int node, Consumer<Drive> meanwhile) {
    AtomicBoolean isBrief = new AtomicBoolean(true);
    cluster
        .world
        .network()
        .tap((_, to, sent) ->
            !isBrief.get()
                || to != 2
                || ((ConsensusMessage) sent)
                    .messages().stream().allMatch(RaftMessage.RecoveryRequest.class::isInstance));
    cluster.host(2).start();
    cluster.restart(node, meanwhile);
    cluster.machine(node, 1).paying = false;
    cluster.world.runFor(5_000);
    cluster.host(2).powerLoss();
    cluster.world.runFor(1_000);
    isBrief.set(false);
  }

  private static void bringNodeTwoBackBehindTheLog(Cluster cluster) {
    cluster.commit(1, 120, 200_000);
    cluster.host(2).start();
    cluster.await("node 2 catches up", () -> cluster.machine(2, 1).catchUps > 0, 10_000);
  }

  @Seeds
  void aHolderKeepsItsCopiesThoughTheDebtorRestartedWithManyTermsInItsLog(long seed) {
    Cluster cluster = underLoad(seed, 3, 300);
    passManyTerms(cluster);
    long last = runUpADebtAndLoseNodeTwo(cluster);
    List.of(3, 1, 3, 1).forEach(next -> handOverTo(cluster, next));
    restartBesideNodeTwo(cluster, 3, _ -> {});
    if (cluster.leader(1) != 3) {
      handOverTo(cluster, 3);
    }

    bringNodeTwoBackBehindTheLog(cluster);

    assertThat(fewestCopies(cluster, last)).isEqualTo(2);
  }

  @Seeds
  void soItDoesIfTheLeaderWasFedThoseTermsByTheDebtor(long seed) {
    Cluster cluster = underLoad(seed, 3, 300);
    var old = cluster.host(1).drive().snapshot();
    passManyTerms(cluster);
    long last = runUpADebtAndLoseNodeTwo(cluster);
    List.of(3, 1, 3).forEach(next -> handOverTo(cluster, next));
    restartBesideNodeTwo(cluster, 1, drive -> drive.rollBackTo(old));
    handOverTo(cluster, 1);

    bringNodeTwoBackBehindTheLog(cluster);

    assertThat(fewestCopies(cluster, last)).isEqualTo(1);
  }
}
