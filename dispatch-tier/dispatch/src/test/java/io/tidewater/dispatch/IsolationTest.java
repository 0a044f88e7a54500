package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.check.Verdict;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link PassRates} runs the same scenarios on many more seeds. */
@Execution(ExecutionMode.CONCURRENT)
class IsolationTest {
  private static final long SEEDS = Long.getLong("isolation.seeds", 3);

  /** These miss a limit on about one seed in ten, so only a pass on most seeds says anything. */
  private static final Set<String> MARGINAL =
      Set.of(
          "busy-fleet",
          "swelling",
          "takeover-paused",
          "collapse-shared-wide",
          "hung-crowd",
          "any-fleet-few-types-x0.002");

  static Stream<Named<Scenario>> marginal() {
    return Scenario.small().stream()
        .filter(scenario -> MARGINAL.contains(scenario.name()))
        .map(scenario -> Named.of(scenario.name(), scenario));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("marginal")
  void mostSeedsMeetTheLimitsAndAllKeepTheRules(Scenario scenario) {
    List<Verdict> verdicts =
        LongStream.rangeClosed(1, 5).mapToObj(seed -> new Model(scenario, seed).run()).toList();

    assertThat(verdicts).allMatch(Verdict::rulesHeld);
    assertThat(verdicts.stream().filter(Verdict::passed).count()).isGreaterThanOrEqualTo(3);
  }

  static Stream<Arguments> runs() {
    return Scenario.small().stream()
        .filter(scenario -> !MARGINAL.contains(scenario.name()))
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
