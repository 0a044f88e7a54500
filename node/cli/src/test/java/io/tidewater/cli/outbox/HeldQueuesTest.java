package io.tidewater.cli.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.outbox.Sending.Refused;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldQueuesTest {
  private static final long SECOND = 1_000_000_000;

  private final HeldQueues held = new HeldQueues();

  @Test
  void noHoldEndsWhileFurtherFullQueuesAreBeingFound() {
    for (int i = 0; i < 60; i++) {
      assertThat(held.takeDue(1 << 20)).isEmpty();
      held.endRound(SECOND / 5, List.of(refusalOf(i, true)));
    }
    assertThat(held.names()).hasSize(60);
  }

  @Test
  void aFullQueueIsTriedWithOneRowAndAForbiddenOneWhole() {
    held.endRound(0, List.of(refusalOf(7, true), refusalOf(8, false)));
    held.endRound(SECOND, List.of());

    assertThat(held.takeDue(1 << 20)).containsExactly(7);
    assertThat(held.names()).isEmpty();
  }

  private static Refused refusalOf(int place, boolean isFull) {
    return new Refused(new Row(place, 0, "queue" + place, 4_000, null), "", isFull);
  }
}
