package io.tidewater.dispatch.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DownstreamLineTest {
  private final DownstreamLine line = new DownstreamLine();
  private long millis;

  @Test
  void slotsMostlyIdleWhileThatCostsNoJobs() {
    run(8, 1_000, 1_000);
    assertThat(run(32, 1_000, 1_000)).isEqualTo(28);
  }

  @Test
  void behindADownstreamThatIsOnlySlowerTheyIdleOnlyInTrials() {
    run(8, 850, 1_000);
    assertThat(run(32, 850, 1_000)).isEqualTo(4);
  }

  @Test
  void aRecoveryDoesNotWaitForTheNextTrial() {
    run(9, 850, 1_000);
    assertThat(run(4, 9_000, 9_000)).isEqualTo(3);
  }

  /** Returns in how many of the seconds slots were let idle. */
  private int run(int seconds, int rateIfIdling, int rateIfNot) {
    int idling = 0;
    for (int i = 0; i < seconds; i++, millis += 1_000) {
      for (int ends = 0; ends < (line.millis() > 0 ? rateIfIdling : rateIfNot); ends++) {
        line.jobEnded(90 * Nanos.MILLI, millis);
      }
      idling += line.millis() > 0 ? 1 : 0;
    }
    return idling;
  }
}
