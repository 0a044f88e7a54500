package io.tidewater.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackingTest {
  @Test
  void aColumnOfAnyWidthGivesBackItsValues() {
    SplittableRandom random = new SplittableRandom(1);
    long[][] cells = new long[Long.SIZE][];
    Arrays.setAll(cells, column -> random.longs(50).map(value -> value >> column).toArray());
    Columns read =
        new Columns(
            Columns.encode(cells.length, 50, (column, row) -> cells[column][row]), cells.length);
    for (int column = 0; column < cells.length; column++) {
      for (int row = 0; row < 50; row++) {
        assertThat(read.get(column, row)).isEqualTo(cells[column][row]);
      }
    }
  }

  @Test
  void aFilterHasEveryIdAndFewOthers() {
    IdTable table = IdTable.of(1, 0, IdTable.SPAN_MAX - 1, 100_000, 0);
    long[] fingerprints =
        new SplittableRandom(1).longs(200_000).map(table::fingerprintOf).toArray();
    IdFilter filter = new IdFilter(2 * table.entries());
    Arrays.stream(fingerprints, 0, 100_000).forEach(filter::add);
    assertThat(Arrays.stream(fingerprints, 0, 100_000).allMatch(filter::mayContain)).isTrue();
    assertThat(Arrays.stream(fingerprints, 100_000, 200_000).filter(filter::mayContain).count())
        .isLessThan(500);
  }
}
