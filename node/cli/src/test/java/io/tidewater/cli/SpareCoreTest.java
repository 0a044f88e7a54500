package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareCoreTest {
  private long nowMillis = 5_000;
  private long ranMillis = 70;
  private final SpareCore core =
      new SpareCore(() -> nowMillis * 1_000_000, () -> ranMillis * 1_000_000);

  private boolean remainsAfter(long millis, int percentRun) {
    nowMillis += millis;
    ranMillis += millis * percentRun / 100;
    return core.remains();
  }

  @Test
  void aHiccupOrALittleCompanyIsNoShortage() {
    assertThat(remainsAfter(400, 0)).isTrue();
    assertThat(remainsAfter(20_000, 80)).isTrue();
  }

  @Test
  void aThirdOfACoreIsNoticedWithinTwoSecondsAndForGood() {
    assertThat(remainsAfter(2_000, 33)).isFalse();
    assertThat(remainsAfter(20_000, 100)).isFalse();
  }
}
