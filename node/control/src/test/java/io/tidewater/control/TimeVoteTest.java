package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.TimeVote.Reading;
import org.junit.jupiter.api.Test;

class TimeVoteTest {
  private static final Reading OWN = new Reading(0, 0);
  private static final long PASSED_OFFSET_MILLIS = -60_000;

  private final TimeVote vote = new TimeVote(5, OWN);

  @Test
  void anAnswerThatWasSlowOnItsWayBackDoesNotSetARightClockBack() {
    vote.addMachine(new Reading(-450, 450));
    assertThat(vote.likeliest(PASSED_OFFSET_MILLIS)).isEqualTo(OWN);
  }

  @Test
  void ofTwoClocksThatReallyDisagreeTheEarlierIsTaken() {
    Reading earlier = new Reading(-450, 1);
    vote.addMachine(earlier);
    assertThat(vote.likeliest(PASSED_OFFSET_MILLIS)).isEqualTo(earlier);
  }
}
