package io.tidewater.log.store.lines;

import io.tidewater.log.store.files.ReadGate;
import io.tidewater.log.store.ids.FilterBudget;
import io.tidewater.log.store.ids.IdFilter;
import io.tidewater.log.store.ids.TableFilters;
import io.tidewater.platform.Background.Pool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's filters, which tell from memory that a table lacks a line. */
public final class LineFilters extends TableFilters<LineTable, IdFilter> {
  /** The tables and their filters at one moment. Any thread may use it. */
  public static final class View {
    private final List<LineTable> tables;
    private final @Nullable IdFilter[] filters;

    private View(List<LineTable> tables, @Nullable IdFilter[] filters) {
      this.tables = tables;
      this.filters = filters;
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

  private final ReadGate gate;
  private View view = new View(List.of(), new IdFilter[0]);

  public LineFilters(FilterBudget budget, ReadGate gate) {
    super(budget);
    this.gate = gate;
  }

  public View view() {
    return view;
  }

  @Override
  protected Object identityOf(LineTable table) {
    return table;
  }

  @Override
  protected long entriesOf(LineTable table) {
    return table.row().lines();
  }

  @Override
  protected int wordsOf(LineTable table) {
    return table.filterWords();
  }

  @Override
  protected int foldsOf(IdFilter filter) {
    return filter.folds();
  }

  @Override
  protected void read(LineTable table, int folds, Consumer<IdFilter> then) {
    gate.run(Pool.PROMPT_READ, () -> table.readFilter(folds), then);
  }

  @Override
  protected void publish(List<LineTable> tables) {
    view = new View(tables, tables.stream().map(this::loadedOf).toArray(IdFilter[]::new));
  }
}
