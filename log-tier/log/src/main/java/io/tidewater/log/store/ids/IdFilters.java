package io.tidewater.log.store.ids;

import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.ids.IdRows.Guide;
import io.tidewater.platform.Background;
import io.tidewater.platform.Background.Pool;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** A leader's filters, which answer most look-ups of an absent ID from memory. */
public final class IdFilters extends TableFilters<IdTable, Guide> {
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

  /** Such a filter loads in the time of one batch of look-ups without it. */
  private static final long SMALL_ENTRIES_MAX = 1 << 19;

  private final IdRows rows;
  private final Background background;
  private List<Filtered> filtered = List.of();

  public IdFilters(IdRows rows, FilterBudget budget, Background background) {
    super(budget);
    this.rows = rows;
    this.background = background;
  }

  public List<Filtered> tables() {
    return filtered;
  }

  @Override
  protected Object identityOf(IdTable table) {
    return table.id();
  }

  @Override
  protected long entriesOf(IdTable table) {
    return table.entries();
  }

  @Override
  protected int wordsOf(IdTable table) {
    return table.filterWords();
  }

  @Override
  protected int foldsOf(Guide guide) {
    return guide.filter().folds();
  }

  /**
   * Enqueues read the disk until it is done, so it must not queue behind a backlog's reads. The
   * table may be deleted meanwhile, but only once nobody asks about it.
   */
  @Override
  protected void read(IdTable table, int folds, Consumer<Guide> then) {
    Pool pool = table.entries() <= SMALL_ENTRIES_MAX ? Pool.LOOKUP : Pool.PROMPT_READ;
    background.run(pool, () -> rows.readGuide(table, folds), then);
  }

  @Override
  protected void publish(List<IdTable> tables) {
    filtered = tables.stream().map(table -> new Filtered(table, loadedOf(table))).toList();
  }
}
