package io.tidewater.log.store.kept;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SingleReadPaceTest {
  private static final int TURN_JOBS = 100;
  private static final long TURN_MICROS = 2_000;

  /** In a second, of which single reads could supply 50,000. */
  private static long singlesBeside(int passedPerSecond) {
    SingleReadPace pace = new SingleReadPace();
    long singles = 0;
    long turnEndsMicros = 0;
    for (long micros = 0; micros < 1_000_000; micros++) {
      if (micros % (1_000_000 / passedPerSecond) == 0) {
        pace.countPassed();
      }
      if (micros == turnEndsMicros) {
        pace.endTurn(micros * 1_000);
      }
      if (micros >= turnEndsMicros && pace.allowsTurn(micros * 1_000)) {
        pace.beginTurn(TURN_JOBS, micros * 1_000);
        turnEndsMicros = micros + TURN_MICROS;
        singles += TURN_JOBS;
      }
    }
    return singles;
  }

  @Test
  void singleReadsSupplyANinthWhilePassesFeedTheWorkers() {
    assertThat(singlesBeside(40_000)).isEqualTo(5_000);
  }

  @Test
  void aTrickleFromTheCacheDoesNotSlowThem() {
    assertThat(singlesBeside(2_000)).isEqualTo(50_000);
  }
}
