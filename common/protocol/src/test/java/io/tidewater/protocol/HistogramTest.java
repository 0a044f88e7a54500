package io.tidewater.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistogramTest {
  @ParameterizedTest
  @CsvSource({"-5, 0", "1, 0", "2, 1", "3, 2", "4, 2", "1025, 11", "99999999999, 24"})
  void aDurationFallsInTheFirstBucketThatReachesIt(long millis, int bucket) {
    Histogram histogram = new Histogram();
    histogram.add(millis, 3);
    assertThat(histogram.counts().buckets()[bucket]).isEqualTo(3);
    assertThat(histogram.counts().sumMillis()).isEqualTo(3 * Math.max(0, millis));
  }
}
