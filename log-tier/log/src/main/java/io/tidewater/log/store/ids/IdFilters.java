package io.tidewater.log.store.ids;

import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.ids.IdRows.Guide;
import io.tidewater.platform.Background;
import io.tidewater.platform.Background.Pool;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** A leader's filters, which answer most look-ups of an absent ID from memory. */
public final class IdFilters {
  /** A key that a table may have, and the hash of the ID that it stands for. */
  public record Probe(IdTable table, int @Nullable [] directory, long key, long hash) {}

  /** A table, which may have every key until its guide is loaded. Any thread may use it. */
  public record Filtered(IdTable table, @Nullable Guide guide) {
    public void addProbes(List<ScopedId> ids, List<Probe> probes) {
      long[] fingerprints = new long[ids.size()];
      for (int i = 0; i < fingerprints.length; i++) {
        fingerprints[i] = table.fingerprintOf(keyOf(ids.get(i)));
      }
      long[] words = guide == null ? null : guide.filter().wordsOf(fingerprints);
      LongHashSet keys = null;
      for (int i = 0; i < fingerprints.length; i++) {
        if (words == null || IdFilter.mayBeIn(words[i], fingerprints[i])) {
          keys = keys != null ? keys : new LongHashSet();
          long key = keyOf(ids.get(i));
          if (keys.add(key)) {
            probes.add(
                new Probe(table, guide == null ? null : guide.directory(), key, ids.get(i).hash()));
          }
        }
      }
    }

    private long keyOf(ScopedId id) {
      return table.keyOf(id.queue(), id.ownHash());
    }
  }

  private final IdRows rows;
  private final FilterBudget budget;
  private final Background background;
  private List<IdTable> all = List.of();
  private final Long2ObjectHashMap<Guide> byTable = new Long2ObjectHashMap<>();
  private List<Filtered> filtered = List.of();
  private long entries;
  private boolean loading;
  private boolean wanted;

  public IdFilters(IdRows rows, FilterBudget budget, Background background) {
    this.rows = rows;
    this.budget = budget;
    this.background = background;
  }

  public List<Filtered> tables() {
    return filtered;
  }

  public void want(boolean leading) {
    wanted = leading;
    update();
  }

  void use(List<IdTable> tables) {
    all = tables;
    update();
  }

  private void update() {
    List<IdTable> tables = wanted ? all : List.of();
    long entriesNow = tables.stream().mapToLong(IdTable::entries).sum();
    budget.count(entriesNow - entries);
    entries = entriesNow;
    byTable.keySet().retainAll(tables.stream().map(IdTable::id).toList());

    filtered = all.stream().map(table -> new Filtered(table, byTable.get(table.id()))).toList();
    if (!loading) {
      tables.stream()
          .filter(this::needsFilter)
          .min(Comparator.comparingLong(IdTable::entries))
          .ifPresent(this::load);
    }
  }

  private boolean needsFilter(IdTable table) {
    Guide guide = byTable.get(table.id());
    return guide == null || guide.filter().folds() < foldsFor(table);
  }

  private int foldsFor(IdTable table) {
    return budget.foldsFor(table.entries(), table.filterWords());
  }

  /**
   * Enqueues read the disk until it is done, so it must not queue behind a backlog's reads. The
   * table may be deleted meanwhile, but only once nobody asks about it.
   */
  private void load(IdTable table) {
    loading = true;
    int folds = foldsFor(table);
    background.run(
        Pool.PROMPT_READ,
        () -> rows.readGuide(table, folds),
        guide -> {
          loading = false;
          byTable.put(table.id(), guide);
          update();
        });
  }
}
