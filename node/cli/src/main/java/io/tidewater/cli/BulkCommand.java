package io.tidewater.cli;

import io.tidewater.client.BulkOperation;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.cluster.UnknownQueues;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** An operation on many jobs, with a dry run and progress. Ctrl-C stops it between two steps. */
abstract class BulkCommand extends ClientCommand {
  @Mixin private final SelectionOptions selection = new SelectionOptions();

  @Option(names = "--all", description = "Every queue. Needed without --queue or --key.")
  private boolean all;

  @Option(
      names = {"-n", "--dry-run"},
      description = "Count the jobs, and change nothing.")
  private boolean dryRun;

  @Option(names = "--rate", paramLabel = "N", description = "At most so many jobs a second.")
  private @Nullable Double rate;

  private final Operation operation;
  private final String verb;

  /** {@code verb} is a past participle, and also names the count in JSON. */
  BulkCommand(Operation operation, String verb) {
    this.operation = operation;
    this.verb = verb;
  }

  @Override
  boolean run(Tidewater client) {
    if (selection.spansEveryQueue() && !all) {
      throw UserError.misuse("say which jobs, with --queue or --key, or --all for every queue");
    }
    List<Selection> selections =
        operation == Operation.REDRIVE
            ? BatchTree.withInnerBatches(client.admin(), selection.toSelection())
            : List.of(selection.toSelection());
    List<BulkOperation> bulks = new ArrayList<>();
    for (Selection each : selections) {
      BulkOperation bulk = client.admin().async().bulk(operation, each).dryRun(dryRun);
      bulks.add(rate == null ? bulk : bulk.rate(rate));
    }
    carryOut(bulks);
    String queue = selection.toSelection().queue();
    boolean removes = operation == Operation.PURGE || operation == Operation.DELETE_DEAD;
    if (removes
        && countOf(bulks) == 0
        && UnknownQueues.includes(client.admin().async(), queue).join()) {
      throw new UserError(UnknownQueues.describe(queue));
    }
    return true;
  }

  private static long countOf(List<BulkOperation> bulks) {
    return bulks.stream().mapToLong(BulkOperation::count).sum();
  }

  private void carryOut(List<BulkOperation> bulks) {
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<Void> reported = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              if (!reported.isDone()) {
                stopped.set(true);
                bulks.forEach(BulkOperation::stop);
                reported.completeOnTimeout(null, 5, TimeUnit.SECONDS).join();
              }
            }));
    boolean ended = false;
    try (var _ = new Progress(dryRun ? "counted" : verb, () -> countOf(bulks))) {
      bulks.stream().takeWhile(_ -> !stopped.get()).forEach(BulkOperation::run);
      ended = true;
    } finally {
      boolean whole = ended && !stopped.get();
      long skipped = bulks.stream().mapToLong(BulkOperation::skipped).sum();
      output.print(
          json -> {
            json.writeNumberProperty(verb, countOf(bulks))
                .writeBooleanProperty("dry_run", dryRun)
                .writeBooleanProperty("finished", whole);
            if (skipped > 0) {
              json.writeNumberProperty("skipped", skipped);
            }
          },
          String.format(
              Locale.ROOT,
              "%,d %s%s%s%s",
              countOf(bulks),
              dryRun ? "would be " : "",
              verb,
              whole ? "" : " before it stopped",
              skipped == 0
                  ? ""
                  : String.format(
                      Locale.ROOT,
                      "; %,d skipped, as the ID is in use, or the job was or may have been replaced or completed",
                      skipped)));
      reported.complete(null);
    }
  }

  @Command(name = "purge", header = "Remove unfinished jobs for good.")
  static final class Purge extends BulkCommand {
    Purge() {
      super(Operation.PURGE, "purged");
    }
  }

  @Command(name = "retry-now", header = "End the wait of jobs that are in backoff.")
  static final class RetryNow extends BulkCommand {
    RetryNow() {
      super(Operation.RETRY_NOW, "retried");
    }
  }
}
