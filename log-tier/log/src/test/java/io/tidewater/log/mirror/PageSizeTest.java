package io.tidewater.log.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageSizeTest {
  private static final long TIMEOUT_MILLIS = 20_000;
  private static final long ROUND_TRIP_MILLIS = 100;

  private final PageSize size = new PageSize(32 << 20, 1 << 20);

  /** Returns how long it took. A page that is too late has still used the link. */
  private long fetch(long bytes, long bytesPerMilli) {
    long millis = 0;
    for (long left = bytes; left > 0 && millis < 3_600_000; ) {
      long page = Math.min(left, size.recordBytes());
      long took = ROUND_TRIP_MILLIS + page / bytesPerMilli;
      millis += took;
      if (took > TIMEOUT_MILLIS) {
        size.failedAfter(TIMEOUT_MILLIS);
      } else {
        left -= page;
        size.arrivedAfter(took, page, left == 0);
      }
    }
    return millis;
  }

  @ParameterizedTest
  @ValueSource(longs = {20, 300, 10_000})
  void aBacklogAfterACalmTimeCrossesAtAboutTheLinksSpeed(long bytesPerMilli) {
    for (int i = 0; i < 100; i++) {
      fetch(200, bytesPerMilli);
    }

    assertThat(fetch(40 << 20, bytesPerMilli)).isLessThan(3 * (40 << 20) / bytesPerMilli / 2);
  }

  @Test
  void pagesShrinkAtOnceOnALinkThatHasBecomeThin() {
    fetch(1 << 30, 100_000);
    assertThat(size.recordBytes()).isGreaterThanOrEqualTo(24 << 20);

    assertThat(fetch(100 << 20, 1_000)).isLessThan(160_000);
  }
}
