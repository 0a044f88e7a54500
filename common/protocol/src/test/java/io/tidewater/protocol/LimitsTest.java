package io.tidewater.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LimitsTest {
  private static NewJob job(long dueAtMillis, Map<String, String> headers) {
    return new NewJob("id", "q", "t", 0, dueAtMillis, headers, new byte[0]);
  }

  @ParameterizedTest
  @CsvSource({
    "1800000000, looks like seconds",
    "1800000000000000, looks like microseconds",
    "1800000000000000000, looks like nanoseconds",
    "-1, from 0"
  })
  void aTimeInAnotherUnitIsNamed(long dueAt, String problem) {
    assertThat(Limits.check(job(dueAt, Map.of()))).contains("due_at_ms", problem);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 1_800_000_000_000L, 9_007_199_254_740_991L, Long.MAX_VALUE})
  void realTimesAndTheUsualBoundsAreTimes(long millis) {
    assertThat(Limits.checkTime("to_ms", millis)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uD83D", "a\uDE00", "\uDE00\uD83D", "😀\uD83Dx"})
  void halfASurrogatePairInAHeaderIsNamed(String text) {
    assertThat(Limits.check(job(0, Map.of("h", text)))).contains("headers", "surrogate");
    assertThat(Limits.check(job(0, Map.of(text, "v")))).contains("headers", "surrogate");
    assertThat(Limits.check(job(0, Map.of("😀", "😀😀")))).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"search.*", "search*", "*.index", "a.*.b"})
  void aPolicyForAPatternIsRefusedButMayBeDeleted(String pattern) {
    PolicyChange pause = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());
    assertThat(pause.check(new TypeName("q", pattern))).contains("type", "no patterns");
    assertThat(pause.check(new TypeName(pattern, "*"))).contains("queue", "no patterns");
    assertThat(PolicyChange.DELETE.check(new TypeName("q", pattern))).isNull();
    assertThat(pause.check(new TypeName("q", "2*2"))).isNull();
  }
}
