package io.tidewater.log.store.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class TableFiltersTest {
  private final List<Integer> asked = new ArrayList<>();
  private final List<Runnable> answers = new ArrayList<>();
  private final Filters filters = new Filters();

  @Test
  void aNewLeaderAsksForSmallFiltersTogetherAndForLargeOnesInTurn() {
    filters.use(List.of(9_000_000, 300_000, 10, 8_000_000, 50_000));
    filters.want(true);
    assertThat(asked).containsExactly(10, 50_000, 300_000, 8_000_000);

    List.copyOf(answers).forEach(Runnable::run);
    assertThat(asked).containsExactly(10, 50_000, 300_000, 8_000_000, 9_000_000);
  }

  /** A table is its number of entries, and a filter its folds. */
  private final class Filters extends TableFilters<Integer, Integer> {
    Filters() {
      super(new FilterBudget(1 << 30));
    }

    @Override
    protected Object identityOf(Integer table) {
      return table;
    }

    @Override
    protected long entriesOf(Integer table) {
      return table;
    }

    @Override
    protected int wordsOf(Integer table) {
      return 1;
    }

    @Override
    protected int foldsOf(Integer loaded) {
      return loaded;
    }

    @Override
    protected void read(Integer table, int folds, Consumer<Integer> then) {
      asked.add(table);
      answers.add(() -> then.accept(folds));
    }

    @Override
    protected void publish(List<Integer> tables) {}
  }
}
