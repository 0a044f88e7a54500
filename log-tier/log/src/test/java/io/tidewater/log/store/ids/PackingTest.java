package io.tidewater.log.store.ids;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.Indexes;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.index.Columns;
import io.tidewater.log.store.index.Keys;
import io.tidewater.log.store.index.Rows;
import io.tidewater.platform.Index;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackingTest {
  @Test
  void aColumnOfAnyWidthGivesBackItsValues() {
    SplittableRandom random = new SplittableRandom(1);
    long[][] cells = new long[Long.SIZE][];
    Arrays.setAll(cells, column -> random.longs(50).map(value -> value >> column).toArray());
    Columns read = new Columns(Columns.encode(cells), cells.length);
    for (int column = 0; column < cells.length; column++) {
      for (int row = 0; row < 50; row++) {
        assertThat(read.get(column, row)).isEqualTo(cells[column][row]);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 100", "3, 0, 100", "3, 1, 500", "2, 3, 40000"})
  void aStoredFilterHasEveryIdAndFewOthers(int sliceBits, int folds, int othersMax)
      throws IOException {
    IdTable table = IdTable.of(1, 0, IdTable.SPAN_MAX - 1, 100_000, sliceBits, false);
    long[] hashes = new SplittableRandom(1).longs(200_000, 0, Long.MAX_VALUE).toArray();
    Index index = Indexes.empty();
    IdRows rows = new IdRows(index, new Keys(1));
    for (int slice = 0; slice < table.slices(); slice++) {
      List<Rows.Slot> slots = new ArrayList<>();
      for (int i = 0; i < 100_000; i++) {
        if (table.bucketOf(ScopedId.keyOf(hashes[i])) / table.bucketsPerSlice() == slice) {
          slots.add(new Rows.Slot(i, hashes[i], 1, 0, 100, 0, true, null));
        }
      }
      var ids = Collections.nCopies(slots.size(), new IdEntries.Listed("q", new byte[0]));
      index.write(List.of(rows.putSlice(table, slice, List.of(IdEntries.of(table, slots, ids)))));
    }

    IdFilter filter = rows.readGuide(table, folds).filter();
    LongPredicate passes = hash -> filter.mayContain(table.fingerprintOf(ScopedId.keyOf(hash)));
    assertThat(Arrays.stream(hashes, 0, 100_000).allMatch(passes)).isTrue();
    assertThat(Arrays.stream(hashes, 100_000, 200_000).filter(passes).count())
        .isLessThan(othersMax);
  }
}
