package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.relay.PullLine.Waiting;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PullLineTest {
  private final PullLine line = new PullLine();

  @Test
  void youngLanesGoFirstButLeaveTheOldOnesAnEighth() {
    LongStream.of(60_000, 40_000).forEach(age -> line.add(new Waiting(10, age, () -> {})));
    LongStream.range(0, 9).forEach(age -> line.add(new Waiting(10, age, () -> {})));
    assertThat(LongStream.range(0, 11).map(_ -> line.remove().ageMillis()).toArray())
        .containsExactly(0, 1, 2, 3, 4, 5, 6, 60_000, 7, 8, 40_000);
    assertThat(line.isEmpty()).isTrue();
  }
}
