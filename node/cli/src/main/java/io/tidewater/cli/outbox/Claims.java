package io.tidewater.cli.outbox;

import io.tidewater.protocol.Origin;
import java.security.SecureRandom;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How a row makes one job until receipts can be used, as relays of release 0.5.0 do it. Rows are
 * numbered in a claim that is committed before they are sent. Whichever relay goes on sends them
 * under the same numbers, and shards give their first answers again.
 */
final class Claims {
  /**
   * A claim's places end in this plus the time of its newest row, which tells them from later rows
   * with the same places. Relays of 0.5.0 take it for a row that has gone.
   */
  private static final long NEWEST_MARK = 1L << 62;

  private static final String OPEN =
      """
      INSERT INTO tidewater_outbox_claim AS claim (sender, first_serial, places) VALUES (?, ?, ?)
      ON CONFLICT (is_only) DO UPDATE
      SET sender = excluded.sender, first_serial = excluded.first_serial, places = excluded.places
      WHERE claim.places = '{}'
      """;

  private static final String CLOSE =
      "UPDATE tidewater_outbox_claim SET places = '{}' WHERE is_only AND sender = ? AND first_serial = ?";

  /** Rows that may have been sent. Their serials count up from the first, in order of place. */
  record Claim(long sender, long firstSerial, long[] places) {
    /** A sender with jobs in doubt always gets a mark, however many clients the shard has. */
    Origin originOf(Row row) {
      long serial = firstSerial + Arrays.binarySearch(places, row.place());
      return new Origin(sender, firstSerial, serial, Origin.Doubt.OTHER_JOBS);
    }

    /** Those of its rows that are still there. */
    List<Row> read(OutboxTables tables) throws SQLException {
      long last = places[places.length - 1];
      return tables.at(places).stream()
          .filter(row -> last < NEWEST_MARK || row.addedAtMicros() <= last - NEWEST_MARK)
          .toList();
    }

    /** Its other rows stay, and are claimed again under new serials. */
    int settle(OutboxTables tables, List<Sending.Decided> rows) throws SQLException {
      return tables.remove(rows, CLOSE, sender, firstSerial);
    }
  }

  /** New for each process, so no serial is used twice even if the database goes back in time. */
  private final long sender = Origin.lastingSender(new SecureRandom().nextLong());

  private long nextSerial = 1;

  /**
   * A dump of the schema lacks the table's one row, without which a relay of 0.5.0 does nothing.
   */
  static void mendTable(Sql sql) throws SQLException {
    sql.execute("INSERT INTO tidewater_outbox_claim DEFAULT VALUES ON CONFLICT DO NOTHING");
  }

  /** The claim that no relay has settled, if any. */
  static @Nullable Claim unsettled(Sql sql) throws SQLException {
    List<Claim> open =
        sql.list(
            "SELECT sender, first_serial, places FROM tidewater_outbox_claim WHERE places <> '{}'",
            Claims::claimOf);
    return open.isEmpty() ? null : open.getFirst();
  }

  /** Whether rows may have been sent with receipts, which a claim would not find. */
  static boolean areOver(Sql sql) throws SQLException {
    return sql.holds(
        "SELECT EXISTS (SELECT FROM tidewater_outbox_claim AS claim"
            + " WHERE to_jsonb(claim) @> '{\"uses_receipts\": true}')");
  }

  /** For when none is open. From now on the table's trigger refuses every claim. */
  static void end(Sql sql) throws SQLException {
    mendTable(sql);
    requireOneRow(
        sql.execute("UPDATE tidewater_outbox_claim SET uses_receipts = true WHERE places = '{}'"));
  }

  Claim open(Sql sql, List<Row> rows) throws SQLException {
    long newest = rows.stream().mapToLong(Row::addedAtMicros).max().orElseThrow();
    LongStream mark = LongStream.of(NEWEST_MARK + Math.clamp(newest, 0, NEWEST_MARK - 1));
    long[] places = LongStream.concat(rows.stream().mapToLong(Row::place), mark).toArray();
    var claim = new Claim(sender, nextSerial, places);
    // A claim whose reply is lost may have been committed.
    nextSerial += rows.size();
    requireOneRow(sql.execute(OPEN, sender, claim.firstSerial(), places));
    return claim;
  }

  private static void requireOneRow(int changed) throws SQLException {
    if (changed != 1) {
      throw new SQLException("another relay has a claim open");
    }
  }

  private static Claim claimOf(ResultSet row) throws SQLException {
    Long[] places = (Long[]) row.getArray(3).getArray();
    return new Claim(
        row.getLong(1), row.getLong(2), Arrays.stream(places).mapToLong(Long::longValue).toArray());
  }
}
