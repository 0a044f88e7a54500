package io.tidewater.cli.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;

/** Makes an outbox's tables, and says what a relay can do with those that it finds. */
public final class Schema {
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  private static final String MISSING_RIGHTS =
      """
      SELECT wanted || ' on ' || name FROM unnest(?::text[]) AS name, unnest(?::text[]) AS wanted
      WHERE NOT has_table_privilege(name, wanted)
      """;

  private static final String HIDES_EVERY_ROW =
      """
      SELECT row_security_active('tidewater_outbox')
        AND NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = 'tidewater_outbox'::regclass)
      """;

  private Schema() {}

  /** Makes the tables and the function, or brings them up to date, in one transaction. */
  public static void create(Database database) throws SQLException, IOException {
    try (Sql sql = database.beginTransaction();
        Statement script = sql.connection().createStatement();
        InputStream text = Schema.class.getResourceAsStream("schema.sql")) {
      // The function keeps this path, in which "$user" would come to mean its caller.
      sql.execute("SELECT set_config('search_path', quote_ident(current_schema), true)");
      // A relay waits behind this, which would wait for the whole of a dump.
      sql.execute("SET LOCAL lock_timeout = '5s'");
      script.execute(new String(Objects.requireNonNull(text).readAllBytes(), UTF_8));
      sql.connection().commit();
    }
  }

  /** Throws if a relay could not see or delete rows, before it has saved any. */
  static void check(Sql sql) throws SQLException {
    List<String> missing = missingRights(sql, "tidewater_outbox", "SELECT", "DELETE");
    missing.addAll(missingRights(sql, "tidewater_outbox_invalid", "INSERT"));
    missing.addAll(missingRights(sql, "tidewater_outbox_claim", "SELECT", "INSERT", "UPDATE"));
    if (!missing.isEmpty()) {
      throw new SQLException(
          "permission denied: this role lacks " + String.join(", ", missing),
          INSUFFICIENT_PRIVILEGE);
    }
    if (sql.holds(HIDES_EVERY_ROW)) {
      throw new SQLException(
          "row-level security hides every row of tidewater_outbox from this role",
          INSUFFICIENT_PRIVILEGE);
    }
  }

  /** False until {@code init} has been run since release 0.5.0. */
  static boolean allowsReceipts(Sql sql) throws SQLException {
    return sql.holds("SELECT to_regclass('tidewater_outbox_receipts') IS NOT NULL")
        && missingRights(sql, "tidewater_outbox_receipts", "SELECT", "INSERT", "DELETE").isEmpty();
  }

  private static List<String> missingRights(Sql sql, String table, String... rights)
      throws SQLException {
    return sql.list(MISSING_RIGHTS, row -> row.getString(1), new String[] {table}, rights);
  }
}
