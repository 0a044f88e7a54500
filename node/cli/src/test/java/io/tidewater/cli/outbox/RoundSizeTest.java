package io.tidewater.cli.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundSizeTest {
  private final RoundSize size = new RoundSize();

  @Test
  void roundsGrowOnAFastLinkAndFitAThinOneAfterOneSlowRound() {
    for (int i = 0; i < 10; i++) {
      size.follow(size.bytes(), nanosAt(100_000_000));
    }
    assertThat(size.bytes()).isEqualTo(4 << 20);

    for (int i = 0; i < 10; i++) {
      size.follow(size.bytes(), nanosAt(250_000));
      assertThat(nanosAt(250_000)).isBetween(1_000_000_000L, 2_000_000_000L);
    }
  }

  private long nanosAt(long bytesPerSecond) {
    return size.bytes() * 1_000_000_000L / bytesPerSecond;
  }
}
