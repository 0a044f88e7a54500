package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tidewater.client.Admin;
import io.tidewater.client.Backups;
import io.tidewater.client.JobRequest;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Receipt;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.server.Sample.Fate;
import io.tidewater.server.Sample.Item;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class BackupTest {
  @TempDir Path folder;

  private DatedNode start(String name) throws IOException, InterruptedException {
    return DatedNode.start(folder.resolve(name), Sample.WRITTEN_AT.plus(Duration.ofMinutes(10)));
  }

  private DatedNode startSample() throws IOException, InterruptedException {
    new SampleCheck(Path.of("src/test/resources/formats/data-index-3.zip"), folder)
        .checkWhatIsSpilled();
    return start("data").onceUpgraded();
  }

  private static List<Object> pastOf(JobView view) {
    return List.of(
        view.job().enqueuedAtMillis(), view.attempts(), view.atMillis(), view.lastError());
  }

  @Test
  void aNewClusterGetsEveryJobInItsStateAndEverySetting() throws Exception {
    Path file = folder.resolve("backup");
    try (DatedNode old = startSample();
        DatedNode fresh = start("fresh")) {
      Admin before = old.client().admin();
      Admin after = fresh.client().admin();

      before.putLimit("db", new Limit(5, 2));
      before.changeTenant("mail", "acme", new PolicyEdit().paused(true).rate(3));
      NewJob tick = new NewJob("", "cron", "t", 0, 0, Map.of(), new byte[0]);
      before.putSchedule("yearly", new Schedule("0 0 1 7 *", "UTC", 0, tick));

      long jobs = before.backups().write(file, _ -> {}).jobs();
      assertThat(after.backups().restore(file, false, _ -> {})).isEqualTo(jobs);
      after.backups().restore(file, true, _ -> {});

      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
      assertThat(after.policies()).isEqualTo(Sample.POLICIES);
      assertThat(after.limits()).isEqualTo(before.limits());
      assertThat(after.limitedTenants("")).hasSize(1).isEqualTo(before.limitedTenants(""));
      assertThat(after.schedules()).containsOnlyKeys("yearly");
      assertThat(after.stats(false).unfinished()).isEqualTo(before.stats(false).unfinished());
      assertThat(after.stats(false).dead()).isEqualTo(before.stats(false).dead());
      for (Item item : Sample.ITEMS) {
        assertThat(after.lookUp(item.id()).map(BackupTest::pastOf))
            .isEqualTo(before.lookUp(item.id()).map(BackupTest::pastOf));
        after
            .lookUp(item.id())
            .ifPresent(view -> assertThat(view.job().payload()).isEqualTo(item.payload()));
        assertThat(
                fresh.client().submit(item.toNewJob()).join().status() == Receipt.Status.DUPLICATE)
            .as(item.id())
            .isEqualTo(item.fate().isUnfinished() || item.fate() == Fate.REMEMBERED);
      }
      Crowd.submit(fresh.client(), Crowd.JOBS, Receipt.Status.DUPLICATE);
    }
  }

  @Test
  void aDrainedQueueStillExists() throws Exception {
    Path file = folder.resolve("backup");
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Admin before = old.client().admin();
      old.client().enqueue(JobRequest.of("t", "").queue("drained").id("job"));
      before.cancel("job");
      while (before.topology().map().used().isEmpty()) {
        Thread.sleep(50);
      }
      before.backups().write(file, _ -> {});

      fresh.client().admin().backups().restore(file, false, _ -> {});

      assertThat(fresh.client().admin().topology().map().used()).containsKey("drained");
    }
  }

  @Test
  void aDeadLetterThatIsRedrivenDuringTheBackupIsNotMissed() throws Exception {
    Path file = folder.resolve("backup");
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Tidewater client = old.client();
      IntStream.range(0, 10_000)
          .mapToObj(i -> client.submit(JobRequest.of("t", "").queue("ahead").toNewJob()))
          .toList()
          .forEach(receipt -> receipt.join().orThrow());
      client.enqueue(JobRequest.of("t", "").queue("q").id("dead"));
      var lease =
          client.leases().lease("q", List.of(), 1, 30_000, 0).jobs().join().getFirst().lease();
      client.leases().report(List.of(Outcome.of(lease, Outcome.Action.FAIL_PERMANENTLY))).join();

      client.admin().backups().write(file, _ -> client.admin().redrive(Selections.all()).run());
      fresh.client().admin().backups().restore(file, false, _ -> {});

      assertThat(fresh.client().admin().lookUp("dead").map(JobView::state))
          .hasValue(JobView.State.DEAD);
      assertThat(fresh.client().admin().stats(false).unfinished()).isEqualTo(10_000);
    }
  }

  @Test
  void aJobThatDiesAndIsRedrivenDuringTheBackupRunsOnce() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Tidewater client = old.client();
      client.enqueue(JobRequest.of("t", "").queue("a").id("job"));
      enqueue(client, 10_000, _ -> JobRequest.of("t", "").queue("behind"));
      client.enqueue(JobRequest.of("t", "").queue("b").id("unread"));
      report(client, "b", Outcome.Action.FAIL_PERMANENTLY, 0);

      var out = new ByteArrayOutputStream();
      var redriven = new AtomicBoolean();
      client
          .admin()
          .backups()
          .write(
              out,
              _ -> {
                if (!redriven.getAndSet(true)) {
                  report(client, "a", Outcome.Action.FAIL_PERMANENTLY, 0);
                  client.admin().redrive(Selections.all()).run();
                }
              });
      restore(fresh, out.toByteArray(), false);

      assertThat(fresh.client().admin().listDead(Selections.all(), 10, null).jobs())
          .extracting(view -> view.job().id(), JobView::cause)
          .containsExactly(tuple("unread", JobView.Cause.FAILED));
      assertThat(fresh.client().admin().stats(false).unfinished()).isEqualTo(10_001);
    }
  }

  static void enqueue(Tidewater client, int count, IntFunction<JobRequest> job) {
    IntStream.range(0, count)
        .mapToObj(i -> client.submit(job.apply(i).toNewJob()))
        .toList()
        .forEach(receipt -> receipt.join().orThrow());
  }

  static byte[] backUp(DatedNode node) throws IOException {
    var out = new ByteArrayOutputStream();
    node.client().admin().backups().write(out, _ -> {});
    return out.toByteArray();
  }

  static long restore(DatedNode node, byte[] backup, boolean merge) throws IOException {
    return node.client()
        .admin()
        .backups()
        .restore(new ByteArrayInputStream(backup), merge, _ -> {});
  }

  @Test
  void replacedJobsComeBackWithTheirNewestPayloadsWhateverTheirSizes() throws Exception {
    IntFunction<String> newest = i -> "n".repeat(i % 10 == 0 ? 1 : 900_000);
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      enqueue(
          old.client(),
          64,
          i -> JobRequest.of("t", "o".repeat(i % 10 == 0 ? 900_000 : 1)).id("doc" + i));
      enqueue(
          old.client(),
          64,
          i -> JobRequest.of("t", newest.apply(i)).id("doc" + i).runAgainIfRunning());

      assertThat(restore(fresh, backUp(old), false)).isEqualTo(64);

      for (int i = 0; i < 64; i++) {
        JobView restored = fresh.client().admin().lookUp("doc" + i).orElseThrow();
        assertThat(restored.job().payload().length).isEqualTo(newest.apply(i).length());
        assertThat(restored.job().enqueuedAtMillis())
            .isEqualTo(
                old.client().admin().lookUp("doc" + i).orElseThrow().job().enqueuedAtMillis());
      }
    }
  }

  @Test
  void aSnoozeComesBackApartFromTheLongerDelayOfANewPayload() throws Exception {
    JobRequest job = JobRequest.of("t", "").queue("q").id("doc").runAgainIfRunning();
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Tidewater client = old.client();
      client.enqueue(job);
      var lease =
          client.leases().lease("q", List.of(), 1, 30_000, 30_000).jobs().join().getFirst().lease();
      client
          .leases()
          .report(List.of(new Outcome(lease, Outcome.Action.RELEASE, "", 3_600_000)))
          .join();
      long snoozedUntil = client.admin().lookUp("doc").orElseThrow().atMillis();
      client.enqueue(
          JobRequest.of("t", "")
              .queue("q")
              .id("doc")
              .runAgainIfRunning()
              .delay(Duration.ofHours(2)));

      restore(fresh, backUp(old), false);
      fresh.client().enqueue(job);

      assertThat(fresh.client().admin().lookUp("doc").map(JobView::atMillis))
          .hasValue(snoozedUntil);
    }
  }

  @Test
  void retryNowEndsARestoredBackoffButNoRestoredSnooze() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Tidewater client = old.client();
      for (Outcome.Action last : List.of(Outcome.Action.FAIL, Outcome.Action.RELEASE)) {
        client.enqueue(JobRequest.of("t", "").queue(last.name()).id(last.name()));
        report(client, last.name(), Outcome.Action.FAIL, 0);
        report(client, last.name(), last, 3_600_000);
      }

      restore(fresh, backUp(old), false);

      Admin after = fresh.client().admin();
      assertThat(after.retryNow(Selections.all()).run()).isOne();
      assertThat(after.lookUp("RELEASE").map(JobView::state)).hasValue(JobView.State.DELAYED);
    }
  }

  static void report(Tidewater client, String queue, Outcome.Action action, long millis) {
    var lease =
        client.leases().lease(queue, List.of(), 1, 30_000, 30_000).jobs().join().getFirst().lease();
    client.leases().report(List.of(new Outcome(lease, action, "", millis))).join();
  }

  private static void redrive(Tidewater client, String source, String target) {
    String json =
        "{\"deadLetterTargetArn\":\"arn:aws:sqs:us-east-1:000000000000:%s\",\"maxReceiveCount\":1}"
            .formatted(target);
    Policy policy = Policy.EMPTY.withLabels(Map.of("sqs:RedrivePolicy", json));
    client.admin().changePolicy(source, "*", new PolicyChange(policy, List.of()));
  }

  private static boolean hasJobs(DatedNode node, String queue) {
    return node.client().admin().purge(Selections.queue(queue)).dryRun(true).run() > 0;
  }

  private static void receiveUntilItMoves(DatedNode node, HttpClient http) {
    String queue = hasJobs(node, "a") ? "a" : "b";
    String address = node.client().admin().topology().map().members().getFirst().http();
    String body = "{\"QueueUrl\":\"/0/%s\",\"VisibilityTimeout\":0}".formatted(queue);
    HttpRequest receive =
        HttpRequest.newBuilder(URI.create(address))
            .header("X-Amz-Target", "AmazonSQS.ReceiveMessage")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    while (hasJobs(node, queue)) {
      var reply = http.sendAsync(receive, HttpResponse.BodyHandlers.ofString()).join();
      assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    }
  }

  @ParameterizedTest(name = "from queue {0}")
  @ValueSource(strings = {"a", "b"})
  void aMessageThatMovesRoundALoopOfQueuesDuringTheBackupIsNotMissed(String first)
      throws Exception {
    checkBackupOfALoop(start("old"), first);
  }

  @Test
  void norIsOneInAnUpgradedCluster() throws Exception {
    checkBackupOfALoop(startSample(), "b");
  }

  private static void checkBackupOfALoop(DatedNode old, String first) throws Exception {
    try (old;
        HttpClient http = HttpClient.newHttpClient()) {
      Tidewater client = old.client();
      long earlier = client.admin().backups().write(new ByteArrayOutputStream(), _ -> {}).jobs();
      redrive(client, "a", "b");
      redrive(client, "b", "a");
      enqueue(client, 5_000, _ -> JobRequest.of("t", "").queue("ahead"));
      client.enqueue(JobRequest.of("t", "").queue(first));

      Backups.Summary summary =
          client
              .admin()
              .backups()
              .write(new ByteArrayOutputStream(), _ -> receiveUntilItMoves(old, http));

      assertThat(summary.jobs()).isEqualTo(earlier + 5_001);
    }
  }

  @ParameterizedTest(name = "upgraded: {0}")
  @ValueSource(booleans = {false, true})
  void aMessageMovesBesideARestoredCopyOfAnotherWithItsKey(boolean upgraded) throws Exception {
    try (DatedNode node = upgraded ? startSample() : start("fresh");
        HttpClient http = HttpClient.newHttpClient()) {
      Tidewater client = node.client();
      redrive(client, "a", "b");
      client.enqueue(JobRequest.of("t", "").queue("a").id("nightly"));
      String earlierCopy = "b:" + client.admin().lookUp("nightly").orElseThrow().key();
      client.enqueue(JobRequest.of("t", "").queue("b").id(earlierCopy));

      receiveUntilItMoves(node, http);

      assertThat(client.admin().purge(Selections.queue("b")).run()).isEqualTo(2);
    }
  }

  static void set(DatedNode node, String queue, String type, Policy policy) {
    node.client().admin().changePolicy(queue, type, PolicyChange.restoring(policy));
  }

  private static void label(DatedNode node, String queue, int types, int chars) {
    var change = PolicyChange.restoring(Policy.EMPTY.withLabels(Map.of("k", "v".repeat(chars))));
    IntStream.range(0, types)
        .forEach(i -> node.client().admin().changePolicy(queue, "t" + i, change));
  }

  @Test
  void aRestoreIsRefusedOnlyIfThePoliciesDoNotFitInTheEndAndThenChangesNothing() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      label(old, "a", 60, 30_000);
      label(fresh, "z", 100, 30_000);
      var before = fresh.client().admin().policies();
      assertThatThrownBy(() -> restore(fresh, backUp(old), false)).hasMessageContaining("policies");
      assertThat(fresh.client().admin().policies().keySet()).isEqualTo(before.keySet());

      label(old, "z", 100, 1);
      restore(fresh, backUp(old), false);
      assertThat(fresh.client().admin().policies()).hasSize(160);

      // This fits only because what both have counts once.
      label(old, "new", 1, 1);
      restore(fresh, backUp(old), false);
      assertThat(fresh.client().admin().policies()).hasSize(161);
    }
  }

  @Test
  void aPolicyThatAnEarlierVersionTookUnderAPatternIsRestored() throws Exception {
    try (DatedNode fresh = start("fresh");
        InputStream in =
            Files.newInputStream(Path.of("src/test/resources/formats/pattern.backup"))) {
      Admin admin = fresh.client().admin();
      assertThat(admin.backups().restore(in, false, _ -> {})).isOne();
      assertThat(admin.policy("default", "search.*").own().leaseMillis()).isEqualTo(60_000);
    }
  }

  @Test
  void aCheckRefusesSchedulesThatDoNotFitTogether() throws Exception {
    try (DatedNode old = start("old");
        DatedNode live = start("live")) {
      NewJob tick = new NewJob("", "cron", "t", 0, 0, Map.of(), new byte[10_000]);
      for (int i = 0; i < 30; i++) {
        old.client().admin().putSchedule("old" + i, new Schedule("0 0 1 7 *", "UTC", 0, tick));
        live.client().admin().putSchedule("new" + i, new Schedule("0 0 1 7 *", "UTC", 0, tick));
      }
      var backup = new ByteArrayInputStream(backUp(old));

      assertThatThrownBy(() -> live.client().admin().backups().check(backup, false))
          .hasMessageContaining("bytes of schedules");
    }
  }

  @ParameterizedTest(name = "the first is redriven: {0}")
  @ValueSource(booleans = {false, true})
  void aKeyWhoseJobsFinishDuringTheBackupHasNoHole(boolean redriven) throws Exception {
    IntFunction<JobRequest> edit =
        i -> JobRequest.of("t" + i, "").queue("o").id("e" + i).orderKey("row");
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Tidewater client = old.client();
      client.enqueue(edit.apply(1));
      enqueue(client, 5_000, _ -> JobRequest.of("t", "").queue("between"));
      client.enqueue(edit.apply(2));
      client.enqueue(edit.apply(3));
      var out = new ByteArrayOutputStream();
      var ran = new AtomicBoolean();
      client
          .admin()
          .backups()
          .write(
              out,
              count -> {
                if ((!redriven || count >= 5_000) && !ran.getAndSet(true)) {
                  report(
                      client,
                      "o",
                      redriven ? Outcome.Action.FAIL_PERMANENTLY : Outcome.Action.COMPLETE,
                      0);
                  report(client, "o", Outcome.Action.COMPLETE, 0);
                  client.admin().redrive(Selections.all()).run();
                }
              });

      assertThat(restore(fresh, out.toByteArray(), false)).isEqualTo(5_003);
      assertThat(typesRunIn(fresh, "o", 3)).containsExactly("t1", "t2", "t3");
    }
  }

  @Test
  void jobsThatFinishedAfterTheyWereCopiedLeaveNoHole() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Tidewater client = old.client();
      set(old, "o", "*", Policy.EMPTY.withKeepFinished(3_600_000L));
      IntStream.rangeClosed(1, 3)
          .forEach(i -> client.enqueue(JobRequest.of("t" + i, "").queue("o").orderKey("row")));
      var out = new ByteArrayOutputStream();
      client.admin().backups().write(out, completingAfterThree(old, 2));

      restore(fresh, out.toByteArray(), false);
      report(fresh.client(), "o", Outcome.Action.COMPLETE, 0);

      assertThat(nextOf(fresh, "o").type()).isEqualTo("t2");
    }
  }

  @Test
  void orderedJobsThatGetNewKeysDuringTheBackupStayInIt() throws Exception {
    try (DatedNode old = start("old");
        DatedNode first = start("first")) {
      enqueue(first.client(), 3, _ -> JobRequest.of("t", "").orderKey("row"));
      Path file = Files.write(folder.resolve("first.backup"), backUp(first));
      Admin admin = old.client().admin();
      admin.backups().restore(file, false, _ -> {});
      var ran = new AtomicBoolean();

      Backups.Summary summary =
          admin
              .backups()
              .write(
                  OutputStream.nullOutputStream(),
                  _ -> {
                    if (!ran.getAndSet(true)) {
                      // As a salvage does.
                      assertThat(admin.purge(Selections.all()).run()).isEqualTo(3);
                      assertThatNoException()
                          .isThrownBy(() -> admin.backups().restore(file, true, _ -> {}));
                    }
                  });

      assertThat(summary.jobs()).isEqualTo(3);
    }
  }

  private static LongConsumer completingAfterThree(DatedNode node, int jobs) {
    var ran = new AtomicBoolean();
    return count -> {
      if (count == 3 && !ran.getAndSet(true)) {
        IntStream.range(0, jobs)
            .forEach(_ -> report(node.client(), "o", Outcome.Action.COMPLETE, 0));
      }
    };
  }

  private static List<String> typesRunIn(DatedNode node, String queue, int count) {
    var leases = node.client().leases();
    List<String> types = new ArrayList<>();
    while (types.size() < count) {
      var next = leases.lease(queue, List.of(), 1, 30_000, 30_000).jobs().join().getFirst();
      types.add(next.job().type());
      leases.report(List.of(Outcome.of(next.lease(), Outcome.Action.COMPLETE))).join();
    }
    return types;
  }

  private static Job nextOf(DatedNode node, String queue) {
    var leased = node.client().leases().lease(queue, List.of(), 1, 30_000, 30_000);
    return leased.jobs().join().getFirst().job();
  }

  @Test
  void aGroupHasNoHoleThoughItsMessagesMayHaveMoved() throws Exception {
    checkBackupOfAGroupThatMovesOnTo("c");
  }

  @Test
  void norHasOneInALoopOfQueues() throws Exception {
    checkBackupOfAGroupThatMovesOnTo("a");
  }

  private void checkBackupOfAGroupThatMovesOnTo(String third) throws Exception {
    IntFunction<JobRequest> edit = i -> JobRequest.of("t" + i, "").queue("a").orderKey("row");
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Tidewater client = old.client();
      redrive(client, "a", "b");
      redrive(client, "b", third);
      IntStream.rangeClosed(1, 3).forEach(i -> client.enqueue(edit.apply(i)));
      var out = new ByteArrayOutputStream();
      var ran = new AtomicBoolean();
      Runnable moveOneAndCompleteOne =
          () -> {
            var leased = client.leases().lease("a", List.of(), 1, 30_000, 30_000).jobs().join();
            client.leases().move(leased.getFirst().lease(), "b", Map.of()).join();
            report(client, "a", Outcome.Action.COMPLETE, 0);
          };

      client
          .admin()
          .backups()
          .write(
              out,
              _ -> {
                if (!ran.getAndSet(true)) {
                  moveOneAndCompleteOne.run();
                }
              });

      assertThat(restore(fresh, out.toByteArray(), false)).isEqualTo(3);
      assertThat(typesRunIn(fresh, "a", 3)).containsExactly("t1", "t2", "t3");
    }
  }

  @Test
  void aMessageThatMovesToAnotherQueueAndBackIsNotMissed() throws Exception {
    try (DatedNode old = start("old")) {
      Tidewater client = old.client();
      redrive(client, "a", "b");
      client.enqueue(JobRequest.of("t", "").queue("a").orderKey("row"));
      LongConsumer move =
          _ -> {
            boolean isHome = hasJobs(old, "a");
            var leased = client.leases().lease(isHome ? "a" : "b", List.of(), 1, 30_000, 30_000);
            var lease = leased.jobs().join().getFirst().lease();
            client.leases().move(lease, isHome ? "b" : "a", Map.of()).join();
          };

      assertThat(client.admin().backups().write(OutputStream.nullOutputStream(), move).jobs())
          .isOne();
    }
  }

  @Test
  void aGroupHasNoHoleThoughALaterMessageRepeatsAFinishedOnesBody() throws Exception {
    List<String> restored =
        bodiesRestoredIf(client -> {
          report(client, "a", Outcome.Action.COMPLETE, 0);
          client.enqueue(message(3, "close"));
          client.enqueue(message(4, "lock"));
        });

    assertThat(restored).containsExactly("lock", "open");
  }

  @Test
  void norThoughOneIsRedrivenToBehindALaterOne() throws Exception {
    List<String> restored =
        bodiesRestoredIf(client -> {
          report(client, "a", Outcome.Action.FAIL_PERMANENTLY, 0);
          client.enqueue(message(3, "close"));
          client.admin().redrive(Selections.all()).run();
        });

    assertThat(restored).containsExactly("lock", "open");
  }

  /** With an ID as SQS gives it. */
  private static JobRequest message(int number, String body) {
    return JobRequest.of("t", body).queue("a").id("a:" + number).orderKey("door");
  }

  private List<String> bodiesRestoredIf(Consumer<Tidewater> duringBackup) throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      old.client().enqueue(message(1, "lock"));
      old.client().enqueue(message(2, "open"));
      var out = new ByteArrayOutputStream();
      var ran = new AtomicBoolean();
      LongConsumer once =
          _ -> {
            if (!ran.getAndSet(true)) {
              duringBackup.accept(old.client());
            }
          };
      old.client().admin().backups().write(out, once);

      List<String> bodies = new ArrayList<>();
      var leases = fresh.client().leases();
      for (long left = restore(fresh, out.toByteArray(), false); left > 0; left--) {
        var next = leases.lease("a", List.of(), 1, 30_000, 30_000).jobs().join().getFirst();
        bodies.add(new String(next.job().payload(), UTF_8));
        leases.report(List.of(new Outcome(next.lease(), Outcome.Action.COMPLETE, "", 0))).join();
      }
      return bodies;
    }
  }

  @Test
  void aKeyHasNoHoleThoughItsRedrivenJobFinishesBeforeItIsFound() throws Exception {
    try (DatedNode old = start("old")) {
      Tidewater client = old.client();
      enqueue(client, 3, _ -> JobRequest.of("t", "").queue("o").orderKey("row"));
      var calls = new AtomicInteger();
      LongConsumer meanwhile =
          _ -> {
            if (calls.incrementAndGet() == 1) {
              report(client, "o", Outcome.Action.FAIL_PERMANENTLY, 0);
              client.admin().redrive(Selections.all()).run();
            } else if (calls.get() == 2) {
              IntStream.range(0, 3).forEach(_ -> report(client, "o", Outcome.Action.COMPLETE, 0));
            }
          };

      assertThat(client.admin().backups().write(OutputStream.nullOutputStream(), meanwhile).jobs())
          .isEqualTo(3);
    }
  }

  @Test
  void aClusterThatIsBehindWithItsTicksIsBackedUpWithAllOfThem() throws Exception {
    NewJob tick = new NewJob("", "cron", "t", 0, 0, Map.of(), new byte[0]);
    Instant later = Sample.WRITTEN_AT.plus(Duration.ofMinutes(50));
    long setAtMillis;
    try (DatedNode old = start("old")) {
      old.client().admin().putSchedule("s", new Schedule("", "UTC", 100, tick));
      setAtMillis = old.client().admin().stats(false).timeMillis();
    }
    try (DatedNode fresh = DatedNode.start(folder.resolve("fresh"), later);
        DatedNode old = DatedNode.start(folder.resolve("old"), later)) {
      restore(fresh, backUp(old), false);

      Admin after = fresh.client().admin();
      Set<String> missing = new HashSet<>();
      for (long at = later.toEpochMilli(); at > setAtMillis; at -= 100) {
        missing.add(Schedule.jobIdOf("s", at));
      }
      for (String cursor = ""; cursor != null; ) {
        JobPage page =
            after
                .async()
                .step(Operation.LIST_WAITING, Selections.all(), false, 4_000, cursor)
                .join();
        page.jobs().forEach(view -> missing.remove(view.job().id()));
        cursor = page.cursor();
      }
      assertThat(missing.size()).as("ticks with no job").isZero();
      assertThat(after.stats(false).dead()).isZero();
    }
  }

  @Test
  void soIsOneWhoseQuotaKeepsItFromMakingAny() throws Exception {
    checkTicksOwedAtTheQuota(ServerConfig.alone(folder.resolve("old"), 128 << 20));
  }

  private void checkTicksOwedAtTheQuota(ServerConfig config) throws Exception {
    NewJob tick = new NewJob("", "cron", "t", 0, 0, Map.of(), new byte[0]);
    Instant later = Sample.WRITTEN_AT.plus(Duration.ofHours(5));
    byte[] filler = new byte[500_000];
    new Random(1).nextBytes(filler);
    try (DatedNode old = DatedNode.start(config, "", Sample.WRITTEN_AT)) {
      old.client().admin().putSchedule("s", new Schedule("", "UTC", 3_600_000, tick));
      Receipt last;
      do {
        last = old.client().submit(new NewJob("", "q", "t", 0, 0, Map.of(), filler)).join();
      } while (last.status() == Receipt.Status.SAVED);
    }
    var roomier = ServerConfig.alone(folder.resolve("fresh"), 256 << 20);
    try (DatedNode fresh = DatedNode.start(roomier, "", later);
        DatedNode old = DatedNode.start(config, "", later)) {
      restore(fresh, backUp(old), false);

      for (int hours = 0; hours < 4; hours++) {
        Instant at = later.truncatedTo(ChronoUnit.HOURS).minus(Duration.ofHours(hours));
        String id = Schedule.jobIdOf("s", at.toEpochMilli());
        assertThat(old.client().admin().lookUp(id)).isEmpty();
        assertThat(fresh.client().admin().lookUp(id)).isPresent();
      }
    }
  }

  @Test
  void aDeletedQueuesDeadLetterHoldsNoIdAfterARestore() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Policy remembering = Policy.EMPTY.withRemember(3_600_000L);
      set(old, "default", "*", remembering);
      JobRequest job = JobRequest.of("t", "").id("j");
      old.client().enqueue(job);
      report(old.client(), "default", Outcome.Action.FAIL_PERMANENTLY, 0);
      long enqueuedAt = old.client().admin().lookUp("j").orElseThrow().job().enqueuedAtMillis();
      String after = Long.toString(enqueuedAt + 1);
      set(old, "default", "*", remembering.withLabels(Map.of(SqsLabels.LAST_DELETED, after)));

      restore(fresh, backUp(old), false);

      assertThat(fresh.client().admin().stats(false).dead()).isEqualTo(1);
      assertThat(fresh.client().enqueue(job).status()).isEqualTo(Receipt.Status.SAVED);
    }
  }

  @Test
  void largeResultsAreBackedUpInSmallParts() throws Exception {
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      set(old, "default", "*", Policy.EMPTY.withKeepFinished(3_600_000L));
      enqueue(old.client(), 200, _ -> JobRequest.of("t", ""));
      for (int left = 200; left > 0; ) {
        List<Outcome> outcomes =
            old
                .client()
                .leases()
                .lease("default", List.of(), 10, 60_000, 1_000)
                .jobs()
                .join()
                .stream()
                .map(job ->
                    Outcome.of(job.lease(), Outcome.Action.COMPLETE).withResult(new byte[64 << 10]))
                .toList();
        old.client().leases().report(outcomes).join();
        left -= outcomes.size();
      }
      var out = new ByteArrayOutputStream();
      List<Integer> sizes = new ArrayList<>();

      old.client().admin().backups().write(out, _ -> sizes.add(out.size()));

      assertThat(sizes).anyMatch(bytes -> bytes > 64 << 10 && bytes < 150 * (64 << 10));
      restore(fresh, out.toByteArray(), false);
      assertThat(fresh.client().admin().stats(false).finished().records()).isEqualTo(200);
    }
  }

  @Test
  void aCheckNamesTheLimitThatABackupLacks() throws Exception {
    Path file = Path.of("src/test/resources/formats/lacks-limit.backup");
    try (DatedNode fresh = start("fresh");
        InputStream in = Files.newInputStream(file)) {
      Admin admin = fresh.client().admin();
      assertThatThrownBy(() -> admin.backups().check(in, false)).hasMessageContaining("limit db");
      admin.putLimit("db", new Limit(5, 2));
      admin.backups().restore(file, false, _ -> {});
      assertThat(admin.policy("q", "t").own().limit()).isEqualTo("db");
    }
  }

  @Test
  void aRestoreThatCouldDoHarmChangesNothing() throws Exception {
    Path file = folder.resolve("backup");
    try (DatedNode old = startSample();
        DatedNode fresh = start("fresh")) {
      Admin before = old.client().admin();
      Admin after = fresh.client().admin();
      before.backups().write(file, _ -> {});
      byte[] whole = Files.readAllBytes(file);
      byte[] flipped = whole.clone();
      flipped[whole.length - 100] ^= 1;

      assertThatThrownBy(() -> before.backups().write(file, _ -> {}))
          .isInstanceOf(IOException.class);
      assertThatThrownBy(() -> before.backups().restore(file, false, _ -> {}))
          .hasMessageContaining("very cluster");
      for (byte[] bad : List.of(flipped, Arrays.copyOf(whole, whole.length - 11), new byte[0])) {
        Path other = Files.write(folder.resolve("bad"), bad);
        assertThatThrownBy(() -> after.backups().restore(other, false, _ -> {}))
            .isInstanceOf(IOException.class);
      }
      fresh.client().enqueue(JobRequest.of("t", ""));
      assertThatThrownBy(() -> after.backups().restore(file, false, _ -> {}))
          .hasMessageContaining("has jobs");

      assertThat(after.stats(false).unfinished()).isOne();
      assertThat(after.policies()).isEmpty();
    }
  }
}
