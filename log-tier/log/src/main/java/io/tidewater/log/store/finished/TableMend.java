package io.tidewater.log.store.finished;

import io.tidewater.log.store.entry.Finished;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;

/** Gathers a damaged table's records, from what can be read of it and from peers. */
public final class TableMend {
  private final FinishedTable table;
  private final long from;
  private final TreeMap<Long, Finished> records = new TreeMap<>();
  private final int unreadable;

  /** The table has no record below {@code from}. Blocks. */
  TableMend(FinishedTable table, long from) throws IOException {
    this.table = table;
    this.from = from;
    table.visitFrom(0, record -> records.put(record.number(), record) == null);
    unreadable = table.row().records() - records.size();
  }

  public long from() {
    return from;
  }

  public long through() {
    return table.lastNumber();
  }

  public void add(List<Finished> fetched) {
    for (Finished record : fetched) {
      if (record.number() >= from && record.number() <= through()) {
        records.putIfAbsent(record.number(), record);
      }
      // A peer may have any number of older ones, which have been dropped here.
      if (records.size() > 2 * table.row().records()) {
        records.pollFirstEntry();
      }
    }
  }

  public boolean hasAll() {
    return records.size() >= table.row().records();
  }

  FinishedTable table() {
    return table;
  }

  List<Finished> records() {
    return List.copyOf(records.values());
  }

  int unreadable() {
    return unreadable;
  }
}
