package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.runtime.DrainGovernor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainGovernorTest {
  private static final long SAVED = 1_000;

  @ParameterizedTest
  @CsvSource({
    "20, 2000, 100", // Enqueues wait, and the drain has a surplus to give.
    "1, 2000, 0", // Nothing waits.
    "20, 1200, 0", // The drain is down to its share.
    "20, 500, 0" // Overload: it is for the senders to slow down.
  })
  void theDrainYieldsOnlyItsSurplusAndOnlyToEnqueuesThatWait(
      long queuedMillis, long finished, long pauseMillis) {
    DrainGovernor governor = new DrainGovernor();
    long unfinished = 1_000_000;
    long pauseNanos = 0;
    for (int review = 0; review < 20; review++) {
      unfinished += SAVED - finished;
      pauseNanos = governor.review(SAVED, SAVED * queuedMillis * 1_000_000, unfinished);
    }
    assertThat(pauseNanos / 1_000_000).isEqualTo(pauseMillis);

    for (int review = 0; review < 8; review++) {
      pauseNanos = governor.review(SAVED, SAVED * queuedMillis * 1_000_000, unfinished);
    }
    assertThat(pauseNanos).isZero();
  }
}
