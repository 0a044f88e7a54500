package io.tidewater.log.store.cold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class StatusHistoryTest {
  private static final int JOBS = 1_000_000;

  /** The job that each log entry changes. */
  private final int[] changed = new SplittableRandom(1).ints(50_000, 0, JOBS).toArray();

  @ParameterizedTest(name = "from job {0}")
  @ValueSource(longs = {1, (1L << 31) - 500, (7L << 40) + 5})
  void itNamesEveryChangedJobAndAboutAsManyOthersAtMost(long first) {
    StatusHistory history = replay(Long.MAX_VALUE, first);

    for (int since = 0; since < changed.length; since += 499) {
      RoaringBitmap named = namedBy(history, since, first);
      assertThat(named.contains(changedAfter(since))).isTrue();
      assertThat(named.getCardinality())
          .isLessThanOrEqualTo(2 * (changed.length - since) + StatusHistory.RUN_CHANGES_MIN);
    }
  }

  @Test
  void whatItHasNoMemoryForCountsAsChanged() {
    StatusHistory history = replay(20_000, 1);

    assertThat(history.bytes()).isLessThanOrEqualTo(20_000);
    for (int since = 0; since < changed.length; since += 499) {
      assertThat(namedBy(history, since, 1).contains(changedAfter(since))).isTrue();
    }
    assertThat(namedBy(history, changed.length - 1_000, 1).getCardinality()).isLessThan(3_000);
  }

  @Test
  void noChangeIsMissedWhereNumbersPassThirtyTwoBits() {
    long first = (1L << 32) - JOBS / 2;

    assertThat(namedBy(replay(Long.MAX_VALUE, first), 0, first).contains(changedAfter(0))).isTrue();
  }

  private StatusHistory replay(long bytesMax, long first) {
    StatusHistory history = new StatusHistory(bytesMax);
    for (int at = 0; at < changed.length; at++) {
      history.add(first + changed[at], at + 1L);
    }
    return history;
  }

  private RoaringBitmap changedAfter(int logIndex) {
    return RoaringBitmap.bitmapOf(Arrays.copyOfRange(changed, logIndex, changed.length));
  }

  private static RoaringBitmap namedBy(StatusHistory history, long logIndex, long first) {
    RoaringBitmap jobs = RoaringBitmap.bitmapOfRange(0, JOBS);
    history.keepChangedSince(logIndex, jobs, first);
    return jobs;
  }
}
