package io.tidewater.cli.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Serves a relay's metrics. It asks the database itself, so they are true while the relay is stuck.
 */
public final class OutboxMetrics {
  /** Half of the time for which Prometheus waits by default. */
  private static final long DATABASE_SECONDS_MAX = 5;

  private static final String BACKLOG =
      """
      SELECT count(*), coalesce(extract(epoch FROM clock_timestamp() - min(added_at)), 0),
        (SELECT count(*) FROM tidewater_outbox_invalid)
      FROM tidewater_outbox
      """;

  /**
   * @param lagSeconds the age of the first row that waits, or 0
   */
  private record Backlog(long waiting, double lagSeconds, long invalid) {}

  private final Database database;
  private final OutboxRelay relay;
  private @Nullable FutureTask<Backlog> count;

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

  /** Scrapes share one, so that callers cannot use up the database's connections. */
  private synchronized FutureTask<Backlog> currentCount() {
    if (count == null || count.isDone()) {
      count = new FutureTask<>(this::countRows);
      Thread.startVirtualThread(count);
    }
    return count;
  }

  private Backlog countRows() throws SQLException {
    try (Sql sql = database.beginTransaction()) {
      Backlog backlog =
          sql.one(BACKLOG, row -> new Backlog(row.getLong(1), row.getDouble(2), row.getLong(3)));
      sql.connection().commit();
      return backlog;
    }
  }

  private String text() {
    String own =
        metric("active", "gauge", "1 if this relay has the lock", relay.isActive() ? 1 : 0)
            + metric(
                "relayed_total",
                "counter",
                "Rows that this relay has made jobs of",
                relay.relayed());
    String up = "1 if the database answered this scrape";
    try {
      Backlog backlog = currentCount().get(DATABASE_SECONDS_MAX, TimeUnit.SECONDS);
      return own
          + metric("database_up", "gauge", up, 1)
          + metric(
              "lag_seconds", "gauge", "The age of the oldest row that waits", backlog.lagSeconds())
          + metric(
              "waiting_rows", "gauge", "Committed rows that are not yet jobs", backlog.waiting())
          + metric("invalid_rows", "gauge", "Rows that were set aside", backlog.invalid());
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      return own + metric("database_up", "gauge", up, 0);
    }
  }

  private static String metric(String name, String type, String help, Number value) {
    return "# HELP %1$s %2$s\n# TYPE %1$s %3$s\n%1$s %4$s\n"
        .formatted("tidewater_outbox_" + name, help, type, value);
  }
}
