package io.tidewater.log.store;

import io.tidewater.platform.Background.Pool;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;

/** A leader's filters, which answer most look-ups of an absent ID from memory. */
final class IdFilters {
  /** Small tables are many, so they get twice the bits, at little cost. */
  private static final long SMALL_TABLE_ENTRIES = 1 << 18;

  private final ShardStore store;
  private final Long2ObjectHashMap<IdFilter> byTable = new Long2ObjectHashMap<>();
  private long entries;
  private boolean building;
  private boolean wanted;

  IdFilters(ShardStore store) {
    this.store = store;
  }

  /** Visits the keys of the hashes that the table may have: all, until its filter is built. */
  void forEachMaybe(IdTable table, long[] hashes, LongConsumer visitor) {
    IdFilter filter = byTable.get(table.id());
    for (long hash : hashes) {
      long key = IdTable.keyOf(hash);
      if (filter == null || filter.mayContain(table.fingerprintOf(key))) {
        visitor.accept(key);
      }
    }
  }

  void want(boolean leading) {
    wanted = leading;
    update();
  }

  /** Follows a change of the tables. */
  void update() {
    List<IdTable> tables = wanted ? store.ids.tables() : List.of();
    long entriesNow = tables.stream().mapToLong(IdTable::entries).sum();
    store.storage.filterBudget().entries += entriesNow - entries;
    entries = entriesNow;
    byTable.keySet().retainAll(tables.stream().map(IdTable::id).toList());
    if (!building) {
      tables.stream()
          .filter(this::needsFilter)
          .min(Comparator.comparingLong(IdTable::entries))
          .ifPresent(this::build);
    }
  }

  private boolean needsFilter(IdTable table) {
    IdFilter filter = byTable.get(table.id());
    return filter == null || filter.bytes() > 2 * bytesFor(table);
  }

  private long bytesFor(IdTable table) {
    long bytes = table.entries() * (table.entries() < SMALL_TABLE_ENTRIES ? 4 : 2);
    return Math.max(Long.BYTES, Math.min(bytes, store.storage.filterBudget().shareOf(table)));
  }

  /** The table's rows may be deleted under the scan, but only once nobody asks about it. */
  private void build(IdTable table) {
    building = true;
    long bytes = bytesFor(table);
    store
        .storage
        .platform()
        .background()
        .run(
            Pool.READ,
            () -> {
              IdFilter filter = new IdFilter(bytes);
              store.index.ids.forEachEntry(
                  table, 0, table.buckets() - 1, entry -> filter.add(table.fingerprintOf(entry)));
              return filter;
            },
            filter -> {
              building = false;
              byTable.put(table.id(), filter);
              update();
            });
  }
}
