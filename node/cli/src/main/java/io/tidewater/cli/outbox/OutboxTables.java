package io.tidewater.cli.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One connection to the outbox's tables. A relay makes every change over the connection that holds
 * its lock, so one that has lost the lock can change nothing.
 */
public final class OutboxTables implements AutoCloseable {
  /** As for an HTTP request. */
  static final int ROW_BYTES_MAX = 16 << 20;

  private static final int CLAIM_ROWS_MAX = 2_000;
  private static final int CLAIM_BYTES_MAX = 4 << 20;

  private static final String SETTINGS =
      """
      -- A claim must be on disk before its rows are sent.
      SET synchronous_commit = on;
      -- A relay that is frozen or cut off loses its lock.
      SET idle_session_timeout = '10s';
      SET idle_in_transaction_session_timeout = '10s';
      SET tcp_user_timeout = '10s';
      SET default_transaction_isolation = 'read committed';
      -- A plan that is made while the table is empty must still suit a backlog.
      SET enable_seqscan = off;
      SET enable_bitmapscan = off;
      SET jit = off
      """;

  /** It always starts from the lowest place, so a transaction that commits late is not skipped. */
  private static final String CLAIM =
      """
      WITH head AS (SELECT place, bytes FROM tidewater_outbox WHERE queue <> ALL (?) ORDER BY place LIMIT ?),
      summed AS (SELECT place, sum(bytes) OVER (ORDER BY place) - bytes AS bytes_before FROM head),
      next AS (SELECT array_agg(place ORDER BY place) AS places FROM summed WHERE bytes_before < ?)
      UPDATE tidewater_outbox_claim SET sender = ?, first_serial = ?, places = next.places
      FROM next WHERE is_only AND next.places IS NOT NULL RETURNING sender, first_serial, next.places
      """;

  private static final String SETTLE =
      """
      WITH saved AS (DELETE FROM tidewater_outbox WHERE place = ANY (?)),
      invalid AS (DELETE FROM tidewater_outbox WHERE place = ANY (?) RETURNING place, added_at, job),
      set_aside AS (
        INSERT INTO tidewater_outbox_invalid (place, added_at, job, reason)
        SELECT * FROM invalid JOIN unnest(?, ?) AS reasons (place, reason) USING (place))
      UPDATE tidewater_outbox_claim SET places = '{}' WHERE is_only
      """;

  /**
   * Rows that may have been sent. Their serials count up from the first, in the order of their
   * places.
   */
  record Claim(long sender, long firstSerial, long[] places) {}

  /**
   * @param json null if it is longer than {@link #ROW_BYTES_MAX}
   */
  record Row(long place, long serial, byte @Nullable [] json) {}

  /**
   * @param lagSeconds the age of the first row that waits, or 0
   */
  record Backlog(long waiting, double lagSeconds, long invalid) {}

  private final Connection connection;

  OutboxTables(Database database) throws SQLException {
    connection = database.connect();
  }

  /** Makes the tables and the function, in one transaction. */
  public static void create(Database database) throws SQLException, IOException {
    try (var tables = new OutboxTables(database);
        InputStream schema = OutboxTables.class.getResourceAsStream("schema.sql")) {
      tables.connection.setAutoCommit(false);
      // The function keeps this path, in which "$user" would come to mean its caller.
      tables.execute("SELECT set_config('search_path', quote_ident(current_schema), true)");
      tables.execute(new String(Objects.requireNonNull(schema).readAllBytes(), UTF_8));
      tables.connection.commit();
    }
  }

  void prepareToRelay() throws SQLException {
    execute(SETTINGS);
  }

  /** The lock lasts as long as the connection. */
  boolean tryLock() throws SQLException {
    String sql =
        "SELECT pg_try_advisory_lock(hashtext('tidewater'), 'tidewater_outbox'::regclass::int)";
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      return row.next() && row.getBoolean(1);
    }
  }

  /** Keeps the connection from counting as idle, and throws if it has ended. */
  void keepLock() throws SQLException {
    execute("SELECT 1");
  }

  /** The claim that no relay has settled, if any. */
  @Nullable Claim openClaim() throws SQLException {
    String sql =
        "SELECT sender, first_serial, places FROM tidewater_outbox_claim WHERE places <> '{}'";
    try (PreparedStatement select = connection.prepareStatement(sql)) {
      return claimOf(select);
    }
  }

  /** Null if no row waits outside those queues. */
  @Nullable Claim claim(long sender, long firstSerial, Collection<String> heldQueues)
      throws SQLException {
    try (PreparedStatement claim = connection.prepareStatement(CLAIM)) {
      claim.setArray(1, connection.createArrayOf("text", heldQueues.toArray()));
      claim.setInt(2, CLAIM_ROWS_MAX);
      claim.setInt(3, CLAIM_BYTES_MAX);
      claim.setLong(4, sender);
      claim.setLong(5, firstSerial);
      return claimOf(claim);
    }
  }

  /** So many serials are enough for any claim. */
  static int serialsPerClaim() {
    return CLAIM_ROWS_MAX;
  }

  List<Row> rowsOf(Claim claim) throws SQLException {
    String sql =
        "SELECT place, CASE WHEN bytes <= ? THEN job::text END FROM tidewater_outbox"
            + " WHERE place = ANY (?) ORDER BY place";
    try (PreparedStatement select = connection.prepareStatement(sql)) {
      select.setInt(1, ROW_BYTES_MAX);
      select.setObject(2, claim.places());
      List<Row> rows = new ArrayList<>();
      try (ResultSet found = select.executeQuery()) {
        while (found.next()) {
          long place = found.getLong(1);
          long serial = claim.firstSerial() + Arrays.binarySearch(claim.places(), place);
          rows.add(new Row(place, serial, found.getBytes(2)));
        }
      }
      return rows;
    }
  }

  /** Ends the open claim. Its other rows stay, and are claimed again under new serials. */
  void settle(List<Long> saved, Map<Long, String> reasonsByPlace) throws SQLException {
    var invalid = connection.createArrayOf("bigint", reasonsByPlace.keySet().toArray());
    try (PreparedStatement settle = connection.prepareStatement(SETTLE)) {
      settle.setObject(1, saved.stream().mapToLong(Long::longValue).toArray());
      settle.setArray(2, invalid);
      settle.setArray(3, invalid);
      settle.setArray(4, connection.createArrayOf("text", reasonsByPlace.values().toArray()));
      settle.executeUpdate();
    }
  }

  Backlog backlog() throws SQLException {
    String sql =
        """
        SELECT count(*), coalesce(extract(epoch FROM clock_timestamp() - min(added_at)), 0),
          (SELECT count(*) FROM tidewater_outbox_invalid)
        FROM tidewater_outbox
        """;
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return new Backlog(row.getLong(1), row.getDouble(2), row.getLong(3));
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private static @Nullable Claim claimOf(PreparedStatement query) throws SQLException {
    try (ResultSet row = query.executeQuery()) {
      if (!row.next()) {
        return null;
      }
      Long[] places = (Long[]) row.getArray(3).getArray();
      return new Claim(
          row.getLong(1),
          row.getLong(2),
          Arrays.stream(places).mapToLong(Long::longValue).toArray());
    }
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
