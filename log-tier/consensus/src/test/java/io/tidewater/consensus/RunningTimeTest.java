package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.RunningTime;
import io.tidewater.protocol.Clock;
import org.junit.jupiter.api.Test;

class RunningTimeTest implements Clock {
  private long nowMillis;
  private final RunningTime time = new RunningTime(this);

  @Override
  public long wallMillis() {
    return nowMillis;
  }

  @Override
  public long monotonicNanos() {
    return nowMillis * 1_000_000;
  }

  /** Returns how much running time passed. */
  private long tick(int times, long gapMillis) {
    long before = time.millis();
    for (int i = 0; i < times; i++) {
      nowMillis += gapMillis;
      time.tick();
    }
    return time.millis() - before;
  }

  @Test
  void onePauseCountsForLittleAndDelaysNoLaterFailover() {
    assertThat(tick(1, 10_000)).isEqualTo(50);
    assertThat(tick(100, 10)).isEqualTo(1_000);
  }

  @Test
  void aStarvedNodeIsPatientUntilItHasRunWellForSomeSeconds() {
    tick(30, 200);
    assertThat(tick(100, 10)).isBetween(250L, 500L);
    tick(1_000, 10);
    assertThat(tick(100, 10)).isEqualTo(1_000);
  }
}
