package io.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RankingTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 1_000, 1 << 20, 2_500_000})
  void percentilesAreThoseOfTheSortedValues(int count) {
    SplittableRandom random = new SplittableRandom(count);
    int[] values = random.ints(count).map(value -> value >> random.nextInt(32)).toArray();
    int[] sorted =
        IntStream.range(0, count)
            .filter(i -> i % 3 != 1)
            .map(i -> Math.max(0, values[i]))
            .sorted()
            .toArray();
    Ranking ranking = new Ranking(count, i -> i % 3 != 1, i -> values[i]);
    assertThat(ranking.count()).isEqualTo(sorted.length);
    for (double percentile : new double[] {0, 60, 75, 99, 99.9, 100}) {
      assertThat(ranking.at(percentile)).isEqualTo(sorted[Ranking.rank(sorted.length, percentile)]);
    }
  }
}
