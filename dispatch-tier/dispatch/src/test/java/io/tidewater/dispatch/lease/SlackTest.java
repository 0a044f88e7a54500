package io.tidewater.dispatch.lease;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlackTest {
  @ParameterizedTest
  @CsvSource({
    "100, 12000, 0, 0", // A quiet queue.
    "15000, 4000, 400, 33", // A fleet that is mostly idle.
    "30000, 0, 4000, 2", // A full fleet of slow jobs loses a fiftieth.
    "30000, 0, 64, 0" // A few workers flat out lose nothing.
  })
  void aDelayTakesOnlySlotsThatCanBeSpared(long starts, int free, int busy, long millis) {
    assertThat(Slack.millisOf(starts, starts, free, busy, 0)).isEqualTo(millis);
  }

  @Test
  void aDispatcherOfABusyQueueGroupsItsMessagesHoweverSmallItsShare() {
    assertThat(Slack.millisOf(24_000, 1_600, 400, 40, 0)).isEqualTo(31);
  }

  @Test
  void aFullFleetWhoseJobsStandInLineSparesAThirdOfThatTime() {
    assertThat(Slack.millisOf(30_000, 30_000, 0, 4_000, 90)).isEqualTo(2 + 30);
  }
}
