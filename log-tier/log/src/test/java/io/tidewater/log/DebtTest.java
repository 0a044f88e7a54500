package io.tidewater.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk has been slow, and a backlog has followed. Node 1 leads, and node 3 is the spare. */
class DebtTest {
  private static final int JOBS = 3_000;
  private static final int SPELL_JOBS = 15;
  private static final String PREFIX = "backlog-";

  private final LogCluster cluster = new LogCluster(1, 16 << 20);

  @BeforeEach
  void runUpADebt() {
    haveASlowSpell("first-");
    cluster.enqueueBacklog(PREFIX, JOBS);
    assertThat(on(3).copiesOwed()).isGreaterThan(JOBS * 9 / 10);
  }

  private void haveASlowSpell(String prefix) {
    cluster.hosts.forEach(host -> host.drive().setLatencyMicros(25_000));
    IntStream.range(0, SPELL_JOBS).forEach(i -> cluster.enqueue(prefix + i));
    cluster.hosts.forEach(host -> host.drive().setLatencyMicros(300));
  }

  private NodeStats.Replica on(int node) {
    return cluster.host(node).program().log.replicas().getFirst();
  }

  private void awaitPaid(int node) {
    cluster.world.await("the debt is paid", () -> on(node).copiesOwed() == 0, 60_000);
  }

  private void assertPayloads(int every) {
    for (int i = 0; i < JOBS; i += every) {
      assertThat(cluster.lookUp(PREFIX + i).getFirst().job().payload())
          .isEqualTo(LogCluster.payloadOf(PREFIX + i));
    }
  }

  private void wipe(int node) {
    cluster.host(node).crash();
    cluster.host(node).drive().wipe();
    cluster.host(node).start();
  }

  /** Only the spare has the last entry, so nobody else can be elected. */
  private void makeTheDebtorLead() {
    cluster.world.network().partition(List.of(2), List.of(1, 3));
    cluster.enqueue("last");
    cluster.host(1).powerLoss();
    cluster.world.network().heal();
    cluster.world.await("node 3 leads", () -> on(3).leading(), 2_000);
  }

  @Test
  void theSpareStaysSmallForAsLongAsTheBacklogGrows() {
    for (int round = 0; round < 40; round++) {
      if (round % 10 == 0) {
        haveASlowSpell("spell-" + round + "-");
      }
      cluster.enqueueBacklog("later-" + round + "-", 100);
      cluster.world.runFor(1_500);
    }
    assertThat(on(3).copiesOwedMillis()).isGreaterThan(60_000);
    assertThat(cluster.spilledBytesOn(3)).isLessThan(cluster.spilledBytesOn(2) / 4);
    assertThat(List.of(on(1), on(2))).allMatch(replica -> replica.copiesOwed() == 0);
    assertThat(List.of(on(1), on(2), on(3))).allMatch(replica -> replica.trouble().isEmpty());
  }

  @Test
  void aDebtOutlivesARestartAndIsPaidUnprompted() {
    long owed = on(3).copiesOwed();
    cluster.host(3).powerLoss();
    cluster.host(3).start();
    cluster.world.await("the debt is known again", () -> on(3).copiesOwed() >= owed, 3_000);
    awaitPaid(3);

    cluster.host(3).powerLoss();
    cluster.host(3).start();
    cluster.lead(3);
    assertThat(on(3).copiesOwed()).isZero();
    wipe(1);
    cluster.world.await("node 1 is whole", () -> on(1).trouble().isEmpty(), 30_000);
    wipe(2);
    assertPayloads(7);
  }

  @Test
  void aDebtLapsesWithItsJob() {
    cluster.world.runFor(200);
    long owed = on(3).copiesOwed();
    cluster.cancel(PREFIX + (JOBS / 2));
    cluster.world.runFor(300);
    assertThat(on(3).copiesOwed()).isEqualTo(owed - 1);
  }

  @Test
  void aDebtThatADrainIsTakingAwayIsNotPaid() {
    cluster.world.runFor(200);
    long owed = on(3).copiesOwed();
    for (int i = 1; i <= JOBS / 4; i++) {
      cluster.cancel(PREFIX + (JOBS - i));
      cluster.world.runFor(10);
    }
    cluster.world.runFor(300);
    assertThat(on(3).copiesOwed()).isEqualTo(owed - JOBS / 4);
    awaitPaid(3);
  }

  @Test
  void itSaysSoAndPaysWhileAHolderIsDownThoughTheBacklogGrows() {
    cluster.host(2).powerLoss();
    cluster.enqueueBacklog("later-", 300);
    assertThat(on(3).trouble()).contains("no majority is known to have them");
    for (int round = 0; round < 20 && on(3).copiesOwed() > 0; round++) {
      cluster.enqueueBacklog("later-" + round + "-", 100);
    }
    assertThat(on(3).copiesOwed()).isZero();
    assertThat(on(3).trouble()).isEmpty();
  }

  @ParameterizedTest(name = "first that of node {0}")
  @ValueSource(ints = {1, 2, 3})
  void oneDiskAfterAnotherCanBeLost(int first) {
    for (int turn = 0; turn < 3; turn++) {
      int node = 1 + (first - 1 + turn) % 3;
      wipe(node);
      cluster.world.await(
          "the node is well", () -> on(node).leader() != 0 && on(node).trouble().isEmpty(), 60_000);
    }
    assertPayloads(7);
  }

  @Test
  void aDebtorThatLeadsServesAtOnceWhatItLacks() {
    makeTheDebtorLead();
    assertThat(cluster.enqueue("next")).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(cluster.enqueue(PREFIX + 500)).isEqualTo(EnqueueResult.Status.DUPLICATE);
    assertPayloads(500);
    assertThat(on(3).copiesOwed()).isGreaterThan(JOBS / 2);
    assertThat(on(3).trouble()).doesNotContain("damaged");
    awaitPaid(3);
  }

  @Test
  void aDebtorThatLeadsKnowsTheLongIdsOfWhatItOwes() {
    String prefix = "an-id-that-is-longer-than-any-that-the-index-has-room-for-";
    var user = new ShardUser(cluster);
    haveASlowSpell("second-");
    cluster.enqueueBacklog("before-", 200);
    IntStream.range(0, 40).forEach(i -> user.enqueue(prefix + i, "old".repeat(300)));
    cluster.enqueueBacklog("later-", 1_000);
    List<Long> used = Stream.of(38, 39).map(i -> user.show(prefix + i).key().sequence()).toList();
    user.run(prefix + 38, Outcome.Action.FAIL_PERMANENTLY);
    makeTheDebtorLead();
    cluster.enqueue("next");
    var store = requireNonNull(cluster.host(3).program().leader).store();
    assertThat(used).allMatch(store.debt()::contains);

    assertThat(user.edit(prefix + 38, "new", 0)).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(user.enqueue(prefix + 39, "again")).isEqualTo(EnqueueResult.Status.DUPLICATE);
    assertThat(store.hasDamage()).isFalse();
    cluster.complete(prefix + 38);
    user.sweep(Operation.REDRIVE, ShardUser.ALL);

    assertThat(user.show(prefix + 38).state())
        .as("the replaced payload")
        .isEqualTo(JobView.State.DEAD);
  }

  @Test
  void aDebtorThatLeadsGivesWholeJobsToACatchUp() {
    makeTheDebtorLead();
    cluster.host(1).drive().wipe();
    cluster.host(1).start();
    cluster.world.await(
        "node 1 is well", () -> on(1).leader() != 0 && on(1).trouble().isEmpty(), 60_000);
    assertThat(on(1).copiesOwed()).isZero();
    wipe(2);
    assertPayloads(7);
  }

  @Test
  void afterTheLossOfBothHoldersTheSurvivorSaysWhatItLacksAndListsThoseJobs() {
    cluster.world.runFor(200);
    long owed = on(3).copiesOwed();
    wipe(1);
    wipe(2);
    cluster.world.runFor(2_000);
    assertThat(on(3).trouble()).contains("the payloads of " + owed + " jobs");

    Disasters.acceptRisk(cluster);
    cluster.world.await("node 3 leads", () -> on(3).leading(), 120_000);
    assertThat(cluster.enqueue("next")).isEqualTo(EnqueueResult.Status.SAVED);
    cluster.world.await(
        "the loss is known", () -> on(3).trouble().contains("have no other copy"), 30_000);
    assertThat(cluster.unfinishedOn(3)).isEqualTo(SPELL_JOBS + JOBS + 1);
  }
}
