package io.tidewater.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.Changes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TouchedJobsTest {
  /** Its runs hold 4,096 numbers. */
  private final TouchedJobs touched = new TouchedJobs(64 << 10);

  private final List<long[]> entries = new ArrayList<>();

  private void touch(LongStream numbers) {
    entries.add(numbers.toArray());
    touched.add(new Changes(List.of(), entries.getLast(), null, 0), entries.size());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aStandbyThatIsFarBehindIsToldOfEveryChangeAndGetsLevel(long seed) {
    var random = new SplittableRandom(seed);
    Runnable load = () -> touch(random.longs(100, 1L << 40, (1L << 40) + 3_000));
    touched.keepAfter(0);
    for (int i = 0; i < 1_000; i++) {
      load.run();
    }

    long since = 0;
    long until;
    for (int round = 0; round < 5; round++, since = until) {
      touched.keepAfter(since);
      touched.foldAllIfBehind(since);
      until = touched.indexAfter(since, 1_000, entries.size());
      var missing = new TreeSet<Long>();
      entries
          .subList((int) since, (int) until)
          .forEach(entry -> LongStream.of(entry).forEach(missing::add));
      long[] page = {-1};
      while (page.length > 0) {
        assertThat(touched.reachesBackTo(since)).isTrue();
        page = touched.between(since, until, page[page.length - 1] + 1, Long.MAX_VALUE, 500);
        LongStream.of(page).forEach(missing::remove);
        // The first round is so slow that the runs turn over during it.
        for (int i = 0; round == 0 && i < 20; i++) {
          load.run();
        }
      }
      assertThat(missing).isEmpty();
    }
    assertThat(since).isEqualTo(entries.size());
  }

  @Test
  void whatNoStandbyNeedsIsForgotten() {
    for (int i = 0; i < 100; i++) {
      touch(LongStream.range(0, 100));
    }

    assertThat(touched.reachesBackTo(0)).isFalse();
    assertThat(touched.reachesBackTo(70)).isTrue();
  }

  @Test
  void whatAStandbyNeedsIsForgottenOnceItDoesNotFit() {
    var random = new SplittableRandom(1);
    touched.keepAfter(0);
    for (int i = 0; i < 1_000; i++) {
      touch(random.longs(100, 0, 1 << 30));
    }

    assertThat(touched.reachesBackTo(0)).isFalse();
  }
}
