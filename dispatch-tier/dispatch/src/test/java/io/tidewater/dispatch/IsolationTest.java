package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.check.Verdict;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link PassRates} runs the same scenarios on many more seeds. */
class IsolationTest {
  private static final long SEEDS = Long.getLong("isolation.seeds", 3);

  static Stream<Arguments> runs() {
    return Scenario.small().stream()
        .flatMap(scenario ->
            LongStream.rangeClosed(1, SEEDS)
                .mapToObj(seed -> Arguments.of(Named.of(scenario.name(), scenario), seed)));
  }

  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("runs")
  void healthyTypesKeepUpAndBacklogsDrainWithNoConfiguration(Scenario scenario, long seed) {
    Verdict verdict = new Model(scenario, seed).run();

    assertThat(verdict.rules()).allMatch(Verdict.Rule::ok);
    assertThat(verdict.conditions()).isNotEmpty().allMatch(Verdict.Measured::ok);
  }
}
