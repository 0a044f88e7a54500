package io.tidewater.log;

import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SalvagedPayloadTest {
  private static final long QUOTA_BYTES = 16_000_000;
  private static final byte STATUS_ROWS = 5;

  @ParameterizedTest(name = "\"{0}\", with the whole index lost: {1}")
  @CsvSource({"new, false", "'', true"})
  void aLaterPayloadWhoseStatusCannotBeReadStillReplacesTheFirst(String payload, boolean whole)
      throws IOException {
    ShardUser user = new ShardUser(new LogCluster(1, QUOTA_BYTES, List.of(1)));
    user.enqueue("doc", "old");
    user.edit("doc", payload, 0);
    user.cluster.enqueueBacklog("other", 6_000);
    Host<LogNode> host = user.cluster.host(1);

    host.crash();
    Keys keys = new Keys(1);
    byte[] from = keys.of(whole ? Keys.SHARD : STATUS_ROWS);
    byte[] to = keys.after(whole ? Keys.ID_BLOB : STATUS_ROWS);
    host.drive().index().write(List.of(new Index.DeleteRange(from, to)));
    host.drive().setAside(new DamagedIndexException("rows are missing"), QUOTA_BYTES);
    host.start();

    JobView salvaged = user.show("doc");
    assertThat(ShardUser.payloadOf(salvaged)).isEqualTo(payload);
    assertThat(salvaged.state()).isEqualTo(JobView.State.WAITING);
  }

  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {5, 6})
  void anEditThatIsReadBeforeItsJobGoesToNoOther(int format) {
    ShardUser user = userAt(format);
    user.enqueue("doc", "failed");
    JobView letterWithoutItsStatus = user.show("doc");
    user.run("doc", Outcome.Action.FAIL_PERMANENTLY);
    user.enqueue("doc", "v1");
    JobView first = user.show("doc");
    user.edit("doc", "v2", 0);

    ShardUser emptied = userAt(format);
    emptied.cluster.world.runFor(1_000);
    emptied.salvage(letterWithoutItsStatus, user.show("doc"), first);

    assertThat(emptied.contents())
        .containsExactlyInAnyOrderElementsOf(
            format == 6
                ? List.of("failed DEAD", "v2 WAITING")
                : List.of("failed DEAD", "v1 DEAD", "v2 WAITING"));
  }

  @Test
  void belowFormatSixTheIndexSaysWhoseAnEditIs() {
    ShardUser user = userAt(5);
    user.enqueue("doc", "v1");
    user.edit("doc", "v2", 0);

    assertThat(afterSalvage(user, true)).containsExactly("v2 WAITING");
  }

  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {5, 6})
  void ofTwoEditsInOneMillisecondTheLaterCarriesOn(int format) {
    ShardUser user = userAt(format);
    user.enqueue("doc", "v1");
    var edits =
        Stream.of("v2", "v3").map(each -> ShardUser.job("doc", each, 0).withOptions(0, true));
    var batch = new ShardRequest.Enqueue(1, 1, 8, 1, new long[] {1, 2}, edits.toList());
    user.cluster.ask("doc", _ -> batch);

    assertThat(afterSalvage(user, false)).contains("v3 WAITING").hasSize(format == 6 ? 1 : 3);
  }

  @Test
  void anEditThatGoesBackWithinAMillisecondCarriesOn() {
    ShardUser user = userAt(6);

    user.salvage(edit("on", 2L), edit("off", 3L), edit("on", 4L), first());

    assertThat(user.contents()).containsExactly("on WAITING");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditThatASalvageMadeAJobsOwnRecordStillNamesItsOwner(boolean isReadFirst) {
    ShardUser user = userAt(6);
    List<JobView> records = List.of(edit("newest", null), first());

    (isReadFirst ? records : records.reversed()).forEach(user::salvage);

    assertThat(user.contents()).containsExactly("newest WAITING");
  }

  @Test
  void aReplacedEditOfAJobThatHasEndedDoesNotRun() {
    endAfterTwoEdits(6, Outcome.Action.COMPLETE, "");
  }

  @Test
  void norDoesOneOfADeadLetter() {
    endAfterTwoEdits(6, Outcome.Action.FAIL_PERMANENTLY, "v3 DEAD");
  }

  @Test
  void norOneFromFormatFive() {
    endAfterTwoEdits(5, Outcome.Action.COMPLETE, "v2 DEAD");
  }

  @Test
  @ExpectedToFail(value = "salvage-runs-replaced-edit", withExceptions = AssertionError.class)
  void norOneWhoseSuccessorsRecordIsDamaged() throws IOException {
    ShardUser user = endedAfterTwoEdits(6, Outcome.Action.COMPLETE, "the last edit");
    Disasters.garbleIn("spill", user.cluster.host(1), "the last edit");

    assertThat(afterLosingIndex(user, false)).doesNotContain("v2 WAITING");
  }

  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {5, 6})
  void theEndOfALaterJobTakesNoEditFromADeadLetter(int format) {
    assertThat(salvageALetterAndALaterJob(format)).anyMatch(job -> job.startsWith("failed"));
  }

  @Test
  void norDoesItLetThatLettersFirstPayloadRun() {
    assertThat(salvageALetterAndALaterJob(6)).doesNotContain("v1 WAITING");
  }

  @Test
  @ExpectedToFail(
      value = "salvage-runs-letters-first-payload",
      withExceptions = AssertionError.class)
  void notEvenFromFormatFive() {
    assertThat(salvageALetterAndALaterJob(5)).doesNotContain("v1 WAITING");
  }

  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {5, 6})
  void aRememberedIdTakesNoLetterThatAMergeDisplaced(int format) throws IOException {
    ShardUser user = userAt(format);
    user.cluster.rememberRareIdsFor(HOUR);
    user.enqueue("doc", "v1");
    Job own = user.show("doc").job();
    Job elsewhere = job("elsewhere", own.enqueuedAtMillis() + 500).replacing(own, 2);
    user.cluster.world.runFor(1_000);
    user.edit("doc", "the last edit", 0);
    user.restore(waiting(elsewhere));
    assertThat(user.contents()).containsExactly("the last edit WAITING", "elsewhere DEAD");
    user.run("doc", Outcome.Action.COMPLETE);
    user.cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    Disasters.garbleIn("spill", user.cluster.host(1), "the last edit");

    assertThat(afterLosingIndex(user, false)).containsExactly("elsewhere DEAD", " REMEMBERED");
  }

  @Test
  void norTheEditOfALetterFromWithinItsJobsLife() {
    ShardUser user = userAt(6);
    Job own = job("v1", 1);
    JobView edit = waiting(job("failed", 3).asVersion(2L).withOwner(2L));

    user.salvage(waiting(own), waiting(job("v2", 4).asVersion(3L).withOwner(1L)), edit);

    assertThat(user.contents()).containsExactly("v2 WAITING", "failed DEAD");
  }

  @ParameterizedTest(name = "its own record is damaged: {0}")
  @ValueSource(booleans = {false, true})
  void aRememberedIdEndsEveryEditOfItsOwnJob(boolean isDamaged) throws IOException {
    ShardUser user = userAt(6);
    user.cluster.rememberRareIdsFor(HOUR);
    user.enqueue("doc", "the first payload");
    user.edit("doc", "v2", 0);
    user.edit("doc", "the last edit", 0);
    user.run("doc", Outcome.Action.COMPLETE);
    user.cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    if (isDamaged) {
      Disasters.garbleIn("spill", user.cluster.host(1), "the first payload");
      Disasters.garbleIn("spill", user.cluster.host(1), "the last edit");
    }

    assertThat(afterLosingIndex(user, false)).containsExactly(" REMEMBERED");
  }

  @Test
  @ExpectedToFail(
      value = "found-disk-deletes-job-by-expired-id",
      withExceptions = AssertionError.class)
  void anOnlyCopyThatTurnsUpRemovesNoJobThatABackupBroughtBack() throws IOException {
    ShardUser user = userAt(6);
    Host<LogNode> host = user.cluster.host(1);
    user.cluster.rememberRareIdsFor(2_000);
    user.enqueue("doc", "restored");
    JobView backup = user.show("doc");
    user.run("doc", Outcome.Action.COMPLETE);
    host.crash();
    for (String folder : List.of("wal", "index", "spill")) {
      host.drive().moveFolder(folder, "lost/" + folder);
    }
    host.drive().delete("wal.synced");
    host.start();
    user.cluster.world.runFor(3_000);
    Disasters.acceptRisk(user.cluster);
    user.cluster.world.runFor(3_000);
    user.restore(backup);
    assertThat(user.enqueue("doc", "new work")).isEqualTo(EnqueueResult.Status.DUPLICATE);

    host.crash();
    for (String folder : List.of("wal", "index", "spill")) {
      host.drive().moveFolder("lost/" + folder, SetAside.ALL + "/1/" + folder);
    }
    host.start();
    user.cluster.world.runFor(20_000);

    assertThat(user.contents()).containsExactly("restored WAITING");
  }

  private static List<String> salvageALetterAndALaterJob(int format) {
    ShardUser user = userAt(format);
    user.enqueue("doc", "v1");
    user.edit("doc", "failed", 0);
    user.run("doc", Outcome.Action.FAIL_PERMANENTLY);
    user.enqueue("doc", "next");
    user.edit("doc", "done", 0);
    user.cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    user.run("doc", Outcome.Action.COMPLETE);

    return afterLosingIndex(user, false);
  }

  private static void endAfterTwoEdits(int format, Outcome.Action end, String left) {
    ShardUser user = endedAfterTwoEdits(format, end, "v3");

    assertThat(String.join(", ", afterLosingIndex(user, false))).isEqualTo(left);
  }

  private static ShardUser endedAfterTwoEdits(int format, Outcome.Action end, String last) {
    ShardUser user = userAt(format);
    user.enqueue("doc", "v1");
    user.edit("doc", "v2", 0);
    user.edit("doc", last, 0);
    user.cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    user.run("doc", end);
    return user;
  }

  private static JobView first() {
    return waiting(job("first", 1));
  }

  private static JobView edit(String payload, @Nullable Long version) {
    return waiting(job(payload, 2).asVersion(version).withOwner(1L));
  }

  private static Job job(String payload, long atMillis) {
    return Job.of(ShardUser.job("doc", payload, 0), atMillis, atMillis);
  }

  private static JobView waiting(Job job) {
    var key = new JobKey(JobKey.hashOf(job.id()), 1);
    return new JobView(key, job, JobView.State.WAITING, 0, job.dueAtMillis(), "");
  }

  private static ShardUser userAt(int format) {
    ShardUser user = new ShardUser(Disasters.cluster(1, 1));
    user.cluster.setFormat(format);
    return user;
  }

  private static List<String> afterSalvage(ShardUser user, boolean isIndexReadable) {
    user.cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    return afterLosingIndex(user, isIndexReadable);
  }

  private static List<String> afterLosingIndex(ShardUser user, boolean isIndexReadable) {
    Host<LogNode> host = user.cluster.host(1);
    if (!isIndexReadable) {
      host.drive().index().damage();
    }
    Disasters.loseIndex(host);
    host.start();
    user.cluster.world.await("the salvage ends", () -> !Disasters.hasSetAside(host), 60_000);
    return user.sweep(Operation.EXPORT, ShardUser.ALL).stream()
        .filter(view -> view.job().id().equals("doc"))
        .map(view -> ShardUser.payloadOf(view) + " " + view.state())
        .toList();
  }
}
