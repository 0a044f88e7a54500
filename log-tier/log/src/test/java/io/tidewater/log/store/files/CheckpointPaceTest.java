package io.tidewater.log.store.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Clock;
import org.junit.jupiter.api.Test;

class CheckpointPaceTest implements Clock {
  private long nowMillis;
  private final CheckpointPace pace = new CheckpointPace(this);

  @Override
  public long wallMillis() {
    return nowMillis;
  }

  @Override
  public long monotonicNanos() {
    return nowMillis * 1_000_000;
  }

  private void work(long millis) {
    long startNanos = monotonicNanos();
    nowMillis += millis;
    pace.workedSince(startNanos);
  }

  private long restMillis() {
    long startMillis = nowMillis;
    while (pace.isResting()) {
      nowMillis++;
    }
    return nowMillis - startMillis;
  }

  @Test
  void workThatEndsDuringARestLengthensIt() {
    work(2);
    work(3);
    assertThat(restMillis()).isEqualTo(2 * 15 - 3 + 3 * 15);
  }

  @Test
  void aPauseOfTheProcessIsNotTakenForWork() {
    work(60_000);
    assertThat(restMillis()).isEqualTo(200);
  }
}
