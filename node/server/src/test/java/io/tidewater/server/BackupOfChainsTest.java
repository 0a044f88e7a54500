package io.tidewater.server;

import static io.tidewater.server.BackupTest.enqueue;
import static io.tidewater.server.BackupTest.restore;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Chains go on between a backup's pages. Each step makes two more, so the restored cluster must end
 * every path of each tree exactly once.
 */
@Timeout(120)
class BackupOfChainsTest {
  private static final int TREES = 24;
  private static final int DEPTH = 4;
  private static final int JOBS_BETWEEN_TREES = 600;

  @TempDir Path folder;

  private DatedNode start(String name) throws Exception {
    return DatedNode.start(folder.resolve(name), Sample.WRITTEN_AT);
  }

  @ParameterizedTest(name = "with order keys: {0}")
  @ValueSource(booleans = {false, true})
  void noStepIsLostAndNoneIsMadeTwice(boolean isOrdered) throws Exception {
    var backup = new ByteArrayOutputStream();
    var random = new Random(1);
    try (DatedNode old = start("old")) {
      Tidewater client = old.client();
      for (int tree = 0; tree < TREES; tree++) {
        JobRequest root = step(tree + ":");
        client.enqueue(isOrdered ? root.orderKey("key" + tree) : root);
        enqueue(client, JOBS_BETWEEN_TREES, _ -> JobRequest.of("filler", ""));
      }
      List<Delivery> running = new ArrayList<>();
      // A backup that followed every follow-up would never see the end of this one.
      client.enqueue(JobRequest.of("t", "").queue("endless"));
      client
          .admin()
          .backups()
          .write(
              backup,
              _ -> {
                complete(
                    client,
                    lease(client, "endless", 5_000).getFirst(),
                    JobRequest.of("t", "").queue("endless"));
                for (int round = 0; round < 3; round++) {
                  running.addAll(lease(client, "steps", 50));
                  for (Delivery job : List.copyOf(running)) {
                    if (random.nextInt(12) == 0) {
                      running.remove(job);
                      run(client, job);
                    }
                  }
                }
              });
    }

    try (DatedNode fresh = start("fresh")) {
      Tidewater client = fresh.client();
      restore(fresh, backup.toByteArray(), false);
      for (var due = lease(client, "steps", 1_500);
          !due.isEmpty();
          due = lease(client, "steps", 1_500)) {
        due.forEach(job -> run(client, job));
      }
      List<String> ends = new ArrayList<>();
      for (var due = lease(client, "ends", 1_000);
          !due.isEmpty();
          due = lease(client, "ends", 1_000)) {
        due.forEach(job -> ends.add(new String(job.job().payload(), UTF_8)));
        client.leases().report(due.stream().map(BackupOfChainsTest::completion).toList()).join();
      }

      // A step whose lease was on record waits for that to end, and stands for all its paths.
      for (JobView step : waitingIn(client, "steps")) {
        assertThat(step.state()).isEqualTo(JobView.State.DELAYED);
        addEnds(new String(step.job().payload(), UTF_8), ends);
      }

      assertThat(ends).doesNotHaveDuplicates().hasSize(TREES << DEPTH);
      assertThat(waitingIn(client, "endless")).hasSize(1);
    }
  }

  @Test
  void aStepThatIsSavedAsTheBackupBeginsIsNotTakenWithItsFollowUp() throws Exception {
    var backup = new ByteArrayOutputStream();
    try (DatedNode old = start("old")) {
      Tidewater client = old.client();
      client.enqueue(step("ordered:").orderKey("key"));
      client.admin().backups().write(new ByteArrayOutputStream(), _ -> {});
      var hasRead = new AtomicBoolean();
      CompletableFuture<Integer> saved =
          CompletableFuture.supplyAsync(() -> 1 + enqueueStepsUntil(client, hasRead));
      client
          .admin()
          .backups()
          .write(
              backup,
              _ -> {
                if (!hasRead.getAndSet(true)) {
                  repeatSteps(client, saved.join());
                }
              });
    }

    try (DatedNode fresh = start("fresh")) {
      restore(fresh, backup.toByteArray(), false);
      assertThat(
              Stream.of("steps", "next")
                  .flatMap(queue -> waitingIn(fresh.client(), queue).stream())
                  .map(view -> new String(view.job().payload(), UTF_8)))
          .contains("ordered:")
          .doesNotHaveDuplicates();
    }
  }

  private static int enqueueStepsUntil(Tidewater client, AtomicBoolean stop) {
    List<CompletableFuture<?>> sent = new ArrayList<>();
    while (!stop.get() && sent.size() < 2_000) {
      sent.add(client.enqueueAsync(step(sent.size() + ":")));
      LockSupport.parkNanos(20_000);
    }
    sent.forEach(CompletableFuture::join);
    return sent.size();
  }

  /** Completes so many steps, each with a follow-up in the queue "next" that has its payload. */
  private static void repeatSteps(Tidewater client, int count) {
    List<CompletableFuture<?>> sent = new ArrayList<>();
    while (sent.size() < count) {
      for (Delivery job : lease(client, "steps", 5_000)) {
        NewJob next = JobRequest.of("t", job.job().payload()).queue("next").toNewJob().withId("");
        sent.add(client.leases().complete(completion(job), List.of(next)));
      }
    }
    sent.forEach(CompletableFuture::join);
  }

  private static List<JobView> waitingIn(Tidewater client, String queue) {
    List<JobView> jobs = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      var page = client.admin().listWaiting(Selections.queue(queue), 1_000, cursor);
      jobs.addAll(page.jobs());
      cursor = page.cursor();
    }
    return jobs;
  }

  private static void addEnds(String path, List<String> ends) {
    if (isEnd(path)) {
      ends.add(path);
    } else {
      addEnds(path + "a", ends);
      addEnds(path + "b", ends);
    }
  }

  private static boolean isEnd(String path) {
    return path.length() - path.indexOf(':') > DEPTH;
  }

  private static JobRequest step(String path) {
    return JobRequest.of("t", path).queue(isEnd(path) ? "ends" : "steps");
  }

  private static void run(Tidewater client, Delivery job) {
    String path = new String(job.job().payload(), UTF_8);
    complete(client, job, step(path + "a"), step(path + "b"));
  }

  private static void complete(Tidewater client, Delivery job, JobRequest... next) {
    List<NewJob> jobs = Stream.of(next).map(each -> each.toNewJob().withId("")).toList();
    assertThat(client.leases().complete(completion(job), jobs).join().enqueued())
        .hasSize(next.length);
  }

  private static Outcome completion(Delivery job) {
    return Outcome.of(job.lease(), Outcome.Action.COMPLETE);
  }

  private static List<Delivery> lease(Tidewater client, String queue, long waitMillis) {
    return client.leases().lease(queue, List.of(), 100, waitMillis, 1_000_000).jobs().join();
  }
}
