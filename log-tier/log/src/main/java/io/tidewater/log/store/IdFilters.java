package io.tidewater.log.store;

import io.tidewater.log.store.IdRows.Guide;
import io.tidewater.platform.Background.Pool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** A leader's filters, which answer most look-ups of an absent ID from memory. */
final class IdFilters {
  /** Some hashes that a table may have. */
  record Probe(IdTable table, int @Nullable [] directory, LongArrayList hashes) {}

  private final ShardStore store;
  private final Long2ObjectHashMap<Guide> byTable = new Long2ObjectHashMap<>();
  private long entries;
  private boolean loading;
  private boolean wanted;

  IdFilters(ShardStore store) {
    this.store = store;
  }

  /** A table may have every hash, until its filter is loaded. */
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

    if (!loading) {
      tables.stream()
          .filter(this::needsFilter)
          .min(Comparator.comparingLong(IdTable::entries))
          .ifPresent(this::load);
    }
  }

  private boolean needsFilter(IdTable table) {
    Guide guide = byTable.get(table.id());
    return guide == null || guide.filter().folds < foldsFor(table);
  }

  private int foldsFor(IdTable table) {
    long words = store.storage.filterBudget().shareOf(table) / Long.BYTES;
    return Math.min(
        IdTable.bitsOf((table.filterWords() - 1) / Math.max(1, words)),
        Integer.numberOfTrailingZeros(table.filterWords()));
  }

  /**
   * Enqueues read the disk until it is done, so it must not queue behind a backlog's reads. The
   * table may be deleted meanwhile, but only once nobody asks about it.
   */
  private void load(IdTable table) {
    loading = true;
    int folds = foldsFor(table);
    store
        .storage
        .platform()
        .background()
        .run(
            Pool.PROMPT_READ,
            () -> store.index.ids.readGuide(table, folds),
            guide -> {
              loading = false;
              byTable.put(table.id(), guide);
              update();
            });
  }
}
