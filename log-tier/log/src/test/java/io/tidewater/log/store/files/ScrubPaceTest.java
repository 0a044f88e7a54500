package io.tidewater.log.store.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Clock;
import org.junit.jupiter.api.Test;

class ScrubPaceTest implements Clock {
  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public long monotonicNanos() {
    return 0;
  }

  @Test
  void replicasShareFourMegabytesASecond() {
    ScrubPace pace = new ScrubPace(this);
    for (int replica = 1; replica <= 40; replica++) {
      assertThat(pace.nextTurnAfter(1_000_000)).isEqualTo(250L * replica);
    }
  }
}
