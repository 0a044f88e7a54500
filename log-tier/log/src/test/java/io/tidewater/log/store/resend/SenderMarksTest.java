package io.tidewater.log.store.resend;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.protocol.Origin;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SenderMarksTest {
  @Test
  void aMarkHoldsTheSavedSerialsFromItsFloorOnInWhateverOrderTheyCome() {
    Random random = new Random(1);
    SenderMarks marks = new SenderMarks();
    TreeSet<Long> saved = new TreeSet<>();
    long floor = 0;
    for (int step = 0; step < 5_000; step++) {
      long told = Math.max(0, floor + random.nextInt(-6, 5));
      long[] serials = random.longs(random.nextInt(3), floor - 2, floor + 8).toArray();
      marks.apply(new Changes.Mark(7, told, 0, serials, null), 0);
      floor = Math.max(floor, told);
      for (long serial : serials) {
        saved.add(serial);
      }
      saved.headSet(floor).clear();
      assertThat(marks.all().getFirst().serials())
          .containsExactly(saved.stream().mapToLong(Long::longValue).toArray());
      for (long serial = floor - 4; serial < floor + 10; serial++) {
        assertThat(marks.isSaved(7, serial)).isEqualTo(saved.contains(serial));
      }
    }
  }

  @Test
  void theLastingSendersLastHeardFromOutliveAnySilenceAndAreHalvedLast() {
    SenderMarks marks = new SenderMarks();
    long[] serials = {1, 2, 3};
    for (int i = 0; i <= SenderMarks.LASTING_MAX; i++) {
      marks.apply(new Changes.Mark(Origin.lastingSender(i), 1, 0, serials, null), i);
    }
    marks.apply(new Changes.Mark(7, 1, 0, serials, null), 1_000);
    assertThat(marks.halvings(2_000).getFirst().sender()).isEqualTo(7);

    marks.forgetOld(1_000_000 * SenderMarks.KEEP_MILLIS);
    assertThat(marks.size()).isEqualTo(SenderMarks.LASTING_MAX);
    assertThat(marks.knows(7)).isFalse();
    assertThat(marks.knows(Origin.lastingSender(0))).isFalse();
    assertThat(marks.isSaved(Origin.lastingSender(1), 2)).isTrue();
  }
}
