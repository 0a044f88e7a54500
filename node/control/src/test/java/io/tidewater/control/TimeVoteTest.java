package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.TimeVote.Reading;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimeVoteTest {
  private static final Reading OWN = new Reading(0, 0);
  private static final long PASSED_OFFSET_MILLIS = -60_000;

  @Test
  void anAnswerThatWasSlowOnItsWayBackDoesNotSetARightClockBack() {
    var vote = new TimeVote(5, OWN, Stream.of(new Reading(-450, 450)));
    assertThat(vote.likeliest(PASSED_OFFSET_MILLIS)).isEqualTo(OWN);
  }

  @Test
  void ofTwoClocksThatReallyDisagreeTheEarlierIsTaken() {
    Reading earlier = new Reading(-450, 1);
    var vote = new TimeVote(5, OWN, Stream.of(earlier));
    assertThat(vote.likeliest(PASSED_OFFSET_MILLIS)).isEqualTo(earlier);
  }
}
