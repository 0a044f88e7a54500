package io.tidewater.log.store.lines;

import io.tidewater.log.store.files.ReadGate;
import io.tidewater.log.store.ids.FilterBudget;
import io.tidewater.log.store.ids.IdFilter;
import io.tidewater.platform.Background.Pool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A leader's filters, which tell from memory that a table lacks a line. */
public final class LineFilters {
  /** The tables and their filters at one moment. Any thread may use it. */
  public static final class View {
    private final List<LineTable> tables;
    private final @Nullable IdFilter[] filters;

    private View(List<LineTable> tables, Map<LineTable, IdFilter> byTable) {
      this.tables = tables;
      filters = tables.stream().map(byTable::get).toArray(IdFilter[]::new);
    }

    /** The tables that may have jobs of the line within a range of numbers, in order. */
    public List<LineTable> tablesWith(Line line, long from, long to) {
      List<LineTable> found = new ArrayList<>();
      long fingerprint = line.fingerprint();
      for (int at = 0; at < filters.length; at++) {
        LineTable table = tables.get(at);
        IdFilter filter = filters[at];
        if (table.row().last() >= from
            && table.row().first() < to
            && (filter == null || filter.mayContain(fingerprint))) {
          found.add(table);
        }
      }
      return found;
    }
  }

  private final FilterBudget budget;
  private final ReadGate gate;
  private final Map<LineTable, IdFilter> byTable = new HashMap<>();
  private List<LineTable> all = List.of();
  private View view = new View(all, byTable);
  private long lines;
  private boolean loading;
  private boolean wanted;

  public LineFilters(FilterBudget budget, ReadGate gate) {
    this.budget = budget;
    this.gate = gate;
  }

  public View view() {
    return view;
  }

  public void want(boolean leading) {
    wanted = leading;
    update();
  }

  void use(List<LineTable> tables) {
    all = tables;
    update();
  }

  private void update() {
    List<LineTable> tables = wanted ? all : List.of();
    long linesNow = tables.stream().mapToLong(table -> table.row().lines()).sum();
    budget.count(linesNow - lines);
    lines = linesNow;
    byTable.keySet().retainAll(new HashSet<>(tables));
    view = new View(all, byTable);
    if (!loading) {
      tables.stream()
          .filter(this::needsFilter)
          .min(Comparator.comparingInt(table -> table.row().lines()))
          .ifPresent(this::load);
    }
  }

  private boolean needsFilter(LineTable table) {
    IdFilter filter = byTable.get(table);
    return filter == null || filter.folds() < foldsFor(table);
  }

  private int foldsFor(LineTable table) {
    return budget.foldsFor(table.row().lines(), table.filterWords());
  }

  private void load(LineTable table) {
    loading = true;
    int folds = foldsFor(table);
    gate.run(
        Pool.PROMPT_READ,
        () -> table.readFilter(folds),
        filter -> {
          loading = false;
          byTable.put(table, filter);
          update();
        });
  }
}
