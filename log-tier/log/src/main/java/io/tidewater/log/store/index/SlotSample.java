package io.tidewater.log.store.index;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The cold jobs of some lanes, or an even sample of them. A row of slots holds consecutive jobs of
 * one lane, and one row in every {@code stride} is read, so a backlog of any depth costs the same.
 *
 * @param stride how many jobs each one here stands for
 */
public record SlotSample(List<SlotRow> rows, int stride) {
  /** 65,536 jobs. */
  private static final int ROWS_MAX = 512;

  private interface RowVisitor {
    void visit(SlotTable table, int row) throws IOException;
  }

  /** The rows may have other lanes' jobs too. A null set of lanes stands for all. It blocks. */
  public static SlotSample read(SlotTables slots, @Nullable RoaringBitmap lanes)
      throws IOException {
    List<SlotTable> tables = slots.tables();
    long[] all = {0};
    visitRows(tables, lanes, (_, _) -> all[0]++);
    int stride = (int) Math.max(1, Math.ceilDiv(all[0], ROWS_MAX));
    List<SlotRow> rows = new ArrayList<>();
    long[] seen = {0};
    visitRows(
        tables,
        lanes,
        (table, row) -> {
          // Each stretch has its own place, so that no pattern in the backlog keeps step with it.
          long stretch = seen[0] / stride;
          if (seen[0]++ % stride
              == Math.floorMod(Hashing.xxh3_64().hashLongToLong(stretch), stride)) {
            rows.add(new SlotRow(slots.read(table, table.fullRows(), row), false));
          }
        });
    return new SlotSample(rows, stride);
  }

  private static void visitRows(
      List<SlotTable> tables, @Nullable RoaringBitmap lanes, RowVisitor visitor)
      throws IOException {
    for (SlotTable table : tables) {
      TenantTable tenants = table.tenants();
      if (tenants == null) {
        continue;
      }
      RoaringBitmap wanted =
          lanes == null ? tenants.lanes() : RoaringBitmap.and(lanes, tenants.lanes());
      for (int row = 0; !wanted.isEmpty() && row < table.fullRows().rows(); row++) {
        if (table.mayHaveAnyOf(wanted, row)) {
          visitor.visit(table, row);
        }
      }
    }
  }
}
