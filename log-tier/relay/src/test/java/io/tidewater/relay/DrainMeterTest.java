package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DrainMeterTest implements Clock {
  private long nowMillis;
  private final DrainMeter meter = new DrainMeter(this);

  @ParameterizedTest(name = "every {0} ms")
  @ValueSource(ints = {1, 10, 250})
  void itKeepsItsRateHoweverSeldomItIsServed(int gapMillis) {
    meter.limit(1_000);
    admitPulls();
    while (nowMillis < 1_000) {
      nowMillis += gapMillis;
      meter.serve();
    }

    assertThat(meter.pulledJobs()).isBetween(1_000L, 1_020L);
  }

  @Test
  void idleTimeIsNotSavedUp() {
    meter.limit(1_000);
    nowMillis += 10_000;
    admitPulls();

    assertThat(meter.pulledJobs()).isEqualTo(20);
  }

  private void admitPulls() {
    for (int i = 0; i < 500; i++) {
      meter.admit(4, 1_000, () -> meter.took(4, 4));
    }
  }

  @Override
  public long wallMillis() {
    return nowMillis;
  }

  @Override
  public long monotonicNanos() {
    return nowMillis * 1_000_000;
  }
}
