package io.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.bench.Workloads;
import io.tidewater.bench.check.Tally.Kind;
import io.tidewater.bench.log.Records;
import io.tidewater.bench.log.Records.Answer;
import io.tidewater.bench.plan.Arrivals;
import io.tidewater.bench.plan.Catalog;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.plan.Send;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.plan.Traits;
import io.tidewater.bench.report.TextReport;
import io.tidewater.bench.workload.Workload;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Made-up histories with known figures: each send takes 2 ms, and each run 1 ms. */
class MetricsTest {
  private static final int MILLI = Ticks.PER_MILLI;
  private static final Usage NO_USAGE =
      new Usage(List.of(), List.of(), List.of(), 3, 3, 0, 0, List.of());
  private static final Leftovers NOTHING_LEFT = nothingLeft(true);

  private static Leftovers nothingLeft(boolean hasTimeLeft) {
    return new Leftovers() {
      @Override
      public boolean hasTimeLeft() {
        return hasTimeLeft;
      }

      @Override
      public List<Found> deadLetters() {
        return List.of();
      }

      @Override
      public List<Found> unfinished(List<Integer> originals) {
        return List.of();
      }
    };
  }

  /** Milliseconds that a job waits, or -1 if it never runs. */
  private interface Waits {
    int of(Send send, Traits job);
  }

  private static Verdict history(Workload workload, int lagMillis, Waits waits) {
    return history(workload, lagMillis, List.of(), waits);
  }

  private static Verdict history(
      Workload workload, int lagMillis, List<Usage.Sample> samples, Waits waits) {
    List<Usage.Retained> retained =
        List.of(new Usage.Retained(0, 5_000), new Usage.Retained(4, 101_000));
    Usage usage = new Usage(samples, retained, List.of(), 3, 3, 0, 0, List.of());
    return history(workload, lagMillis, usage, NOTHING_LEFT, waits);
  }

  private static Verdict history(
      Workload workload, int lagMillis, Usage usage, Leftovers leftovers, Waits waits) {
    Records records = new Records();
    Catalog catalog = new Catalog(workload);
    new Arrivals(workload)
        .forEachRemaining(send -> {
          int at = Ticks.ofSeconds(send.atSeconds());
          records.sends.append(
              send.number(), at + lagMillis * MILLI, at + 2 * MILLI, Answer.SAVED.code);
          int start = at + MILLI * waits.of(send, catalog.traitsOf(send));
          if (start >= at) {
            records.runs.append(send.number(), 0, 1, start, start + MILLI, 0, start + MILLI);
            records.calls.append(0, 0, start);
          }
        });
    return Verdict.of(new Ledger(workload, records), new Payloads(1, 1, 1), leftovers, usage, 0);
  }

  private static List<Double> values(String conditions, Waits waits) {
    Workload workload =
        Workloads.with("/groups/0/types", "50", "/downstreams/db", "2000", "/pass", conditions);
    return history(workload, 0, waits).conditions().stream().map(Verdict.Measured::value).toList();
  }

  @Test
  void percentilesKeepToTheirWindow() {
    String conditions =
        """
        [{'metric': 'enqueue_ms', 'p': 100, 'max': 1},
         {'metric': 'wait_ms', 'p': 89, 'max': 1}, {'metric': 'wait_ms', 'p': 91, 'max': 1},
         {'metric': 'wait_ms', 'p': 100, 'max': 1, 'window_s': [1, 9]},
         {'metric': 'finish_ms', 'p': 0, 'max': 1, 'window_s': [0, 1]}]
        """;
    assertThat(values(conditions, (send, _) -> send.atSeconds() < 1 ? 700 : 5))
        .containsExactly(2.0, 5.0, 700.0, 5.0, 701.0);
  }

  @Test
  void eachTypeFindsOneStarvedType() {
    String conditions =
        "[{'metric': 'wait_ms', 'p': 50, 'max': 9}, {'metric': 'wait_ms', 'p': 50, 'max': 9, 'each_type': true}]";
    assertThat(values(conditions, (_, job) -> job.type() == 17 ? 900 : 5))
        .containsExactly(5.0, 900.0);
  }

  /** One key's first job starts so late, its second 700 ms after that, and the rest promptly. */
  private static List<Double> waitsInLine(int headStartMillis) {
    Workload workload =
        Workloads.with(
            "/rate",
            "20",
            "/groups/0/order",
            "{'share': 1, 'keys': 1, 'zipf': 0}",
            "/pass",
            """
            [{'metric': 'wait_ms', 'p': 0, 'max': 1, 'window_s': [0, 4]},
             {'metric': 'wait_ms', 'p': 100, 'max': 1, 'window_s': [4, 10]}]
            """);
    Waits waits =
        (send, _) -> {
          int start = headStartMillis + (send.number() == 0 ? 0 : 695 + 5 * send.number());
          return Math.max(5, start - (int) (1_000 * send.atSeconds()));
        };
    return history(workload, 0, waits).conditions().stream().map(Verdict.Measured::value).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 11_000})
  void aKeyedJobCountsWhereItsKeyCameFreeOrElseAtTheEnd(int headStartMillis) {
    List<Double> waits = waitsInLine(headStartMillis);
    assertThat(waits.get(0)).as("the head alone").isCloseTo(headStartMillis, withinPercentage(10));
    assertThat(waits.get(1)).as("the second job").isCloseTo(700, withinPercentage(1));
  }

  @Test
  void whatNeverHappenedIsInfinitelyLate() {
    assertThat(
            values(
                "[{'metric': 'wait_ms', 'p': 100, 'max': 9}]",
                (send, _) -> send.number() == 9 ? -1 : 5))
        .containsExactly(Double.POSITIVE_INFINITY);
  }

  @Test
  void backlogDownstreamUseAndMemoryFollowFromTheWaits() {
    String conditions =
        """
        [{'metric': 'backlog', 'max': 1, 'window_s': [0, 2]},
         {'metric': 'downstream_use', 'downstream': 'db', 'min': 1, 'window_s': [0, 6]},
         {'metric': 'memory_per_job', 'max': 1, 'window_s': [0, 4]}]
        """;
    List<Double> values = values(conditions, (_, _) -> 3_000);
    assertThat(values.get(0)).isCloseTo(2_000, withinPercentage(6));
    assertThat(values.get(1)).isCloseTo(0.25, withinPercentage(6));
    assertThat(values.get(2)).isCloseTo(32, withinPercentage(6));
  }

  @Test
  void aLaggingGeneratorVoidsTheRun() {
    assertThat(history(Workloads.with(), 5, (_, _) -> 9).passed()).isTrue();
    Verdict lagging = history(Workloads.with(), 6, (_, _) -> 9);
    assertThat(lagging.isVoid()).isTrue();
    assertThat(lagging.passed()).isFalse();
  }

  @Test
  void aLostJobFailsTheRunEvenIfTheGeneratorLagged() {
    Verdict verdict = history(Workloads.with(), 6, (send, _) -> send.number() == 9 ? -1 : 9);
    assertThat(verdict.tally().count(Kind.LOST)).isOne();
    assertThat(verdict.isVoid()).isFalse();
    assertThat(verdict.passed()).isFalse();
  }

  @Test
  void aFailedRunWithNoTimeLeftChecksAFairSampleAndCountsTheRest() {
    Workload workload = Workloads.with("/rate", "5000");
    Verdict verdict =
        history(workload, 0, NO_USAGE, nothingLeft(false), (send, _) -> send.number() % 2 - 1);
    Tally tally = verdict.tally();
    assertThat(tally.count(Kind.LOST)).isBetween(5_000L, 10_000L);
    assertThat(tally.count(Kind.LOST) + tally.count(Kind.UNCHECKED))
        .isEqualTo((verdict.sends() + 1) / 2);
    assertThat(tally.count(Kind.SAVED)).isEqualTo(verdict.sends());
    assertThat(verdict.rules().get(1).problems()).anyMatch(text -> text.startsWith("unchecked"));
  }

  @Test
  void everySendOfALargeRunIsJudgedOnce() {
    Workload workload =
        Workloads.with(
            "/rate", "30000", "/groups/0/repeat", "{'share': 1, 'copies': 4, 'after_ms': 1}");
    Verdict verdict =
        history(workload, 0, (send, _) -> send.number() == send.original() ? 200 : -1);
    assertThat(verdict.sends()).isGreaterThan(1 << 20);
    assertThat(verdict.rulesHeld()).isTrue();
    assertThat(verdict.tally().count(Kind.COMPLETED) + verdict.tally().count(Kind.DUPLICATES))
        .isEqualTo(verdict.sends());
  }

  @Test
  void eachPhaseShowsItsDiskAndNamesASaturatedGenerator() {
    Workload workload = Workloads.with("/downstreams/db", "[[0, 2000], [3, 200], [4, 2000]]");
    IntFunction<Machine> machine =
        part ->
            new Machine(
                IntStream.range(0, 10)
                    .mapToObj(s ->
                        new Machine.Second(
                            s,
                            s + 1,
                            0.5,
                            0.01 * part,
                            s == 3 && part == 2 ? 0.95 : 0.2,
                            0,
                            s * 1_000L,
                            0L))
                    .toList(),
                IntStream.range(0, 500).mapToObj(i -> i / 50 == 3 ? 40_000 : 1_000).toList());
    Usage usage = NO_USAGE.on(List.of(machine.apply(1), machine.apply(2)));
    Verdict verdict = history(workload, 0, usage, NOTHING_LEFT, (_, _) -> 5);
    assertThat(verdict.phases()).extracting(Phase::fromSeconds).containsExactly(0, 1, 3, 4, 6, 8);
    assertThat(verdict.phases())
        .extracting(Phase::syncP99Millis)
        .containsExactly(1.0, 1.0, 40.0, 1.0, 1.0, 1.0);
    assertThat(verdict.phases().get(1).writtenBytesPerSecond()).isEqualTo(1_500);
    assertThat(verdict.phases().get(1).stolenShare()).isEqualTo(0.02);
    StringWriter text = new StringWriter();
    TextReport.print(verdict, new PrintWriter(text));
    assertThat(text.toString()).contains("A generator was the limit at 3-4 s, at first in part 2");
    assertThat(verdict.passed()).isTrue();
  }

  @Test
  void aSteppedClockIsReportedAndExcusesNoEarlyStart() {
    List<Usage.Sample> samples =
        Stream.of(0, 100, -20, 0)
            .map(step -> new Usage.Sample(1, step, 0, 0, null, null, null))
            .toList();
    Workload delayed = Workloads.with("/groups/0/delay", "{'share': 0.1, 'for_s': 1}");
    StringWriter text = new StringWriter();
    TextReport.print(history(delayed, 6, samples, (_, _) -> 9), new PrintWriter(text));
    assertThat(text.toString())
        .contains("BROKEN No job or retry starts early")
        .contains("FAILED at scale 1. This machine's clock was stepped forward by 100 ms");
  }

  @Test
  void aCopySentAfterConfirmedCompletionMustBeANewJob() {
    Workload workload =
        Workloads.with("/groups/0/repeat", "{'share': 0.1, 'copies': 1, 'after_ms': 100}");
    Tally swallowed =
        history(workload, 0, (send, _) -> send.number() == send.original() ? 5 : -1).tally();
    assertThat(swallowed.count(Kind.LOST)).isCloseTo(990, withinPercentage(10));
    assertThat(history(workload, 0, (_, _) -> 5).rulesHeld()).isTrue();
    assertThat(
            history(workload, 0, (send, _) -> send.number() == send.original() ? 200 : -1)
                .rulesHeld())
        .isTrue();
  }
}
