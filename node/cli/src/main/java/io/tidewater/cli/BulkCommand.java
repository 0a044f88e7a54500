package io.tidewater.cli;

import io.tidewater.client.BulkOperation;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.cluster.UnknownQueues;
import io.tidewater.protocol.Operation;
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
    BulkOperation bulk =
        client.admin().async().bulk(operation, selection.toSelection()).dryRun(dryRun);
    if (rate != null) {
      bulk = bulk.rate(rate);
    }
    carryOut(bulk);
    String queue = selection.toSelection().queue();
    boolean removes = operation == Operation.PURGE || operation == Operation.DELETE_DEAD;
    if (removes
        && bulk.count() == 0
        && UnknownQueues.includes(client.admin().async(), queue).join()) {
      throw new UserError(UnknownQueues.describe(queue));
    }
    return true;
  }

  private void carryOut(BulkOperation bulk) {
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<Void> reported = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              if (!reported.isDone()) {
                stopped.set(true);
                bulk.stop();
                reported.completeOnTimeout(null, 5, TimeUnit.SECONDS).join();
              }
            }));
    boolean ended = false;
    try (var _ = new Progress(dryRun ? "counted" : verb, bulk::count)) {
      bulk.run();
      ended = true;
    } finally {
      boolean whole = ended && !stopped.get();
      output.print(
          json -> {
            json.writeNumberProperty(verb, bulk.count())
                .writeBooleanProperty("dry_run", dryRun)
                .writeBooleanProperty("finished", whole);
            if (bulk.skipped() > 0) {
              json.writeNumberProperty("skipped", bulk.skipped());
            }
          },
          String.format(
              Locale.ROOT,
              "%,d %s%s%s%s",
              bulk.count(),
              dryRun ? "would be " : "",
              verb,
              whole ? "" : " before it stopped",
              bulk.skipped() == 0
                  ? ""
                  : String.format(
                      Locale.ROOT,
                      "; %,d skipped, as the ID is in use, or the job was or may have been replaced or completed",
                      bulk.skipped())));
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
