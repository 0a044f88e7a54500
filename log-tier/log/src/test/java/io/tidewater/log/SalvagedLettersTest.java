package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.JobViews;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 is behind, the other two disks are lost, and the loss is accepted. Then they turn up. */
class SalvagedLettersTest {
  private final LogCluster cluster = Disasters.cluster(1, 1, 2, 3);
  private final ShardUser user = new ShardUser(cluster);

  private void stopSurvivor() {
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
  }

  private List<Drive.Snapshot> loseDisks() {
    List<Host<LogNode>> lost = cluster.hosts.subList(0, 2);
    lost.forEach(Host::crash);
    List<Drive.Snapshot> disks = lost.stream().map(host -> host.drive().snapshot()).toList();
    lost.forEach(host -> host.drive().wipe());
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    Disasters.acceptRisk(cluster);
    cluster.world.runFor(3_000);
    return disks;
  }

  private void putBack(List<Drive.Snapshot> disks) {
    for (Host<LogNode> host : cluster.hosts.subList(0, 2)) {
      host.crash();
      host.drive().rollBackTo(disks.get(host.id() - 1));
      host.start();
      cluster.world.runFor(5_000);
    }
  }

  private void spillAll() {
    cluster.enqueueBacklog("a-job-of-two-kilobytes-", 1_200);
    IntStream.range(0, 1_200).forEach(i -> cluster.cancel("a-job-of-two-kilobytes-" + i));
    cluster.world.runFor(2_000);
  }

  private void checkCount(long count) {
    cluster.world.runFor(2_000);
    assertThat(cluster.hosts)
        .map(host -> host.program().log.replicas().getFirst().salvagedCount())
        .containsOnly(count);
  }

  @Test
  void onlyTheLettersAreCountedListedAndRedrivenAndTheyKeepTheirDueTimes() {
    user.enqueue("survives", "survives");
    stopSurvivor();
    user.enqueue("failed", "failed");
    user.run("failed", Outcome.Action.FAIL_PERMANENTLY);
    cluster.enqueue(ShardUser.job("delayed", "delayed", HOUR));
    user.enqueue("retried", "retried");
    user.report(user.lease("retried"), Outcome.Action.FAIL, 2 * HOUR);
    List<String> ids = List.of("delayed", "retried");
    List<Long> dueTimes = ids.stream().map(id -> user.show(id).atMillis()).toList();

    putBack(loseDisks());

    checkCount(2);
    spillAll();
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    checkCount(2);
    assertThat(user.sweep(Operation.LIST_DEAD, ALL.onlySalvaged()))
        .allMatch(view -> view.lastError().startsWith("salvaged"))
        .map(ShardUser::payloadOf)
        .isEqualTo(ids);
    user.sweep(Operation.REDRIVE, ALL.onlySalvaged());
    checkCount(0);
    assertThat(user.contents())
        .containsExactly("survives WAITING", "failed DEAD", "delayed DELAYED", "retried DELAYED");
    assertThat(ids).map(id -> user.show(id).atMillis()).isEqualTo(dueTimes);
  }

  @Test
  void theyAloneOutlastKeepDead() {
    stopSurvivor();
    user.enqueue("failed", "failed");
    user.run("failed", Outcome.Action.FAIL_PERMANENTLY);
    user.enqueue("lost", "lost");
    putBack(loseDisks());
    assertThat(user.contents()).containsExactly("failed DEAD", "lost DEAD");

    cluster.setPolicies(Map.of(new TypeName("q", "*"), Policy.EMPTY.withKeepDead(1L)));
    cluster.world.runFor(2_000);

    assertThat(user.contents()).containsExactly("lost DEAD");
  }

  @Test
  void aFullShardNeedsNoRoomToLeaveOutTheJobsThatItHas() {
    for (int part = 0; cluster.enqueue("probe" + part) == EnqueueResult.Status.SAVED; part++) {
      cluster.enqueueBacklog("a-job-of-two-kilobytes-" + part + "-", 50);
    }
    stopSurvivor();
    cluster.hosts.subList(0, 2).forEach(Disasters::loseIndex);
    cluster.host(2).drive().wipe();
    cluster.quotaBytes -= Disasters.QUOTA_BYTES / 20;
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);

    Disasters.acceptRisk(cluster);

    cluster.world.await("the salvage ends", () -> !Disasters.hasSetAside(cluster.host(1)), 60_000);
    checkCount(0);
  }

  @Test
  void thoseThatTheLastReleaseHasSpilledAreCountedToo() throws IOException {
    stopSurvivor();
    user.enqueue("failed", "failed");
    user.run("failed", Outcome.Action.FAIL_PERMANENTLY);
    user.enqueue("lost", "lost");
    putBack(loseDisks());
    spillAll();
    cluster.host(3).crash();

    Index index = cluster.host(3).drive().index();
    ShardIndex shard = new ShardIndex(index, 1);
    List<Index.Change> rows = new ArrayList<>();
    shard.forEachFile(row ->
        rows.add(
            shard.put(
                new Rows.File(
                    row.id(),
                    row.first(),
                    row.last(),
                    row.bytes(),
                    row.liveBytes(),
                    row.statusIndex(),
                    row.live(),
                    row.withStatus(),
                    row.dead(),
                    row.remembered(),
                    row.expiring(),
                    row.kept(),
                    null,
                    null,
                    null,
                    null,
                    null))));
    index.write(rows);
    cluster.host(3).start();

    checkCount(1);
  }

  @Test
  void aLetterHoldsNoIdAndDisplacesNoJob() {
    cluster.rememberRareIdsFor(HOUR);
    stopSurvivor();
    user.enqueue("free", "first");
    user.enqueue("taken", "second");
    List<Drive.Snapshot> disks = loseDisks();
    user.enqueue("taken", "third");

    putBack(disks);

    assertThat(user.enqueue("free", "fourth")).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(user.contents())
        .containsExactly("third WAITING", "first DEAD", "second DEAD", "fourth WAITING");
  }

  @ParameterizedTest(name = "edited since: {0}")
  @ValueSource(booleans = {false, true})
  void anEditedLetterAndAnotherJobWithItsIdBothStay(boolean isEdited) {
    user.enqueue("doc", "survives");
    stopSurvivor();
    user.run("doc", Outcome.Action.FAIL_PERMANENTLY);
    user.enqueue("doc", "old");
    user.edit("doc", "new", 0);
    user.run("doc", Outcome.Action.FAIL_PERMANENTLY);
    List<Drive.Snapshot> disks = loseDisks();
    if (isEdited) {
      user.edit("doc", "survives", 0);
    }

    putBack(disks);

    assertThat(user.contents()).containsExactly("survives WAITING", "new DEAD");
  }

  @ParameterizedTest(name = "edited before it completed: {0}, dead since: {1}")
  @CsvSource({"false, false", "true, false", "false, true"})
  void aRememberedIdRemovesNoJobThatHasAnsweredForARepeat(boolean isEdited, boolean dies) {
    cluster.rememberRareIdsFor(2_000);
    user.enqueue("doc", "survives");
    stopSurvivor();
    if (isEdited) {
      user.edit("doc", "edited", 0);
    }
    user.run("doc", Outcome.Action.COMPLETE);
    List<Drive.Snapshot> disks = loseDisks();
    assertThat(user.enqueue("doc", "new work")).isEqualTo(EnqueueResult.Status.DUPLICATE);
    if (dies) {
      cluster.lead(1);
      user.run("doc", Outcome.Action.FAIL_PERMANENTLY);
    }

    putBack(disks);

    assertThat(user.contents()).containsExactly(dies ? "survives DEAD" : "survives WAITING");
  }

  @ParameterizedTest(name = "edited: {0}")
  @ValueSource(booleans = {false, true})
  void norDoesALetterThatHadBeenRedriven(boolean isEdited) {
    user.enqueue("doc", "survives");
    stopSurvivor();
    if (isEdited) {
      user.edit("doc", "edited", 0);
    }
    user.run("doc", Outcome.Action.FAIL_PERMANENTLY);
    user.sweep(Operation.REDRIVE, ALL);
    user.run("doc", Outcome.Action.FAIL_PERMANENTLY);

    putBack(loseDisks());

    assertThat(String.join(", ", user.contents()))
        .isEqualTo(isEdited ? "survives WAITING, edited DEAD" : "survives WAITING");
  }

  @Test
  void aRememberedIdIsHeldAndRemovesNoSalvagedLetter() {
    cluster.rememberRareIdsFor(HOUR);
    stopSurvivor();
    user.enqueue("doc", "done");
    JobView letter = JobViews.inDoubt(user.show("doc"), cluster.host(1).wallMillis());
    user.run("doc", Outcome.Action.COMPLETE);
    List<Drive.Snapshot> disks = loseDisks();
    user.merge(List.of(letter));
    checkCount(1);

    putBack(disks);

    checkCount(1);
    assertThat(user.enqueue("doc", "again")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @ParameterizedTest(name = "spilled: {0}")
  @ValueSource(booleans = {false, true})
  void aReplacedJobMakesOneLetterOfItsNewestPayload(boolean spilled) {
    stopSurvivor();
    user.enqueue("doc", "old");
    user.edit("doc", "new", 0);
    if (spilled) {
      spillAll();
    }

    putBack(loseDisks());

    assertThat(user.contents()).containsExactly("new DEAD");
  }

  @Test
  void orOfItsFirstIfThatIsAllThatCanBeRead() throws IOException {
    cluster.hosts.forEach(host -> host.drive().refuseLinks());
    stopSurvivor();
    user.enqueue("doc", "old");
    user.edit("doc", "the newest payload", 0);
    spillAll();
    Disasters.garbleIn("spill", cluster.host(1), "newest");
    Disasters.garbleIn("spill", cluster.host(2), "newest");

    putBack(loseDisks());

    assertThat(user.contents()).containsExactly("old DEAD");
  }

  @Test
  void anyNodeSalvagesFilesThatAnOperatorPutsUnderDamaged() throws IOException {
    stopSurvivor();
    user.enqueue("lost", "lost");
    Drive.Snapshot ofNodeOne = loseDisks().getFirst();

    Host<LogNode> other = cluster.host(2);
    other.crash();
    other.drive().rollBackTo(ofNodeOne);
    for (String folder : List.of("wal", "index", "spill")) {
      other.drive().moveFolder(folder, SetAside.ALL + "/1/" + folder);
    }
    other.drive().delete("wal.synced");
    other.start();
    cluster.world.runFor(5_000);

    assertThat(user.contents()).containsExactly("lost DEAD");
  }
}
