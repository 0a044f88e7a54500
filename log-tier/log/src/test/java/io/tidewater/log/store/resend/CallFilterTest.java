package io.tidewater.log.store.resend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallFilterTest {
  private static final long MILLIS = 700_000;

  @ParameterizedTest(name = "{0} calls a millisecond in {1} bytes")
  @CsvSource({"15, 50000000, 100", "1, 100000, 100000"})
  void itKnowsFiveMinutesOfCallsWithinItsMemory(int perMilli, long bytes, int mistakesMax) {
    CallFilter filter = new CallFilter(() -> bytes);
    long calls = MILLIS * perMilli;
    for (long call = 0; call < calls; call++) {
      filter.add(call, call / perMilli);
      if (call % 10_000 == 0) {
        assertThat(filter.memoryBytes()).isLessThanOrEqualTo(bytes);
      }
    }
    filter.forgetOld(MILLIS);
    long firstKept = calls - SenderMarks.KEEP_MILLIS * perMilli;
    assertThat(LongStream.range(firstKept, calls).allMatch(filter::mayHave)).isTrue();
    assertThat(LongStream.range(calls, calls + 100_000).filter(filter::mayHave).count())
        .isLessThanOrEqualTo(mistakesMax);
    filter.forgetOld(MILLIS + SenderMarks.KEEP_MILLIS);
    assertThat(filter.memoryBytes()).isZero();
  }
}
