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

  /** By number, the hashes of the needed records that a split could leave as the first. */
  private final TreeMap<Long, Long> firstNeeded = new TreeMap<>();

  private long lastHash = Long.MAX_VALUE;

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
      long hash = JobKey.hashOf(record.id());
      var before = firstNeeded.floorEntry(record.number());
      if (before == null || hash < before.getValue()) {
        firstNeeded.put(record.number(), hash);
      }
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
    return firstNeeded.headMap(number).values().stream().allMatch(hash -> hash > lastHash);
  }

  /** A peer may know of a split before this replica does. */
  public void doWithoutAbove(long hash) {
    lastHash = Math.min(lastHash, hash);
  }

  /** Whether any of the table's records has expired, or gone to a split's child. */
  public boolean mayHaveShrunkBy(long nowMillis) {
    return table.row().expiry().firstMillis() <= nowMillis || table.row().lastHash() > lastHash;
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
