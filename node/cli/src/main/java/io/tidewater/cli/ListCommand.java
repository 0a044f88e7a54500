package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.protocol.Excerpt;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints jobs, a page at a time. */
abstract class ListCommand extends ClientCommand {
  private static final int PAGE_JOBS = 500;
  private static final int TABLE_JOBS = 100;
  private static final int ERROR_CHARS = 80;

  @Mixin private final SelectionOptions selection = new SelectionOptions();

  @Option(names = "--limit", paramLabel = "N", description = "Default: 100, or all with --json.")
  private @Nullable Integer limit;

  private final String timeHeading;

  ListCommand(String timeHeading) {
    this.timeHeading = timeHeading;
  }

  abstract Operation operation();

  @Override
  boolean run(Tidewater client) {
    long left = limit != null ? limit : output.isJson() ? Long.MAX_VALUE : TABLE_JOBS;
    if (left < 1) {
      throw UserError.misuse("--limit must be at least 1, got " + limit);
    }
    Table table = new Table("KEY", "ID", "QUEUE", "TYPE", "ATTEMPTS", timeHeading, "ERROR");
    String cursor = null;
    do {
      var page =
          client
              .admin()
              .async()
              .step(
                  operation(),
                  selection.toSelection(),
                  false,
                  (int) Math.min(left, PAGE_JOBS),
                  cursor)
              .join();
      for (JobView view : page.jobs()) {
        if (output.isJson()) {
          output.print(JobForms.of(view), "");
        } else {
          table.add(
              view.key(),
              view.job().id(),
              view.job().queue(),
              view.job().type(),
              view.attempts(),
              view.state() == JobView.State.AWAITING
                  ? "after its parts"
                  : Instant.ofEpochSecond(view.atMillis() / 1000),
              Excerpt.of(view.lastError(), ERROR_CHARS));
        }
      }
      left -= page.jobs().size();
      cursor = page.cursor();
    } while (cursor != null && left > 0);
    if (!output.isJson()) {
      output.print(_ -> {}, table + (cursor == null ? "" : "\nThere may be more; raise --limit."));
    }
    return true;
  }
}
