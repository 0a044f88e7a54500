package io.tidewater.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PenaltyTest {
  @Test
  void itDoublesUpToItsCapAndStaysThere() {
    var penalty = new Penalty(3, 20);

    assertThat(LongStream.iterate(0, penalty::after).limit(7))
        .containsExactly(0L, 3L, 6L, 12L, 20L, 20L, 20L);
  }
}
