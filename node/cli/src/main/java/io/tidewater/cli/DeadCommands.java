package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.protocol.Excerpt;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.ShardRequest;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "dead",
    header = "List, redrive and delete dead letters.",
    subcommands = {
      DeadCommands.ListDead.class,
      DeadCommands.Redrive.class,
      DeadCommands.Delete.class
    })
final class DeadCommands {
  @Command(
      name = "list",
      header = "List dead letters with their last errors.",
      description = "With --json each is a line, payload included.")
  static final class ListDead extends ClientCommand {
    private static final int PAGE_JOBS = 500;
    private static final int TABLE_JOBS = 100;
    private static final int ERROR_CHARS = 80;

    @Mixin private final SelectionOptions selection = new SelectionOptions();

    @Option(names = "--limit", paramLabel = "N", description = "Default: 100, or all with --json.")
    private @Nullable Integer limit;

    @Override
    boolean run(Tidewater client) {
      long left = limit != null ? limit : output.isJson() ? Long.MAX_VALUE : TABLE_JOBS;
      if (left < 1) {
        throw new UserError("--limit must be at least 1, got " + limit);
      }
      Table table = new Table("KEY", "ID", "QUEUE", "TYPE", "ATTEMPTS", "DIED", "ERROR");
      String cursor = null;
      do {
        var page =
            client
                .admin()
                .listDead(selection.toSelection(), (int) Math.min(left, PAGE_JOBS), cursor);
        for (JobView dead : page.jobs()) {
          if (output.isJson()) {
            output.print(JobForms.of(dead), "");
          } else {
            table.add(
                dead.key(),
                dead.job().id(),
                dead.job().queue(),
                dead.job().type(),
                dead.attempts(),
                Instant.ofEpochSecond(dead.atMillis() / 1000),
                Excerpt.of(dead.lastError(), ERROR_CHARS));
          }
        }
        left -= page.jobs().size();
        cursor = page.cursor();
      } while (cursor != null && left > 0);
      if (!output.isJson()) {
        output.print(
            _ -> {}, table + (cursor == null ? "" : "\nThere may be more; raise --limit."));
      }
      return true;
    }
  }

  @Command(
      name = "redrive",
      header = "Run dead letters again, from attempt 1.",
      description = "One whose ID is in use stays dead.")
  static final class Redrive extends BulkCommand {
    Redrive() {
      super(ShardRequest.Operation.REDRIVE, "redriven");
    }
  }

  @Command(name = "delete", header = "Remove dead letters for good.")
  static final class Delete extends BulkCommand {
    Delete() {
      super(ShardRequest.Operation.DELETE_DEAD, "deleted");
    }
  }
}
