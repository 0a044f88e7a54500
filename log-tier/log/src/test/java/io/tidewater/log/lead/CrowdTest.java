package io.tidewater.log.lead;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrowdTest {
  private static final long MILLI = 1_000_000;

  @ParameterizedTest
  @CsvSource({"1, 1, false", "1, 0, false", "64, 32, false", "300, 10, true", "300, 60, false"})
  void anEntryWaitsOnlyWhileMostSendersAreElsewhere(int senders, int waiting, boolean waits) {
    Crowd crowd = new Crowd(0);
    new SplittableRandom(1).longs(senders).forEach(crowd::heard);
    assertThat(crowd.outnumbers(waiting, 200 * MILLI)).isEqualTo(waits);
    assertThat(crowd.outnumbers(1, 400 * MILLI)).as("once they have gone").isFalse();
  }
}
