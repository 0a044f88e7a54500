package io.tidewater.log.store.index;

import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.index.TenantWalk.Found;
import io.tidewater.log.store.index.TenantWalk.Line;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Finds one lane's due cold jobs that have a status, by tenant. The index has them by time alone,
 * so a scout reads ahead, and notes where the jobs of a few tenants lie. One thread at a time may
 * use it.
 */
public final class TimedLines {
  /** The scout waits while so many tenants have jobs behind it. */
  private static final int TENANTS_MAX = 32;

  private static final int ROWS_PER_READ = 16_384;

  /** A tenant's jobs lie from one place to below another. */
  private record Span(Position from, Position to) {
    Span and(Span other) {
      return new Span(from.min(other.from), to.max(other.to));
    }
  }

  private final Map<Long, Span> spans = new TreeMap<>();
  private Position scout = Position.START;
  private boolean isWhole;
  private int rowsRead;

  /** Whether its last read knew of every tenant with a due job. */
  public boolean isWhole() {
    return isWhole;
  }

  /** By its last read. */
  public int rowsRead() {
    return rowsRead;
  }

  /** A job waits here, though it may have been given or passed before. */
  public void add(long tenant, Position at) {
    if (at.compareTo(scout) < 0 && !note(tenant, at)) {
      scout = at;
    }
  }

  /** Its last read gave this job, which is the tenant's first that was not taken. */
  public void putBack(long tenant, Position at) {
    spans.merge(tenant, new Span(at, at.next()), Span::and);
  }

  private boolean note(long tenant, Position at) {
    boolean fits = spans.size() < TENANTS_MAX || spans.containsKey(tenant);
    if (fits) {
      putBack(tenant, at);
    }
    return fits;
  }

  /** Gives about so many jobs, and moves past them. None waits before {@code from}. Blocks. */
  public List<Line> read(ShardIndex index, int lane, Position from, long nowMillis, int count)
      throws IOException {
    spans.values().removeIf(span -> span.to.compareTo(from) <= 0);
    rowsRead = 0;
    isWhole = true;
    index.visitTimed(
        lane,
        scout.max(from),
        new Position(nowMillis + 1, 0),
        row -> {
          isWhole = note(row.slot().tenant(), positionOf(row)) && ++rowsRead < ROWS_PER_READ;
          scout = isWhole ? positionOf(row).next() : positionOf(row);
          return isWhole;
        });
    List<Line> lines = new ArrayList<>();
    int tenants = spans.size();
    for (long tenant : List.copyOf(spans.keySet())) {
      List<Found> jobs = new ArrayList<>();
      int rowsMax = rowsRead + ROWS_PER_READ / tenants;
      Span span = Objects.requireNonNull(spans.remove(tenant));
      index.visitTimed(
          lane,
          span.from.max(from),
          span.to,
          row -> {
            if (jobs.size() >= Math.ceilDiv(count, tenants) || rowsRead++ >= rowsMax) {
              spans.put(tenant, new Span(positionOf(row), span.to));
              return false;
            }
            return row.slot().tenant() != tenant || jobs.add(new Found(row, null));
          });
      if (!jobs.isEmpty()) {
        lines.add(new Line(tenant, jobs, spans.containsKey(tenant)));
      }
    }
    return lines;
  }

  public static Position positionOf(Rows.Stored row) {
    return Position.of(row.status(), row.slot().sequence());
  }
}
