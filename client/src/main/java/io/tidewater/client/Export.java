package io.tidewater.client;

import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Reads a cluster's jobs into one backup. Blocking. */
final class Export implements BackedUpLines.Source {
  private static final int JOBS_PER_PART = 4_096;

  private final Engine engine;
  private final Admin admin;
  private final OutputStream out;
  private final LongConsumer progress;
  private long written;
  private long damaged;

  Export(Engine engine, Admin admin, OutputStream out, LongConsumer progress) {
    this.engine = engine;
    this.admin = admin;
    this.out = out;
    this.progress = progress;
  }

  /** The folder is for a temporary file. */
  Backups.Summary run(Path folder) throws IOException {
    try (var lines = new BackedUpLines(folder)) {
      forEachPage(
          Operation.EXPORT,
          page -> {
            lines.add(page.stream().filter(BackedUpLines::isInLine).toList());
            write(page.stream().filter(view -> !BackedUpLines.isInLine(view)).toList());
          });
      lines.drain(this, this::write);
    }
    // These come last, so that a job which finishes meanwhile is in the backup in one form or both.
    forEachPage(Operation.EXPORT_FINISHED, this::write);
    return new Backups.Summary(written, damaged);
  }

  private void forEachPage(Operation operation, Backups.PartVisitor visitor) throws IOException {
    for (String cursor = ""; cursor != null; ) {
      JobPage page = read(new Sweep(operation, Selections.all(), false), cursor);
      visitor.visit(page.jobs());
      cursor = page.cursor();
    }
  }

  private JobPage read(Sweep sweep, String cursor) {
    return engine.await(() -> engine.call(core -> core.sweep(sweep, JOBS_PER_PART, cursor)));
  }

  private void write(List<JobView> page) throws IOException {
    List<BackupFile.Kept> jobs =
        page.stream().filter(view -> !view.job().id().isEmpty()).map(BackupFile.Kept::of).toList();
    BackupFile.write(out, new BackupFile.Jobs(jobs));
    written += jobs.size();
    damaged += page.size() - jobs.size();
    progress.accept(written);
  }

  @Override
  public List<JobView> readAgain(List<JobKey> keys) {
    Sweep sweep =
        new Sweep(Operation.EXPORT, new Selection("", "", 0, Long.MAX_VALUE, keys), false);
    List<JobView> jobs = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JobPage page = read(sweep, cursor);
      jobs.addAll(page.jobs());
      cursor = page.cursor();
    }
    return jobs;
  }

  /** A redriven job is found by its ID. A message that SQS has moved has another. */
  @Override
  public List<JobView> mayCarryOn(List<JobView> gone) {
    Set<String> moving = gone.isEmpty() ? Set.of() : queuesThatMoveMessages();
    List<CompletableFuture<Optional<JobView>>> found =
        gone.stream()
            .map(view -> admin.async().lookUp(view.job().queue(), view.job().id()))
            .toList();
    List<JobView> kept = new ArrayList<>();
    for (int i = 0; i < gone.size(); i++) {
      JobView copy = gone.get(i);
      CompletableFuture<Optional<JobView>> answer = found.get(i);
      boolean isRedriven =
          engine
              .await(() -> answer)
              .filter(now -> now.end() == null && now.job().redrivenFromMillis() != null)
              .isPresent();
      if (isRedriven || moving.contains(copy.job().queue())) {
        kept.add(copy);
      }
    }
    return kept;
  }

  private Set<String> queuesThatMoveMessages() {
    Set<String> queues = new HashSet<>();
    admin
        .policies()
        .forEach((name, policy) -> {
          if (policy.labels() != null && policy.labels().containsKey("sqs:RedrivePolicy")) {
            queues.add(name.queue());
          }
        });
    return queues;
  }
}
