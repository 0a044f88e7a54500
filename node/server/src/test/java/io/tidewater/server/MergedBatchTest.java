package io.tidewater.server;

import static io.tidewater.server.BackupTest.enqueue;
import static io.tidewater.server.BackupTest.report;
import static io.tidewater.server.BackupTest.restore;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Outcome;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A merged final job awaits no part that completed while the backup ran. */
@Timeout(120)
class MergedBatchTest {
  /** More than a backup reads in one step. */
  private static final int JOBS_BETWEEN = 5_000;

  @TempDir Path folder;

  private DatedNode start(String name) throws Exception {
    return DatedNode.start(folder.resolve(name), Sample.WRITTEN_AT.plus(Duration.ofMinutes(10)));
  }

  @Test
  void aPartThatCompletedAfterItsFinalJobWasReadCounts() throws Exception {
    var backup = new ByteArrayOutputStream();
    try (DatedNode old = start("old")) {
      Tidewater client = old.client();
      var batch = client.batch(JobRequest.of("final", "").queue("finals").id("f"));
      enqueue(client, JOBS_BETWEEN, _ -> JobRequest.of("filler", ""));
      batch.add(JobRequest.of("part", "").queue("parts"));
      batch.finish();
      var isFirstStep = new AtomicBoolean(true);
      client
          .admin()
          .backups()
          .write(
              backup,
              _ -> {
                if (isFirstStep.getAndSet(false)) {
                  report(client, "parts", Outcome.Action.COMPLETE, 0);
                }
              });
    }

    try (DatedNode live = start("live")) {
      assertThat(restore(live, backup.toByteArray(), true)).isEqualTo(JOBS_BETWEEN + 1);
      live.client().admin().redrive(Selections.queue("finals").onlySalvaged()).run();

      var due = live.client().leases().lease("finals", List.of(), 1, 10_000, 10_000).jobs().join();
      assertThat(due).hasSize(1);
      assertThat(requireNonNull(due.getFirst().job().batch()).progress().completed()).isOne();
    }
  }
}
