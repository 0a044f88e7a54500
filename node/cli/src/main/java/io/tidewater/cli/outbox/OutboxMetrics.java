package io.tidewater.cli.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.util.concurrent.Executors;

/**
 * Serves a relay's metrics. It asks the database itself, so they are true while the relay is stuck.
 */
public final class OutboxMetrics {
  private final Database database;
  private final OutboxRelay relay;

  private OutboxMetrics(Database database, OutboxRelay relay) {
    this.database = database;
    this.relay = relay;
  }

  /** For as long as the process lives. */
  public static void serve(InetSocketAddress address, Database database, OutboxRelay relay)
      throws IOException {
    HttpServer server =
        HttpServer.create(address, 0, "/metrics", new OutboxMetrics(database, relay)::answer);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] text = text().getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
      exchange.sendResponseHeaders(200, text.length);
      exchange.getResponseBody().write(text);
    }
  }

  /** One at a time, so that callers cannot use up the database's connections. */
  private synchronized String text() {
    String own =
        metric("active", "gauge", "1 if this relay has the lock", relay.isActive() ? 1 : 0)
            + metric(
                "relayed_total",
                "counter",
                "Rows that this relay has made jobs of",
                relay.relayed());
    String up = "1 if the database answered this scrape";
    try (var tables = new OutboxTables(database)) {
      OutboxTables.Backlog backlog = tables.backlog();
      return own
          + metric("database_up", "gauge", up, 1)
          + metric(
              "lag_seconds", "gauge", "The age of the oldest row that waits", backlog.lagSeconds())
          + metric(
              "waiting_rows", "gauge", "Committed rows that are not yet jobs", backlog.waiting())
          + metric("invalid_rows", "gauge", "Rows that were set aside", backlog.invalid());
    } catch (SQLException e) {
      return own + metric("database_up", "gauge", up, 0);
    }
  }

  private static String metric(String name, String type, String help, Number value) {
    return "# HELP %1$s %2$s\n# TYPE %1$s %3$s\n%1$s %4$s\n"
        .formatted("tidewater_outbox_" + name, help, type, value);
  }
}
