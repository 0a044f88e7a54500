package io.tidewater.log.store;

import io.tidewater.platform.Background.Pool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** A leader's filters, which answer most look-ups of an absent ID from memory. */
final class IdFilters {
  /** Small tables are many, so they get twice the bits, at little cost. */
  private static final long SMALL_TABLE_ENTRIES = 1 << 18;

  /** {@code directory} is the table's, and saves a look-up that passes the filter two reads. */
  private record Guide(IdFilter filter, int[] directory) {}

  /** Some hashes that a table may have. */
  record Probe(IdTable table, int @Nullable [] directory, LongArrayList hashes) {}

  private final ShardStore store;
  private final Long2ObjectHashMap<Guide> byTable = new Long2ObjectHashMap<>();
  private long entries;
  private boolean building;
  private boolean wanted;

  IdFilters(ShardStore store) {
    this.store = store;
  }

  /** A table may have every hash, until its filter is built. */
  List<Probe> probesFor(long[] hashes) {
    List<Probe> probes = new ArrayList<>();
    for (IdTable table : store.ids.tables()) {
      Guide guide = byTable.get(table.id());
      LongArrayList maybe = null;
      for (long hash : hashes) {
        if (guide == null || guide.filter().mayContain(table.fingerprintOf(IdTable.keyOf(hash)))) {
          maybe = maybe != null ? maybe : new LongArrayList();
          maybe.addLong(hash);
        }
      }
      if (maybe != null) {
        probes.add(new Probe(table, guide == null ? null : guide.directory(), maybe));
      }
    }
    return probes;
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
    Guide guide = byTable.get(table.id());
    return guide == null || guide.filter().bytes() > 2 * bytesFor(table);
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
            () -> read(table, new IdFilter(bytes)),
            guide -> {
              building = false;
              byTable.put(table.id(), guide);
              update();
            });
  }

  private Guide read(IdTable table, IdFilter filter) throws IOException {
    int[] directory = store.index.ids.readDirectory(table);
    for (int first = 0; first < table.buckets(); first += IdRows.BUCKETS_PER_READ) {
      int last = Math.min(table.buckets(), first + IdRows.BUCKETS_PER_READ) - 1;
      for (IdEntries run : store.index.ids.read(table, directory, first, last)) {
        for (int entry = 0; entry < run.end(); entry = run.after(entry)) {
          filter.add(table.fingerprintOf(run.headOf(entry)));
        }
      }
    }
    return new Guide(filter, directory);
  }
}
