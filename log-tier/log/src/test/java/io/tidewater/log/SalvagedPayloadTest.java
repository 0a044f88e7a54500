package io.tidewater.log;

import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An only copy with edited jobs loses its index. No payload is lost, and none runs by a guess. */
class SalvagedPayloadTest {
  private static final byte STATUS_ROWS = 5;

  private final ShardUser user = new ShardUser(Disasters.cluster(1, 1));
  private final Host<LogNode> host = user.cluster.host(1);

  @Test
  void aReadableIndexGivesOneLetterWithTheNewestPayload() {
    user.enqueue("doc", "v1");
    editAtOnce("v2", "v3");
    spill();

    assertThat(afterLosingIndex(true)).containsExactly("v3 SALVAGED");
    assertThat(afterBulkRedrive()).containsExactly("v3 WAITING");
  }

  @Test
  void anEditedDeadLetterWhoseStatusCanBeReadStaysAnOrdinaryLetter() {
    user.enqueue("doc", "v1");
    user.edit("doc", "v2", 0);
    user.run("doc", Outcome.Action.FAIL_PERMANENTLY);
    spill();

    assertThat(afterLosingIndex(true)).containsExactly("v2 FAILED");
  }

  @ParameterizedTest(name = "\"{0}\", with the whole index lost: {1}")
  @CsvSource({"new, false", "'', true"})
  void payloadsWhoseStatusIsLostAreAllKeptAndNoneRunsInBulk(String payload, boolean whole)
      throws IOException {
    user.enqueue("doc", "old");
    user.edit("doc", payload, 0);
    user.cluster.enqueueBacklog("other", 6_000);
    host.crash();
    Keys keys = new Keys(1);
    byte[] from = keys.of(whole ? Keys.SHARD : STATUS_ROWS);
    byte[] to = keys.after(whole ? Keys.ID_BLOB : STATUS_ROWS);
    host.drive().index().write(List.of(new Index.DeleteRange(from, to)));

    List<String> letters = afterLosingIndex(true);

    assertThat(letters).containsExactlyInAnyOrder("old SALVAGED", payload + " SALVAGED");
    assertThat(afterBulkRedrive()).isEqualTo(letters);
  }

  @ParameterizedTest
  @ValueSource(strings = {"v2 v3", "on off on"})
  void editsOfOneMillisecondAreAllKeptAndNoneRunsInBulk(String edits) {
    user.enqueue("doc", "v1");
    editAtOnce(edits.split(" ", -1));
    spill();

    List<String> letters = afterLosingIndex(false);

    assertThat(letters)
        .containsOnly(
            Stream.of(("v1 " + edits).split(" ", -1))
                .map(payload -> payload + " SALVAGED")
                .toArray(String[]::new));
    assertThat(afterBulkRedrive()).isEqualTo(letters);
  }

  @ParameterizedTest(name = "{0}, and the last edit is damaged: {1}")
  @CsvSource({"COMPLETE, false", "COMPLETE, true", "FAIL_PERMANENTLY, false"})
  void aReplacedEditOfAJobThatHasEndedWaitsAsALetterThatSaysSo(
      Outcome.Action end, boolean isDamaged) throws IOException {
    user.enqueue("doc", "v1");
    user.edit("doc", "v2", 0);
    user.edit("doc", "the last edit", 0);
    spill();
    user.run("doc", end);
    if (isDamaged) {
      Disasters.garbleIn("spill", host, "the last edit");
    }

    assertThat(afterLosingIndex(false)).noneMatch(job -> job.endsWith("WAITING"));
    assertThat(records())
        .filteredOn(letter -> ShardUser.payloadOf(letter).equals("v2"))
        .singleElement()
        .returns(JobView.Cause.SALVAGED, JobView::cause)
        .matches(letter -> letter.lastError().contains("a later one may have replaced"));
    assertThat(afterBulkRedrive()).doesNotContain("v2 WAITING");
  }

  @Test
  void aFirstPayloadWhoseEditCannotBeReadWaitsAsALetterThatSaysSo() throws IOException {
    user.enqueue("doc", "v1");
    user.edit("doc", "the last edit", 0);
    user.run("doc", Outcome.Action.FAIL_PERMANENTLY);
    spill();
    Disasters.garbleIn("spill", host, "the last edit");

    assertThat(afterLosingIndex(true)).containsExactly("v1 SALVAGED");
    assertThat(user.show("doc").lastError()).contains("had been replaced");
    assertThat(afterBulkRedrive()).containsExactly("v1 SALVAGED");
  }

  @Test
  void theEndOfALaterJobNeitherTakesALettersEditNorRunsItsFirstPayload() {
    user.enqueue("doc", "v1");
    user.edit("doc", "failed", 0);
    user.run("doc", Outcome.Action.FAIL_PERMANENTLY);
    user.enqueue("doc", "next");
    user.edit("doc", "done", 0);
    spill();
    user.run("doc", Outcome.Action.COMPLETE);

    List<String> letters = afterLosingIndex(false);

    assertThat(letters).containsExactlyInAnyOrder("v1 SALVAGED", "failed SALVAGED");
    assertThat(afterBulkRedrive()).isEqualTo(letters);
  }

  @ParameterizedTest(name = "its own record is damaged: {0}")
  @ValueSource(booleans = {false, true})
  void noPayloadOfARememberedJobRunsInBulk(boolean isDamaged) throws IOException {
    user.cluster.rememberRareIdsFor(HOUR);
    user.enqueue("doc", "the first payload");
    user.edit("doc", "v2", 0);
    user.edit("doc", "the last edit", 0);
    user.run("doc", Outcome.Action.COMPLETE);
    spill();
    if (isDamaged) {
      Disasters.garbleIn("spill", host, "the first payload");
      Disasters.garbleIn("spill", host, "the last edit");
    }
    afterLosingIndex(false);

    assertThat(afterBulkRedrive())
        .contains(" REMEMBERED")
        .noneMatch(job -> job.endsWith("WAITING"));
  }

  @Test
  void anOnlyCopyThatTurnsUpRemovesNoJobThatABackupBroughtBack() throws IOException {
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

  private void editAtOnce(String... payloads) {
    var edits = Stream.of(payloads).map(each -> ShardUser.job("doc", each, 0).withOptions(0, true));
    long[] serials = LongStream.rangeClosed(1, payloads.length).toArray();
    var batch = new ShardRequest.Enqueue(1, 1, 8, 1, serials, edits.toList());
    user.cluster.ask("doc", _ -> batch);
  }

  private void spill() {
    user.cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
  }

  private List<String> afterLosingIndex(boolean isReadable) {
    if (!isReadable) {
      host.drive().index().damage();
    }
    Disasters.loseIndexAndSalvage(user.cluster);
    return described();
  }

  private List<String> afterBulkRedrive() {
    user.redriveSalvaged();
    return described();
  }

  private List<String> described() {
    return records().stream()
        .map(view ->
            ShardUser.payloadOf(view)
                + " "
                + (view.state() == JobView.State.DEAD ? view.cause() : view.state()))
        .toList();
  }

  private List<JobView> records() {
    return user.sweep(Operation.EXPORT, ShardUser.ALL).stream()
        .filter(view -> view.job().id().equals("doc"))
        .toList();
  }
}
