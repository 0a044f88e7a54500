package io.tidewater.cli.outbox;

import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the outbox's rows, and removes those that are decided. */
final class OutboxTables {
  static final int ROWS_MAX = 2_000;

  /**
   * Deletes the given rows and sets the invalid ones aside. {@code gone} has their ranks among
   * them, from 1. It has no join: one that is planned while the table is empty takes quadratic
   * time.
   */
  private static final String REMOVE =
      """
      WITH gone AS (
        DELETE FROM tidewater_outbox
        WHERE place = ANY (?) AND timestamptz_send(added_at) = int8send((?::bigint[])[width_bucket(place, ?::bigint[])])
        RETURNING width_bucket(place, ?::bigint[]) AS rank, place, added_at, job),
      set_aside AS (
        INSERT INTO tidewater_outbox_invalid (place, added_at, job, reason)
        SELECT place, added_at, job, (?::text[])[rank] FROM gone WHERE rank = ANY (?)),
      """;

  private static final String COLUMNS =
      "place, timestamptz_send(added_at), queue, bytes, CASE WHEN bytes <= ? THEN job::text END";

  private static final String FIRST =
      """
      WITH head AS (
        SELECT * FROM tidewater_outbox
        WHERE place >= CASE WHEN pg_relation_filenode('tidewater_outbox') = ?::bigint::oid THEN ? ELSE ? END
          AND queue <> ALL (?::text[])
        ORDER BY place LIMIT ?),
      summed AS (SELECT *, sum(bytes) OVER (ORDER BY place) - bytes AS bytes_before FROM head)
      SELECT COLUMNS FROM summed WHERE bytes_before < ? ORDER BY place
      """
          .replace("COLUMNS", COLUMNS);

  private final RelaySession session;
  private final SearchStart start;

  OutboxTables(RelaySession session) {
    this.session = session;
    start = new SearchStart(session.sql());
  }

  /** The first rows outside those queues. All but the last fit in so many bytes. */
  List<Row> first(Collection<String> heldQueues, int bytesMax, boolean withJobs)
      throws SQLException {
    long from = start.place();
    long began = System.nanoTime();
    List<Row> rows =
        session
            .sql()
            .list(
                FIRST,
                OutboxTables::rowOf,
                session.tableFile(),
                from,
                Long.MIN_VALUE,
                heldQueues.toArray(String[]::new),
                ROWS_MAX,
                withJobs ? Row.BYTES_MAX : -1,
                bytesMax);
    if (rows.isEmpty()) {
      start.sawNothing(System.nanoTime() - began);
    } else {
      start.saw(rows.getLast().place());
    }
    return rows;
  }

  List<Row> at(long[] places) throws SQLException {
    return session
        .sql()
        .list(
            "SELECT " + COLUMNS + " FROM tidewater_outbox WHERE place = ANY (?) ORDER BY place",
            OutboxTables::rowOf,
            Row.BYTES_MAX,
            places);
  }

  /**
   * Gives how many of the decided rows were still there.
   *
   * @param rows in order of place
   * @param alongside a further change, which is made in the same statement
   */
  int remove(List<Sending.Decided> rows, String alongside, Object... itsValues)
      throws SQLException {
    long[] places = rows.stream().mapToLong(each -> each.row().place()).toArray();
    long[] times = rows.stream().mapToLong(each -> each.row().addedAtMicros()).toArray();
    String[] reasons = rows.stream().map(Sending.Decided::whyInvalid).toArray(String[]::new);
    int[] invalid =
        IntStream.rangeClosed(1, rows.size())
            .filter(rank -> !reasons[rank - 1].isEmpty())
            .toArray();
    List<Object> values = new ArrayList<>();
    Collections.addAll(values, places, times, places, places, reasons, invalid);
    Collections.addAll(values, itsValues);
    String sql = REMOVE + "alongside AS (" + alongside + ") SELECT count(*) FROM gone";
    return session.sql().one(sql, row -> row.getInt(1), values.toArray());
  }

  private static Row rowOf(ResultSet row) throws SQLException {
    long addedAt = ByteBuffer.wrap(row.getBytes(2)).getLong();
    return new Row(row.getLong(1), addedAt, row.getString(3), row.getInt(4), row.getBytes(5));
  }
}
