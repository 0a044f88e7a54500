package io.tidewater.cli;

import io.tidewater.cli.outbox.Database;
import io.tidewater.cli.outbox.OutboxMetrics;
import io.tidewater.cli.outbox.OutboxRelay;
import io.tidewater.cli.outbox.Schema;
import io.tidewater.client.Tidewater;
import io.tidewater.transport.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "outbox",
    header = "Enqueue jobs inside PostgreSQL transactions.",
    subcommands = {OutboxCommands.Init.class, OutboxCommands.Run.class})
final class OutboxCommands {
  private static final String UNDEFINED_TABLE = "42P01";

  abstract static class OnDatabase implements Callable<Integer> {
    @Option(
        names = "--postgres",
        paramLabel = "URL",
        description = "Such as postgres://USER@HOST/DATABASE (default: $TIDEWATER_POSTGRES).")
    private String url = Objects.requireNonNullElse(System.getenv("TIDEWATER_POSTGRES"), "");

    @Override
    public Integer call() throws IOException, InterruptedException {
      try {
        run(database());
        return 0;
      } catch (SQLException e) {
        throw new UserError(
            UNDEFINED_TABLE.equals(e.getSQLState())
                ? "the database has no outbox; run `tidewater outbox init` first"
                : "PostgreSQL: " + e.getMessage());
      }
    }

    private Database database() {
      try {
        return new Database(url, System.getenv());
      } catch (IllegalArgumentException e) {
        throw UserError.misuse("--postgres " + e.getMessage());
      }
    }

    abstract void run(Database database) throws SQLException, IOException, InterruptedException;
  }

  @Command(
      name = "init",
      header = "Make the function tidewater_enqueue(job jsonb), and its tables.")
  static final class Init extends OnDatabase {
    @Mixin private final Output output = new Output();

    @Override
    void run(Database database) throws SQLException, IOException {
      Schema.create(database);
      output.print(
          out -> out.writeStringProperty("function", "tidewater_enqueue"),
          "The function tidewater_enqueue(job jsonb) is ready.");
    }
  }

  @Command(
      name = "run",
      header = "Make a job of each committed row, until interrupted.",
      description = "Of several relays one works, and the others stand by.")
  static final class Run extends OnDatabase {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--metrics", paramLabel = "HOST:PORT", description = "Serve /metrics there.")
    private @Nullable String metrics;

    @Override
    void run(Database database) throws SQLException, IOException, InterruptedException {
      try (Tidewater client = cluster.client().build()) {
        var relay = new OutboxRelay(database, client, System.err::println);
        if (metrics != null) {
          InetSocketAddress named = Addresses.parse(metrics);
          OutboxMetrics.serve(
              new InetSocketAddress(named.getHostString(), named.getPort()), database, relay);
        }
        relay.run();
      }
    }
  }
}
