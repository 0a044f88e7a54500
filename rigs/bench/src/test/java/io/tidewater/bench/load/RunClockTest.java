package io.tidewater.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunClockTest {
  private Instant origin = Instant.EPOCH;

  @ParameterizedTest
  @ValueSource(longs = {0, 100, -15_000})
  void measuresAStepOfTheWallClock(long millis) {
    RunClock clock = new RunClock(() -> origin.plusNanos(System.nanoTime()), 0);
    origin = origin.plusMillis(millis);
    assertThat(clock.stepMillis()).isEqualTo(millis);
  }
}
