package io.tidewater.server;

import static io.tidewater.server.BackupTest.backUp;
import static io.tidewater.server.BackupTest.enqueue;
import static io.tidewater.server.BackupTest.report;
import static io.tidewater.server.BackupTest.restore;
import static io.tidewater.server.BackupTest.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Admin;
import io.tidewater.client.Backups;
import io.tidewater.client.JobRequest;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Receipt;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.TypeName;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore closes its cluster until it ends, and a merge only adds dead letters. */
@Timeout(180)
class RestoreAndMergeTest {
  private static final int JOBS = 14_000;

  @TempDir Path folder;

  private DatedNode start(String name) throws IOException, InterruptedException {
    return DatedNode.start(folder.resolve(name), Sample.WRITTEN_AT.plus(Duration.ofMinutes(10)));
  }

  private static byte[] fillAndBackUp(DatedNode node) throws IOException {
    enqueue(node.client(), JOBS, i -> JobRequest.of("t", "").id("j" + i));
    return backUp(node);
  }

  private static void cutShort(DatedNode node, byte[] whole, boolean merge) {
    assertThatThrownBy(() -> restore(node, Arrays.copyOf(whole, whole.length * 3 / 4), merge))
        .hasMessageContaining("cut short");
  }

  private static int leaseAny(DatedNode node, long waitMillis) {
    return node.client()
        .leases()
        .lease("default", List.of(), 1, 60_000, waitMillis)
        .jobs()
        .join()
        .size();
  }

  @Test
  void aRestoreThatIsCutShortKeepsItsClusterClosedThroughARestartUntilItIsRunAgain()
      throws Exception {
    byte[] whole;
    byte[] another;
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      whole = fillAndBackUp(old);
      another = backUp(old);
      cutShort(fresh, whole, false);
    }
    try (DatedNode fresh = start("fresh")) {
      Admin admin = fresh.client().admin();
      Receipt receipt = fresh.client().submit(JobRequest.of("t", "").toNewJob()).join();
      assertThat(receipt.status()).isEqualTo(Receipt.Status.NOT_SAVED);
      assertThat(receipt.code()).isEqualTo(ClosedForRestore.CODE);
      assertThat(leaseAny(fresh, 1_500)).isZero();
      assertThatThrownBy(() -> backUp(fresh)).hasMessage(ClosedForRestore.REASON);
      assertThatThrownBy(() -> restore(fresh, whole, true)).hasMessageContaining("without merge");
      assertThatThrownBy(() -> restore(fresh, another, false)).hasMessageContaining("another");

      assertThat(restore(fresh, whole, false)).isEqualTo(JOBS);

      assertThat(leaseAny(fresh, 30_000)).isOne();
      assertThat(admin.stats(false).dead()).isZero();
      assertThat(admin.purge(Selections.all()).run()).isEqualTo(JOBS);
      assertThat(admin.policies()).isEmpty();
    }
  }

  @Test
  void aRepeatOfAFinishedRestoreSaysSoAndLoadsNothingThoughItsJobsHaveRun() throws Exception {
    byte[] backup;
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      old.client().enqueue(JobRequest.of("t", "").queue("q"));
      backup = backUp(old);
      restore(fresh, backup, false);

      assertThatThrownBy(() -> restore(fresh, backup, false)).hasMessageContaining("has finished");
      report(fresh.client(), "q", Outcome.Action.COMPLETE, 0);
    }
    try (DatedNode fresh = start("fresh")) {
      assertThatThrownBy(() -> restore(fresh, backup, false))
          .isInstanceOfSatisfying(
              TidewaterException.class,
              e -> assertThat(e.code()).isEqualTo(Backups.ALREADY_RESTORED));

      assertThat(fresh.client().admin().stats(false).unfinished()).isZero();
      assertThat(fresh.client().enqueue("t", "").isSaved()).isTrue();
    }
  }

  @Test
  void aRestoreThatWasCutShortAsItClosedAClusterWithJobsOpensItAndLoadsNothing() throws Exception {
    try (DatedNode old = start("old");
        DatedNode live = start("live")) {
      Admin admin = live.client().admin();
      byte[] whole = fillAndBackUp(old);
      cutShort(live, whole, false);
      long present = admin.stats(false).unfinished();
      String name = Objects.requireNonNull(ClosedForRestore.backupOf(admin.topology().map()));
      TypeName closure = ClosedForRestore.POLICY;
      set(live, closure.queue(), closure.type(), ClosedForRestore.uncheckedPolicyFor(name));

      assertThatThrownBy(() -> restore(live, whole, false)).hasMessageContaining("has jobs");

      assertThat(admin.purge(Selections.all()).run()).isEqualTo(present);
    }
  }

  @Test
  void theProgressThatAnEarlierReleaseKeptOfARestoreStaysInItsCluster() throws Exception {
    try (DatedNode half = start("half");
        DatedNode fresh = start("fresh")) {
      set(half, PolicyChange.RESTORE_QUEUE, "1f", Policy.EMPTY.withLabels(Map.of("parts", "1")));

      restore(fresh, backUp(half), false);

      assertThat(fresh.client().admin().policies()).isEmpty();
    }
  }

  @Test
  void anAbandonedRestoreRunsWhatItHasLoadedAndAMergeBringsTheRest() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Admin admin = fresh.client().admin();
      byte[] whole = fillAndBackUp(old);
      cutShort(fresh, whole, false);
      long loaded = admin.stats(false).unfinished();
      assertThat(loaded).isBetween(1L, JOBS - 1L);

      assertThat(admin.backups().abandonRestore()).isTrue();

      assertThat(admin.backups().abandonRestore()).isFalse();
      assertThat(leaseAny(fresh, 30_000)).isOne();
      assertThatThrownBy(() -> restore(fresh, whole, false)).hasMessageContaining("has jobs");
      restore(fresh, whole, true);
      assertThat(admin.redrive(Selections.all().onlySalvaged()).run()).isEqualTo(JOBS - loaded);
      assertThat(admin.purge(Selections.all()).run()).isEqualTo(JOBS);
    }
  }

  @Test
  void aRestoreThatIsAbandonedWhileItRunsAddsNoMore() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Backups backups = fresh.client().admin().backups();
      var backup = new ByteArrayInputStream(fillAndBackUp(old));
      List<Long> counts = new ArrayList<>();
      LongConsumer abandon =
          count -> {
            counts.add(count);
            backups.abandonRestore();
          };

      assertThatThrownBy(() -> backups.restore(backup, false, abandon))
          .hasMessageContaining("abandoned");

      assertThat(counts).containsExactly(fresh.client().admin().stats(false).unfinished());
    }
  }

  @Test
  void aRestoreLiftsNoPauseThatATypeInherits() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Admin after = fresh.client().admin();
      set(old, "mail", "urgent", Policy.EMPTY.withPaused(false));
      set(fresh, "mail", "*", Policy.EMPTY.withPaused(true));

      restore(fresh, backUp(old), false);

      assertThat(after.topology().policyOf("mail", "urgent").paused()).isTrue();
      after.deletePolicy("mail", "*");
      assertThat(after.topology().policyOf("mail", "urgent").paused()).isFalse();
    }
  }

  @Test
  void theCountsLeaveOutWhatFinishedJobsHaveLeft() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      set(old, "q", "*", Policy.EMPTY.withRemember(3_600_000L).withKeepFinished(3_600_000L));
      enqueue(old.client(), 3, _ -> JobRequest.of("t", "").queue("q"));
      report(old.client(), "q", Outcome.Action.COMPLETE, 0);
      report(old.client(), "q", Outcome.Action.FAIL_PERMANENTLY, 0);
      var out = new ByteArrayOutputStream();

      assertThat(old.client().admin().backups().write(out, _ -> {}).jobs()).isEqualTo(2);
      assertThat(restore(fresh, out.toByteArray(), false)).isEqualTo(2);
    }
  }

  @Test
  void aMergeChangesNoSettingAndNamesThoseThatDiffer() throws Exception {
    try (DatedNode old = start("old");
        DatedNode live = start("live")) {
      Admin after = live.client().admin();
      NewJob tick = new NewJob("", "cron", "t", 0, 0, Map.of(), new byte[0]);
      Policy brief = Policy.EMPTY.withKeepDead(5_000L).withLease(7_000L);
      for (String type : List.of("*", "lacking", "same")) {
        set(old, "q", type, brief);
      }
      old.client().admin().putLimit("db", new Limit(5, 9));
      old.client().admin().putSchedule("yearly", new Schedule("0 0 1 7 *", "UTC", 0, tick));
      set(live, "q", "*", Policy.EMPTY.withPaused(true));
      set(live, "q", "same", brief);
      after.putSchedule("yearly", new Schedule("0 0 1 8 *", "UTC", 0, tick));
      var before = List.of(after.policies(), after.limits(), after.schedules());

      List<String> named = new ArrayList<>();
      after
          .backups()
          .onDifference(named::add)
          .restore(new ByteArrayInputStream(backUp(old)), true, _ -> {});

      assertThat(named)
          .containsExactly("limit db", "policy q/*", "policy q/lacking", "schedule yearly");
      assertThat(List.of(after.policies(), after.limits(), after.schedules()))
          .usingRecursiveComparison()
          .isEqualTo(before);
    }
  }

  @ParameterizedTest(name = "the cluster keeps them for {0} ms")
  @ValueSource(longs = {0, 60_000, 3_600_000})
  void aMergeBringsRememberedIdsAndRecordsOnlyIfTheClusterKeepsThemAsLong(long millis)
      throws Exception {
    try (DatedNode old = start("old");
        DatedNode live = start("live")) {
      JobRequest job = JobRequest.of("t", "").queue("q").id("done");
      set(old, "q", "*", Policy.EMPTY.withRemember(3_600_000L).withKeepFinished(3_600_000L));
      set(live, "q", "*", Policy.EMPTY.withRemember(millis).withKeepFinished(millis));
      old.client().enqueue(job);
      report(old.client(), "q", Outcome.Action.COMPLETE, 0);

      assertThat(restore(live, backUp(old), true)).isZero();

      boolean keeps = millis == 3_600_000;
      assertThat(live.client().admin().lookUp("done").isPresent()).isEqualTo(keeps);
      assertThat(live.client().enqueue(job).status())
          .isEqualTo(keeps ? Receipt.Status.DUPLICATE : Receipt.Status.SAVED);
    }
  }

  @Test
  void aMergeShowsNoRecordOfAnIdWhoseLaterJobLeftNone() throws Exception {
    try (DatedNode old = start("old");
        DatedNode live = start("live")) {
      JobRequest job = JobRequest.of("t", "").queue("q").id("done");
      Policy keeping = Policy.EMPTY.withKeepFinished(3_600_000L);
      set(old, "q", "*", keeping);
      for (DatedNode node : List.of(old, live)) {
        node.client().enqueue(job);
        report(node.client(), "q", Outcome.Action.COMPLETE, 0);
      }
      set(live, "q", "*", keeping);

      restore(live, backUp(old), true);

      assertThat(live.client().admin().lookUp("done")).isEmpty();
    }
  }

  /** The sample has completed jobs in its queue, and kept no record of them. */
  @Test
  void norOneFromBeforeAnUpgradeInAQueueThatHadBeenUsed() throws Exception {
    new SampleCheck(Path.of("src/test/resources/formats/data-0.4.0.zip"), folder)
        .checkWhatIsSpilled();
    Policy keeping = Policy.EMPTY.withKeepFinished(3_600_000L);
    List<String> queues = List.of(Sample.QUEUE, "unused");
    try (DatedNode old =
            DatedNode.start(folder.resolve("old"), Sample.WRITTEN_AT.minusSeconds(60));
        DatedNode upgraded = start("data")) {
      for (String queue : queues) {
        List.of(old, upgraded).forEach(node -> set(node, queue, "t", keeping));
        old.client().enqueue(JobRequest.of("t", "").queue(queue).id("done"));
        report(old.client(), queue, Outcome.Action.COMPLETE, 0);
      }

      restore(upgraded, backUp(old), true);

      assertThat(upgraded.client().admin().lookUp(Sample.QUEUE, "done")).isEmpty();
      assertThat(upgraded.client().admin().lookUp("unused", "done")).isPresent();
    }
  }

  @Test
  void norOneFromBeforeARestoreUnlessItIsOfTheSameCluster() throws Exception {
    try (DatedNode old = start("old");
        DatedNode lost = start("lost");
        DatedNode restored =
            DatedNode.start(folder.resolve("new"), Sample.WRITTEN_AT.plusSeconds(1_200))) {
      JobRequest job = JobRequest.of("t", "").queue("q").id("done");
      Policy keeping = Policy.EMPTY.withKeepFinished(3_600_000L);
      set(old, "q", "*", keeping);
      for (DatedNode node : List.of(old, lost)) {
        node.client().enqueue(job);
        report(node.client(), "q", Outcome.Action.COMPLETE, 0);
      }
      set(lost, "q", "*", keeping);
      while (!lost.client().admin().presentTopology().map().used().containsKey("q")) {
        Thread.sleep(50);
      }
      restore(restored, backUp(lost), false);
      lost.client().enqueue(job.id("since"));
      report(lost.client(), "q", Outcome.Action.COMPLETE, 0);

      restore(restored, backUp(old), true);
      restore(restored, backUp(lost), true);

      assertThat(restored.client().admin().lookUp("done")).isEmpty();
      assertThat(restored.client().admin().lookUp("since")).isPresent();
    }
  }

  @Test
  void aMergeBringsNoHoldThatTheDeletionOfItsQueueHasEnded() throws Exception {
    try (DatedNode old = start("old");
        DatedNode live = start("live")) {
      JobRequest job = JobRequest.of("t", "").queue("q").id("done");
      Policy remembering = Policy.EMPTY.withRemember(3_600_000L);
      List.of(old, live).forEach(node -> set(node, "q", "*", remembering));
      old.client().enqueue(job);
      report(old.client(), "q", Outcome.Action.COMPLETE, 0);
      String later = Long.toString(old.client().admin().stats(false).timeMillis() + 1);
      set(old, "q", "*", remembering.withLabels(Map.of(SqsLabels.LAST_DELETED, later)));

      restore(live, backUp(old), true);

      assertThat(live.client().enqueue(job).status()).isEqualTo(Receipt.Status.SAVED);
    }
  }

  @Test
  void aMergeIsRefusedIfTheClusterWouldDeleteItsLettersEarly() throws Exception {
    try (DatedNode old = start("old");
        DatedNode live = start("live")) {
      old.client().enqueue(JobRequest.of("t", "").queue("q"));
      report(old.client(), "q", Outcome.Action.FAIL_PERMANENTLY, 0);
      Policy day = Policy.EMPTY.withKeepDead(86_400_000L);
      set(old, "q", "t", day);
      set(live, "q", "*", Policy.EMPTY.withKeepDead(5_000L));

      assertThatThrownBy(() -> restore(live, backUp(old), true))
          .hasMessageContaining("keep_dead_ms");

      set(live, "q", "*", day);
      restore(live, backUp(old), true);
      assertThat(live.client().admin().stats(false).dead()).isOne();
    }
  }

  @Test
  void aMergeIntoTheBackupsOwnClusterUndoesAPurgeInEachKeysOrder() throws Exception {
    try (DatedNode node = start("only")) {
      Tidewater client = node.client();
      enqueue(client, 6, i -> JobRequest.of("t" + i, "").queue("o").orderKey("row"));
      client.enqueue(JobRequest.of("t", "").queue("spared"));
      byte[] backup = backUp(node);
      client.admin().purge(Selections.queue("o")).run();

      restore(node, backup, true);

      assertThat(client.admin().stats(false).unfinished()).isOne();
      assertThat(client.admin().redrive(Selections.all().onlySalvaged()).run()).isEqualTo(6);
      for (int i = 0; i < 6; i++) {
        var next = client.leases().lease("o", List.of(), 6, 30_000, 30_000).jobs().join();
        assertThat(next).map(each -> each.job().type()).containsExactly("t" + i);
        client
            .leases()
            .report(List.of(Outcome.of(next.getFirst().lease(), Outcome.Action.COMPLETE)))
            .join();
      }
    }
  }

  @Test
  void aMergeThatIsCutShortClosesNothingAndIsFinishedByAnother() throws Exception {
    try (DatedNode old = start("old");
        DatedNode live = start("live")) {
      byte[] whole = fillAndBackUp(old);
      cutShort(live, whole, true);
      live.client().enqueue(JobRequest.of("t", "own").id("j0"));

      restore(live, whole, true);

      assertThat(live.client().admin().stats(false).unfinished()).isOne();
      assertThat(live.client().admin().stats(false).salvagedCount()).isEqualTo(JOBS);
    }
  }

  @Test
  void aFileWithBytesBehindTheBackupsEndIsRefusedBeforeAnythingChanges() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      old.client().enqueue("t", "");
      Path joined = Files.write(folder.resolve("joined"), backUp(old));
      Files.write(joined, backUp(old), StandardOpenOption.APPEND);
      Admin admin = fresh.client().admin();

      assertThatThrownBy(() -> admin.backups().restore(joined, false, _ -> {}))
          .hasMessageContaining("more bytes follow");

      assertThat(admin.purge(Selections.all()).run()).isZero();
    }
  }

  @Test
  void aSlowRateKeepsItsIntervalThroughARestore() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      old.client().admin().changePolicy("default", "t", new PolicyEdit().rate(0.001));
      enqueue(old.client(), 2, i -> JobRequest.of("t", "").id("j" + i));
      assertThat(leaseAny(old, 30_000)).isOne();

      restore(fresh, backUp(old), false);

      assertThat(leaseAny(fresh, 8_000)).isZero();
      fresh.client().admin().changePolicy("default", "t", new PolicyEdit().rate(100));
      assertThat(leaseAny(fresh, 30_000)).isOne();
    }
  }

  @Test
  void aClusterWhoseClockIsBehindGoesOnFromItsBackupsTime() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = DatedNode.start(folder.resolve("fresh"), Sample.WRITTEN_AT)) {
      long beforeMillis = old.client().admin().stats(false).timeMillis();

      restore(fresh, backUp(old), false);

      assertThat(fresh.client().admin().stats(false).timeMillis()).isGreaterThan(beforeMillis - 1);
    }
  }
}
