package io.tidewater.log.store.finished;

import io.tidewater.log.store.entry.Finished;
import io.tidewater.protocol.JobKey;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;

/** Gathers a damaged table's records, from what can be read of it and from peers. */
public final class TableMend {
  private final FinishedTable table;
  private final long from;
  private final TreeMap<Long, Finished> records = new TreeMap<>();
  private final int unreadable;
  private final long firstReadable;
  private long firstNeeded = Long.MAX_VALUE;

  /** The table has no record below {@code from}. Blocks. */
  TableMend(FinishedTable table, long from) throws IOException {
    this.table = table;
    this.from = from;
    table.visitFrom(0, record -> records.put(record.number(), record) == null);
    unreadable = table.row().records() - records.size();
    firstReadable = records.isEmpty() ? Long.MAX_VALUE : records.firstKey();
  }

  public long from() {
    return from;
  }

  public long through() {
    return table.lastNumber();
  }

  /** Those of a peer's records that this table could have held. */
  List<Finished> inRange(List<Finished> fetched) {
    return fetched.stream()
        .filter(record -> record.number() >= from && record.number() <= through())
        .filter(record -> JobKey.hashOf(record.id()) <= table.row().lastHash())
        .toList();
  }

  /**
   * Takes records that are still needed. The table held all such from its first on, so any past its
   * count are older ones, which this replica has dropped for room.
   */
  void add(List<Finished> needed) {
    for (Finished record : needed) {
      records.putIfAbsent(record.number(), record);
      firstNeeded = Math.min(firstNeeded, record.number());
    }
    while (records.size() > 2 * table.row().records() && records.firstKey() < firstReadable) {
      records.pollFirstEntry();
    }
  }

  public boolean hasAll() {
    return records.size() >= table.row().records();
  }

  /** If not, a peer whose records start there has dropped some for room. */
  public boolean needsNoneBelow(long number) {
    return number <= firstNeeded;
  }

  /** Whether any of the table's records has. */
  public boolean hasExpiredBy(long nowMillis) {
    return table.row().expiry().firstMillis() <= nowMillis;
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
