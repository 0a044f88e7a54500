package io.tidewater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class FastBacklogTest {
  private static final long SPAN_MILLIS = 250;

  private final FastBacklog backlog = new FastBacklog();
  private long nowMillis;

  /** Returns for how many of those seconds copies were put off. */
  private double putOffIn(int seconds, int megabytesASecond, boolean isStrained) {
    long putOffMillis = 0;
    for (long end = nowMillis + seconds * 1_000L; nowMillis < end; ) {
      nowMillis += SPAN_MILLIS;
      backlog.measured(megabytesASecond * 1_000L * SPAN_MILLIS, SPAN_MILLIS, isStrained, nowMillis);
      putOffMillis += backlog.putsCopiesOff(nowMillis) ? SPAN_MILLIS : 0;
    }
    return putOffMillis / 1e3;
  }

  @Test
  void aSlowBacklogOrAPauseIsNoReason() {
    assertThat(putOffIn(60, 15, false)).isZero();
    assertThat(putOffIn(1, 40, false)).isZero();
    assertThat(putOffIn(60, 2, false)).isZero();
  }

  @Test
  void disksThatBearTheTrialKeepGettingEveryCopy() {
    assertThat(putOffIn(120, 40, false)).isEqualTo(119);
    assertThat(putOffIn(600, 40, false)).isZero();
    assertThat(putOffIn(30, 40, true)).as("a later slow spell").isZero();
  }

  @Test
  void eachFailedTrialMakesTheWaitLongerUpToABound() {
    putOffIn(120, 40, false);
    for (int minutes : new int[] {8, 32, 32}) {
      assertThat(putOffIn(20, 40, false)).isZero();
      assertThat(putOffIn(30, 40, true) + putOffIn(60 * minutes - 30, 40, false))
          .isEqualTo(60 * minutes);
    }
  }

  @Test
  void itEndsWithTheBacklogAndTheNextStartsAnew() {
    putOffIn(100, 40, false);
    assertThat(putOffIn(10, 2, false)).isZero();
    assertThat(putOffIn(200, 40, false)).isEqualTo(119);
  }

  @Test
  void anOldMeasurementIsNoReason() {
    putOffIn(10, 40, false);
    assertThat(backlog.putsCopiesOff(nowMillis + 6_000)).isFalse();
  }
}
