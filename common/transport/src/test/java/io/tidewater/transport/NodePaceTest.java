package io.tidewater.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodePaceTest {
  private static final long SECOND = 1_000_000_000;

  /** So late that the first look at the sockets begins a period. */
  private long now = System.nanoTime() + 1_000 * SECOND;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a lone caller, 1, 2000, 0",
    "a few who each wait for an answer, 8, 6000, 0",
    "many who each wait for an answer, 64, 40000, 524288",
    "a crowd that is nearly idle, 300, 200, 0",
    "a thin crowd, 300, 1600, 8388608",
    "a busy crowd, 300, 15000, 2097152"
  })
  void theBeatFollowsHowSoonClientsComeBack(String who, int clients, int perSecond, long beat) {
    var pace = new NodePace(6, () -> 0, () -> now);
    play(pace, clients, perSecond);
    assertThat(pace.beatNanos()).isEqualTo(beat);

    now += 10 * SECOND;
    assertThat(pace.nextBeat(now, 0, now)).as("once they have gone").isEqualTo(now);
  }

  @Test
  void aBeatThatIsKnownToBeHarmlessLastsWhileAnyoneIsHeard() {
    var pace = new NodePace(16, () -> 5_000_000, () -> now);
    play(pace, 30, 10_000);
    assertThat(pace.beatNanos()).isEqualTo(1 << 22);

    for (int i = 0; i < 2; i++) {
      now += SECOND;
      pace.nextBeat(now, 0, now);
    }
    assertThat(pace.beatNanos()).isZero();
  }

  @Test
  void beatsFallOnTheWallClock() {
    long aheadNanos = 123_456_789;
    var pace = new NodePace(6, () -> 0, () -> now + aheadNanos);
    play(pace, 300, 15_000);

    long next = pace.nextBeat(now, 0, now);

    assertThat((next + aheadNanos) % pace.beatNanos()).isZero();
    assertThat(pace.nextBeat(next, 0, now)).isEqualTo(next + pace.beatNanos());
  }

  private void play(Pace pace, int clients, int perSecond) {
    var random = new SplittableRandom(1);
    int[] marks = new int[clients];
    for (int i = 0; i < perSecond; i++) {
      int client = random.nextInt(clients);
      marks[client] = pace.heard(marks[client]);
      now += SECOND / perSecond;
      pace.nextBeat(now, 1, now);
    }
  }
}
