package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.check.Verdict;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@link PassRates} runs the same scenarios on many more seeds. */
@Execution(ExecutionMode.CONCURRENT)
class IsolationTest {
  private static final long SEEDS = Long.getLong("isolation.seeds", 3);
  private static final String CROWDED = "brownout-x0.02";

  /** About half of all seeds pass, so a few would not tell a fix from luck. */
  private static final long SEEDS_OF_A_KNOWN_MISS = 12;

  /** Even there, no healthy type may wait out the slow ones' brownout. */
  private static final double KNOWN_MISS_MILLIS_MAX = 10_000;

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
    assertThat(verdict.conditions())
        .isNotEmpty()
        .allMatch(measured ->
            measured.ok()
                || (isKnownMiss(scenario, measured) && measured.value() <= KNOWN_MISS_MILLIS_MAX));
  }

  /** On 240 slots, the first tries of 700 slow types leave no slot for a healthy type's second. */
  @Test
  @ExpectedToFail(value = "slow-types-outnumber-slots", withExceptions = AssertionError.class)
  void eachHealthyTypeKeepsUpWhereSlowTypesOutnumberTheSlots() {
    Scenario scenario =
        Scenario.small().stream()
            .filter(each -> each.name().equals(CROWDED))
            .findAny()
            .orElseThrow();
    for (long seed = 1; seed <= SEEDS_OF_A_KNOWN_MISS; seed++) {
      assertThat(new Model(scenario, seed).run().conditions())
          .filteredOn(measured -> isKnownMiss(scenario, measured))
          .allMatch(Verdict.Measured::ok);
    }
  }

  /** About one seed in six misses. */
  @Test
  @ExpectedToFail(value = "pause-holds-healthy-types", withExceptions = AssertionError.class)
  void healthyTypesCatchUpAtOnceAfterAPauseBesideLongJobs() {
    Scenario scenario =
        Scenario.small().stream()
            .filter(each -> each.name().equals("takeover-paused"))
            .findAny()
            .orElseThrow();
    for (long seed = 920_011; seed < 920_051; seed++) {
      assertThat(new Model(scenario, seed).run().conditions()).allMatch(Verdict.Measured::ok);
    }
  }

  @Test
  void healthyTypesRecoverFromAStallAsASlowdownBegins() {
    Scenario scenario = Scenario.isolation("collapse-and-early-hiccup");
    for (long seed = 1; seed <= SEEDS_OF_A_KNOWN_MISS; seed++) {
      assertThat(new Model(scenario, seed).run().conditions()).allMatch(Verdict.Measured::ok);
    }
  }

  private static boolean isKnownMiss(Scenario scenario, Verdict.Measured measured) {
    return scenario.name().equals(CROWDED) && measured.condition().eachType();
  }
}
