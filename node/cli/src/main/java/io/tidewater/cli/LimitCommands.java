package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.DefinitionForms;
import io.tidewater.protocol.Defined;
import io.tidewater.protocol.Limit;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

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
  static final class ListLimits extends ClientCommand {
    @Override
    boolean run(Tidewater client) {
      Defined defined = client.admin().async().definitions("").join();
      output.print(DefinitionForms.limits(defined), tableOf(defined));
      return true;
    }
  }

  @Command(name = "set", header = "Define or replace a shared limit.")
  static final class Put extends ClientCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Option(names = "--rate", paramLabel = "N", description = "Jobs started a second.")
    private @Nullable Double rate;

    @Option(names = "--concurrency", paramLabel = "N", description = "Jobs running at once.")
    private @Nullable Integer concurrency;

    @Override
    boolean run(Tidewater client) {
      if ((rate != null && rate <= 0) || (concurrency != null && concurrency <= 0)) {
        throw new UserError("--rate and --concurrency must be above 0; leave one out for no limit");
      }
      var limit = new Limit(rate == null ? 0 : rate, concurrency == null ? 0 : concurrency);
      Defined defined = client.admin().async().putLimit(name, limit).join();
      output.print(
          Objects.requireNonNullElse(
              DefinitionForms.limit(defined, name), DefinitionForms.deleted(name)),
          tableOf(defined));
      return true;
    }
  }

  @Command(name = "delete", header = "Delete a limit that no policy names.")
  static final class Delete extends ClientCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Override
    boolean run(Tidewater client) {
      client.admin().deleteLimit(name);
      output.print(DefinitionForms.deleted(name), "Deleted.");
      return true;
    }
  }
}
