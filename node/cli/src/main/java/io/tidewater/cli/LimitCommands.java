package io.tidewater.cli;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.gateway.json.DefinitionForms;
import io.tidewater.protocol.Defined;
import io.tidewater.protocol.Limit;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "limit",
    header = "Define limits that several types share.",
    description = "A type comes under one with `tidewater policy set QUEUE TYPE --limit NAME`.",
    subcommands = {
      LimitCommands.ListLimits.class,
      LimitCommands.Put.class,
      LimitCommands.Delete.class
    })
final class LimitCommands {
  private static final DefinitionCommands.Kind KIND =
      new DefinitionCommands.Kind(
          LimitCommands::tableOf,
          DefinitionForms::limits,
          DefinitionForms::limit,
          AsyncAdmin::deleteLimit);

  private static String tableOf(Defined defined) {
    Table table = new Table("NAME", "RATE", "CONCURRENCY");
    new TreeMap<>(defined.definitions().limits())
        .forEach((name, limit) ->
            table.add(
                name,
                limit.ratePerSecond() > 0 ? limit.ratePerSecond() + " a second" : "unlimited",
                limit.concurrency() > 0 ? Integer.toString(limit.concurrency()) : "unlimited"));
    return table.toString();
  }

  @Command(name = "list", header = "List the shared limits.")
  static final class ListLimits extends DefinitionCommands.ListAll {
    ListLimits() {
      super(KIND);
    }
  }

  @Command(name = "set", header = "Define or replace a shared limit.")
  static final class Put extends DefinitionCommands.Put {
    @Option(names = "--rate", paramLabel = "N", description = "Jobs started a second.")
    private @Nullable Double rate;

    @Option(names = "--concurrency", paramLabel = "N", description = "Jobs running at once.")
    private @Nullable Integer concurrency;

    Put() {
      super(KIND);
    }

    @Override
    CompletableFuture<Defined> put(AsyncAdmin admin, String name) {
      if ((rate != null && rate <= 0) || (concurrency != null && concurrency <= 0)) {
        throw UserError.misuse(
            "--rate and --concurrency must be above 0; leave one out for no limit");
      }
      var limit = new Limit(rate == null ? 0 : rate, concurrency == null ? 0 : concurrency);
      return admin.putLimit(name, limit);
    }
  }

  @Command(name = "delete", header = "Delete a limit that no policy names.")
  static final class Delete extends DefinitionCommands.Delete {
    Delete() {
      super(KIND);
    }
  }
}
