package io.tidewater.cli.outbox;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A place below which the outbox has no row, and no open transaction can commit one. While any
 * session holds an old snapshot, PostgreSQL keeps deleted rows, and a search from the lowest place
 * would visit them all.
 */
final class SearchStart {
  private static final Duration ADVANCE_GAP = Duration.ofMillis(250);
  private static final Duration AUDIT_GAP_MIN = Duration.ofSeconds(1);

  /** An audit visits those deleted rows, so it gets a twentieth of the time. */
  private static final int AUDIT_GAP_FACTOR = 20;

  private static final Duration SLOW_SEARCH = Duration.ofMillis(20);

  private static final String UNNAMED = "";

  /**
   * A transaction has this lock from before it takes a place until its rows are visible. One that
   * is prepared, or is about to be, changes its name.
   */
  private static final String WRITERS =
      """
      SELECT CASE WHEN pid IS NULL OR virtualtransaction LIKE '%/0' THEN '' ELSE virtualtransaction END
      FROM pg_locks
      WHERE locktype = 'relation' AND mode = 'RowExclusiveLock' AND relation = 'tidewater_outbox'::regclass
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      """;

  private static final String LOWEST_BETWEEN =
      "SELECT coalesce(min(place), ?) FROM tidewater_outbox WHERE place >= ? AND place < ?";

  /** It gives no row if the role may not read the sequence. */
  private static final String LAST_GIVEN_OUT =
      """
      SELECT last_value FROM pg_sequences
      WHERE format('%I.%I', schemaname, sequencename) = pg_get_serial_sequence('tidewater_outbox', 'place')
        AND last_value IS NOT NULL
      """;

  /** Only these transactions can still commit a row up to this place. */
  private record Pending(long place, List<String> writers) {}

  private final Sql sql;
  private final Pace advances = new Pace();
  private final Pace audits = new Pace();
  private long start = Long.MIN_VALUE;
  private long seen = Long.MIN_VALUE;
  private @Nullable Pending pending;

  SearchStart(Sql sql) {
    this.sql = sql;
  }

  /** Every lower place has been given out. */
  void saw(long place) {
    seen = place;
  }

  /** A slow search has passed rows that went unseen, as before this relay's turn. */
  void sawNothing(long searchNanos) throws SQLException {
    if (searchNanos > SLOW_SEARCH.toNanos()) {
      sql.list(LAST_GIVEN_OUT, row -> row.getLong(1)).forEach(this::saw);
    }
  }

  long place() throws SQLException {
    if (audits.isDue()) {
      audit();
    }
    if (seen > start && advances.takeTurn(ADVANCE_GAP)) {
      advance();
    }
    return start;
  }

  private void advance() throws SQLException {
    List<String> writers = sql.list(WRITERS, row -> row.getString(1));
    if (pending == null || writers.isEmpty()) {
      pending = new Pending(seen, writers);
    }
    if (!writers.contains(UNNAMED) && Collections.disjoint(writers, pending.writers())) {
      start = Math.max(start, lowestBetween(start, pending.place()));
      pending = new Pending(seen, writers);
    }
  }

  /** Finds the rows that come after the table's sequence has been set back. */
  private void audit() throws SQLException {
    long began = System.nanoTime();
    long lowest = lowestBetween(Long.MIN_VALUE, start);
    if (lowest < start) {
      start = lowest;
      seen = lowest;
      pending = null;
    }
    long gapNanos = AUDIT_GAP_FACTOR * (System.nanoTime() - began);
    audits.restFor(Duration.ofNanos(Math.max(AUDIT_GAP_MIN.toNanos(), gapNanos)));
  }

  private long lowestBetween(long from, long below) throws SQLException {
    return sql.one(LOWEST_BETWEEN, row -> row.getLong(1), below, from, below);
  }
}
