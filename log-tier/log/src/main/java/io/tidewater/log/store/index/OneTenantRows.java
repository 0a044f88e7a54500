package io.tidewater.log.store.index;

import static io.tidewater.log.store.index.TenantTable.MEMBERS_PER_ROW;

import io.tidewater.log.store.entry.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Reads the index's rows of one tenant's cold jobs in one lane, in the lane's order. It blocks. */
public final class OneTenantRows {
  /** The index has timed jobs by time alone, so one read passes over no more than this. */
  private static final int TIMED_ROWS_MAX = 16_384;

  /** {@code next} is where to go on, or {@link Position#END}. */
  public record Part(List<Rows.Stored> rows, Position next) {
    public static final Part NONE = new Part(List.of(), Position.END);
  }

  /** A run's members, from one to below another. */
  private record Members(int from, int to) {}

  private final ShardIndex index;
  private final SlotTables slots;
  private final int lane;
  private final long tenant;

  public OneTenantRows(ShardIndex index, int lane, long tenant) {
    this.index = index;
    this.lane = lane;
    this.tenant = tenant;
    slots = index.slots();
  }

  /** Up to so many plain jobs. It costs a seek in each spill, whatever the other tenants have. */
  public Part plain(long from, int count) throws IOException {
    List<SlotTable> tables = slots.tables();
    LongArrayList ranks = new LongArrayList();
    for (int place = SlotTables.indexFrom(tables, from);
        place < tables.size() && ranks.size() < count;
        place++) {
      SlotTable table = tables.get(place);
      TenantTable tenants = table.tenants();
      if (tenants != null && tenants.lanes().contains(lane)) {
        addRanks(table, tenants, place, from - table.first(), count, ranks);
      }
    }
    // Within a lane, ranks ascend with the jobs' numbers.
    List<Rows.Stored> rows = slots.readRanked(tables, ranks.toLongArray());
    return new Part(
        rows,
        rows.size() < count
            ? Position.END
            : Position.of(null, rows.getLast().slot().sequence() + 1));
  }

  private void addRanks(
      SlotTable table,
      TenantTable tenants,
      int place,
      long distance,
      int count,
      LongArrayList ranks)
      throws IOException {
    Members run = membersIn(table, tenants);
    int member = distance <= 0 ? run.from : startOfSearch(table, tenants, run, distance);
    while (member < run.to && ranks.size() < count) {
      Columns row = memberRow(table, tenants, member / MEMBERS_PER_ROW);
      do {
        if (row.get(TenantTable.DISTANCE, member % MEMBERS_PER_ROW) >= distance) {
          ranks.addLong(
              (long) place << Integer.SIZE | row.get(TenantTable.RANK, member % MEMBERS_PER_ROW));
        }
      } while (++member < run.to && member % MEMBERS_PER_ROW != 0 && ranks.size() < count);
    }
  }

  private Members membersIn(SlotTable table, TenantTable tenants) throws IOException {
    int row = tenants.rowFrom(lane, tenant);
    if (row == tenants.runRows()) {
      return new Members(0, 0);
    }
    var runs =
        new Columns(
            slots.read(table, tenants.startOfRuns(row), tenants.startOfRuns(row + 1)),
            TenantTable.RUN_COLUMNS);
    int at = TenantTable.search(runs, lane, tenant);
    if (runs.get(TenantTable.LANE, at) != lane || runs.get(TenantTable.TENANT, at) != tenant) {
      return new Members(0, 0);
    }
    return new Members(
        at == 0 ? tenants.firstMemberOf(row) : (int) runs.get(TenantTable.MEMBERS_END, at - 1),
        (int) runs.get(TenantTable.MEMBERS_END, at));
  }

  /** The run's first member in the last row that it enters below this distance. */
  private int startOfSearch(SlotTable table, TenantTable tenants, Members run, long distance)
      throws IOException {
    int low = run.from / MEMBERS_PER_ROW;
    int high = (run.to - 1) / MEMBERS_PER_ROW;
    while (low < high) {
      int middle = (low + high + 1) / 2;
      if (memberRow(table, tenants, middle).get(TenantTable.DISTANCE, 0) <= distance) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return Math.max(run.from, low * MEMBERS_PER_ROW);
  }

  private Columns memberRow(SlotTable table, TenantTable tenants, int row) throws IOException {
    return new Columns(slots.read(table, tenants.memberRows(), row), TenantTable.MEMBER_COLUMNS);
  }

  /** Up to so many jobs with a status, from one place to below another. */
  public Part timed(Position from, Position to, int count) throws IOException {
    List<Rows.Stored> rows = new ArrayList<>();
    Position[] next = {Position.END};
    int[] passed = {0};
    index.visitTimed(
        lane,
        from,
        to,
        row -> {
          if (rows.size() == count || ++passed[0] > TIMED_ROWS_MAX) {
            next[0] = TimedLines.positionOf(row);
            return false;
          }
          return row.slot().tenant() != tenant || rows.add(row);
        });
    return new Part(rows, next[0]);
  }
}
