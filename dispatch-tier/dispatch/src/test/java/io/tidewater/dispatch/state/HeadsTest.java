package io.tidewater.dispatch.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeadsTest {
  private static final int SESSIONS = 12;

  @ParameterizedTest
  @ValueSource(longs = {90, 5_000, 3_600_000, 30 * 86_400_000L})
  void timesAreRoundedDownByUnderAHundredthOfTheirSpread(long spreadMillis) {
    var random = new SplittableRandom(spreadMillis);
    var heads = new Heads();
    long[] exact = new long[SESSIONS];
    Arrays.fill(exact, Heads.NONE);
    for (int step = 0; step < 2_000; step++) {
      int session = random.nextInt(SESSIONS);
      exact[session] =
          random.nextInt(3) > 0 ? Heads.NONE : 1_800_000_000_000L + random.nextLong(spreadMillis);
      heads.set(session, exact[session]);

      for (int i = 0; i < SESSIONS; i++) {
        assertThat(exact[i] - heads.millisAt(i)).isBetween(0L, spreadMillis / 100);
      }
      assertThat(IntStream.range(0, SESSIONS).mapToLong(heads::millisAt).min())
          .hasValue(heads.oldestMillis());
    }
  }
}
