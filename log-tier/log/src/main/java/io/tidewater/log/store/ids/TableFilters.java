package io.tidewater.log.store.ids;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the filters of a leader's tables in memory, within the budget. It loads the smallest first,
 * and many at once, as every look-up reads the disk until the last is there.
 *
 * @param <T> a table
 * @param <F> what is loaded of it
 */
public abstract class TableFilters<T, F> {
  /** Some megabytes. A deep backlog's filters must not take all the readers. */
  private static final long LOADING_ENTRIES_MAX = 2 << 20;

  private final FilterBudget budget;
  private final Map<Object, F> byTable = new HashMap<>();
  private final Set<Object> loading = new HashSet<>();
  private List<T> all = List.of();
  private long entries;
  private long loadingEntries;
  private boolean wanted;

  protected TableFilters(FilterBudget budget) {
    this.budget = budget;
  }

  protected abstract Object identityOf(T table);

  protected abstract long entriesOf(T table);

  protected abstract int wordsOf(T table);

  protected abstract int foldsOf(F loaded);

  protected abstract void read(T table, int folds, Consumer<F> then);

  /** The tables have changed, or what is loaded of them. */
  protected abstract void publish(List<T> tables);

  protected final @Nullable F loadedOf(T table) {
    return byTable.get(identityOf(table));
  }

  public final void want(boolean leading) {
    wanted = leading;
    update();
  }

  public final void use(List<T> tables) {
    all = tables;
    update();
  }

  private void update() {
    List<T> tables = wanted ? all : List.of();
    long entriesNow = tables.stream().mapToLong(this::entriesOf).sum();
    budget.count(entriesNow - entries);
    entries = entriesNow;
    byTable.keySet().retainAll(tables.stream().map(this::identityOf).collect(Collectors.toSet()));
    publish(all);
    List<T> lacking =
        tables.stream()
            .filter(table -> needsFilter(table) && !loading.contains(identityOf(table)))
            .sorted(Comparator.comparingLong(this::entriesOf))
            .toList();
    for (T table : lacking) {
      if (loadingEntries < LOADING_ENTRIES_MAX) {
        load(table);
      }
    }
  }

  private boolean needsFilter(T table) {
    F loaded = loadedOf(table);
    return loaded == null || foldsOf(loaded) < foldsFor(table);
  }

  private int foldsFor(T table) {
    return budget.foldsFor(entriesOf(table), wordsOf(table));
  }

  private void load(T table) {
    loading.add(identityOf(table));
    loadingEntries += entriesOf(table);
    read(
        table,
        foldsFor(table),
        loaded -> {
          loading.remove(identityOf(table));
          loadingEntries -= entriesOf(table);
          byTable.put(identityOf(table), loaded);
          update();
        });
  }
}
