package io.tidewater.recipes;

import io.tidewater.client.JobRequest;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Jobs that exist only if a PostgreSQL transaction commits. The table is in outbox.sql. */
public final class Outbox {
  public static final String QUEUE = "events";

  private static final String OLDEST_ROWS =
      "SELECT * FROM outbox ORDER BY place LIMIT 200 FOR UPDATE SKIP LOCKED";

  private Outbox() {}

  /** Call this in the transaction whose work the job follows. */
  public static void add(Connection db, String type, String payload) throws SQLException {
    try (var insert = db.prepareStatement("INSERT INTO outbox (type, payload) VALUES (?, ?)")) {
      insert.setString(1, type);
      insert.setString(2, payload);
      insert.executeUpdate();
    }
  }

  /** The relay. It takes Tidewater's servers and a JDBC URL, and exits at any error. */
  public static void main(String[] args) throws SQLException, InterruptedException {
    try (Tidewater tidewater = Tidewater.connect(args[0]);
        Connection db = DriverManager.getConnection(args[1])) {
      tidewater.admin().changePolicy(QUEUE, "*", new PolicyEdit().remember(Duration.ofDays(1)));
      db.setAutoCommit(false);
      while (true) {
        if (relay(db, tidewater) == 0) {
          Thread.sleep(100);
        }
      }
    }
  }

  private static int relay(Connection db, Tidewater tidewater) throws SQLException {
    Map<Long, CompletableFuture<Receipt>> sent = new HashMap<>();
    try (var select = db.prepareStatement(OLDEST_ROWS);
        var rows = select.executeQuery()) {
      while (rows.next()) {
        JobRequest job =
            JobRequest.of(rows.getString("type"), rows.getString("payload"))
                .queue(QUEUE)
                .id(rows.getString("id"));
        sent.put(rows.getLong("place"), tidewater.enqueueAsync(job));
      }
    }
    // This throws unless every job is saved, and the rows then stay.
    sent.values().forEach(CompletableFuture::join);
    try (var delete = db.prepareStatement("DELETE FROM outbox WHERE place = ANY (?)")) {
      delete.setArray(1, db.createArrayOf("bigint", sent.keySet().toArray()));
      delete.executeUpdate();
    }
    db.commit();
    return sent.size();
  }
}
