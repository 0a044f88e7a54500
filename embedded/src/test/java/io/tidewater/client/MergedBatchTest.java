package io.tidewater.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.embedded.EmbeddedTidewater;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A merged final job awaits no part whose completion was on its way to it at the backup's cut. That
 * lasts only milliseconds, so this lies in the client's package, to write such a backup.
 */
@Timeout(120)
class MergedBatchTest {
  private static final int JOBS_BETWEEN = 5_000;

  @Test
  void aCompletionThatComesLongBeforeItsFinalJobCounts() throws IOException {
    byte[] backup = withItsPartCompleted(backUpABatchOfOne());

    try (var live = EmbeddedTidewater.start()) {
      Admin admin = live.client().admin();
      assertThat(admin.backups().restore(new ByteArrayInputStream(backup), true, _ -> {}))
          .isEqualTo(JOBS_BETWEEN + 1);
      admin.redrive(Selections.queue("finals").onlySalvaged()).run();

      var due = live.client().leases().lease("finals", List.of(), 1, 10_000, 10_000).jobs().join();
      assertThat(due).hasSize(1);
      assertThat(requireNonNull(due.getFirst().job().batch()).progress().completed()).isOne();
    }
  }

  private static byte[] backUpABatchOfOne() throws IOException {
    try (var old = EmbeddedTidewater.start()) {
      Tidewater client = old.client();
      var batch = client.batch(JobRequest.of("final", "").queue("finals").id("f"));
      IntStream.range(0, JOBS_BETWEEN)
          .mapToObj(_ -> client.enqueueAsync(JobRequest.of("filler", "")))
          .toList()
          .forEach(CompletableFuture::join);
      batch.add(JobRequest.of("part", "").queue("parts"));
      batch.finish();
      var out = new ByteArrayOutputStream();
      client.admin().backups().write(out, _ -> {});
      return out.toByteArray();
    }
  }

  /** The part is then a debt at the start, and the final job comes last. */
  private static byte[] withItsPartCompleted(byte[] backup) throws IOException {
    var reader = new BackupReader(new ByteArrayInputStream(backup));
    List<JobView> all = new ArrayList<>();
    reader.forEachPart(all::addAll, _ -> {});
    JobView last = inQueue("finals", all).getFirst();
    BatchHandle batch = requireNonNull(last.job().handle());
    Job part = PartId.bareJobOf(batch, 0);
    JobView debt = JobView.ofDebt(new JobKey(JobKey.hashOf(part.id()), 0), part, PartEnd.COMPLETED);

    var out = new ByteArrayOutputStream();
    BackupFile.writeStart(out, reader.start());
    for (List<JobView> page : List.of(List.of(debt), inQueue("default", all), List.of(last))) {
      BackupFile.write(out, new BackupFile.Jobs(page.stream().map(BackupFile.Kept::of).toList()));
    }
    BackupFile.write(out, new BackupFile.End(all.size()));
    return out.toByteArray();
  }

  private static List<JobView> inQueue(String queue, List<JobView> views) {
    return views.stream().filter(view -> view.job().queue().equals(queue)).toList();
  }
}
