package io.tidewater.cli.outbox;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.postgresql.PGConnection;

/** A relay's connection, and the lock that lasts as long as that does. */
final class RelaySession implements AutoCloseable {
  /** The SQL state of a connection that no relay can work over. */
  static final String UNSUITABLE = "TW001";

  /** A busy pooler may lend the same connection again by chance. */
  private static final int POOLER_PROBES = 20;

  private static final String SETTINGS =
      """
      -- A claim must be on disk before its rows are sent, and a deletion before its receipts are released.
      SET synchronous_commit = on;
      -- A relay that is frozen or cut off loses its lock.
      SET idle_session_timeout = '10s';
      SET idle_in_transaction_session_timeout = '10s';
      SET tcp_user_timeout = '10s';
      -- A lock that holds it up is reported.
      SET lock_timeout = '10s';
      SET default_transaction_isolation = 'read committed';
      -- A plan that is made while the table is empty must still suit a backlog.
      SET enable_seqscan = off;
      SET enable_bitmapscan = off;
      SET jit = off
      """;

  /**
   * What the lock is good for.
   *
   * @param file changes when the table is emptied or made anew, after which places may start over
   */
  private record Footing(int backend, int table, long file) {}

  private final Sql sql;
  private final Footing footing;

  private RelaySession(Sql sql) throws SQLException {
    this.sql = sql;
    footing = readFooting();
  }

  static RelaySession open(Database database) throws SQLException {
    Sql sql = database.connect();
    try {
      if (isSharedByPooler(sql, database)) {
        throw new SQLException(
            "a pooler lends this connection to others between transactions, so it can hold no"
                + " lock; use the pooler's session mode, or the primary itself",
            UNSUITABLE);
      }
      database.useSchema(sql);
      sql.execute(SETTINGS);
      Schema.check(sql);
      return new RelaySession(sql);
    } catch (SQLException e) {
      sql.close();
      throw e;
    }
  }

  Sql sql() {
    return sql;
  }

  long tableFile() {
    return footing.file();
  }

  boolean tryLock() throws SQLException {
    return sql.holds("SELECT pg_try_advisory_lock(hashtext('tidewater'), ?)", footing.table());
  }

  /** Keeps the connection from counting as idle, and throws if its lock would mean nothing. */
  void check() throws SQLException {
    if (!readFooting().equals(footing)) {
      throw new SQLException("the outbox's table or the server's session is no longer the same");
    }
  }

  /** Keeps the lock meanwhile, as sending over a thin link is no hang. */
  <T> T await(CompletableFuture<T> answer) throws SQLException, InterruptedException {
    while (true) {
      try {
        return answer.get(1, TimeUnit.SECONDS);
      } catch (TimeoutException stillOpen) {
        sql.execute("SELECT 1");
      } catch (ExecutionException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  @Override
  public void close() throws SQLException {
    sql.close();
  }

  private Footing readFooting() throws SQLException {
    return sql.one(
        "SELECT pg_backend_pid(), 'tidewater_outbox'::regclass::int,"
            + " pg_relation_filenode('tidewater_outbox')",
        row -> new Footing(row.getInt(1), row.getInt(2), row.getLong(3)));
  }

  /**
   * While a second connection is in a transaction, such a pooler has either given it this one's
   * server process, or in time gives this one another. It leaves no setting behind.
   */
  private static boolean isSharedByPooler(Sql sql, Database database) throws SQLException {
    int own = backendOf(sql);
    if (own == sql.connection().unwrap(PGConnection.class).getBackendPID()) {
      return false;
    }
    try (Sql other = database.connect()) {
      other.connection().setAutoCommit(false);
      for (int i = 0; i < POOLER_PROBES; i++) {
        boolean isShared = backendOf(other) == own || backendOf(sql) != own;
        other.connection().commit();
        if (isShared) {
          return true;
        }
      }
      return false;
    }
  }

  /** A prepared statement would come to have a name, which a pooler may not keep. */
  private static int backendOf(Sql sql) throws SQLException {
    try (Statement statement = sql.connection().createStatement();
        var row = statement.executeQuery("SELECT pg_backend_pid()")) {
      row.next();
      return row.getInt(1);
    }
  }
}
