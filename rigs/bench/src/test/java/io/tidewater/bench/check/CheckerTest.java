package io.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.Workloads;
import io.tidewater.bench.check.FaultyQueue.Fault;
import io.tidewater.bench.check.Tally.Kind;
import io.tidewater.bench.load.Downstreams;
import io.tidewater.bench.load.Generator;
import io.tidewater.bench.load.Part;
import io.tidewater.bench.load.RunClock;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.report.HtmlReport;
import io.tidewater.bench.report.JsonReport;
import io.tidewater.bench.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The real generator and checker, against a queue that makes one mistake. */
class CheckerTest {
  private static final Workload WORKLOAD =
      Workloads.with(
          "/about", "'<script>alert(1)</script>'",
          "/duration_s", "0.15",
          "/drain_s", "600",
          "/retry_s", "[0.05, 0.05]",
          "/groups/0/poison", "0.04",
          "/groups/0/delay", "{'share': 0.1, 'for_s': 86400}",
          "/groups/0/repeat", "{'share': 0.2, 'copies': 2, 'after_ms': 1}",
          "/pass", "[{'metric': 'extra_runs', 'max': 0}]");

  private static final Workload ORDERED =
      Workloads.with(
          "/duration_s", "0.1",
          "/drain_s", "600",
          "/lease_s", "600",
          "/rate", "100",
          "/groups/0/handler_ms", "100",
          "/groups/0/order", "{'share': 1, 'keys': 1, 'zipf': 0}");

  private static Verdict runAgainst(Fault fault) throws IOException, InterruptedException {
    return runAgainst(fault, WORKLOAD);
  }

  private static Verdict runAgainst(Fault fault, Workload workload)
      throws IOException, InterruptedException {
    Payloads payloads = new Payloads(workload.seed(), 1, workload.typeCount());
    FaultyQueue queue = new FaultyQueue(workload, payloads, fault);
    Generator generator =
        new Generator(workload, 1, Part.WHOLE, queue, Downstreams.unshared(workload));
    generator.start(new RunClock(System.currentTimeMillis()));
    queue.drain();
    Usage usage = new Usage(List.of(), List.of(), List.of(), 3, 3, 0, 0, List.of());
    return Verdict.of(new Ledger(workload, generator.stop()), payloads, queue, usage, 0);
  }

  @Test
  void anHonestQueueBreaksNoRuleAndEverySendIsAccountedFor() throws Exception {
    Verdict verdict = runAgainst(Fault.NONE);
    assertThat(verdict.rules()).allMatch(Verdict.Rule::ok);
    assertThat(verdict.conditions()).allMatch(Verdict.Measured::ok);
    List<Long> ends =
        Stream.of(Kind.COMPLETED, Kind.DEAD, Kind.HELD_FOR_LATER, Kind.DUPLICATES)
            .map(verdict.tally()::count)
            .toList();
    assertThat(ends).allMatch(count -> count > 0);
    assertThat(ends.stream().mapToLong(Long::longValue).sum()).isEqualTo(verdict.sends());
  }

  @ParameterizedTest
  @CsvSource({
    "LOSES_A_JOB, LOST, 2",
    "LOSES_A_DELAYED_JOB, LOST, 2",
    "LOSES_A_DEAD_LETTER, LOST, 2",
    "NEVER_RUNS_A_JOB, OVERDUE, 2",
    "CORRUPTS_A_PAYLOAD, CORRUPTED, 2",
    "STARTS_A_JOB_EARLY, EARLY_STARTS, 3",
    "RETRIES_EARLY, EARLY_RETRIES, 3",
    "GIVES_UP_EARLY, DEAD_TOO_SOON, 4",
    "DOUBLES_A_REPEATED_ID, DOUBLED, 5",
    "REFUSES_A_JOB, REFUSED, 1"
  })
  void oneMistakeBreaksItsRuleAndNoOther(Fault fault, Kind kind, int rule) throws Exception {
    Verdict verdict = runAgainst(fault);
    assertThat(verdict.tally().count(kind)).isPositive();
    assertThat(verdict.rules())
        .filteredOn(one -> !one.ok())
        .containsExactly(verdict.rules().get(rule - 1));
    assertThat(verdict.passed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, false, false",
    "RUNS_THE_NEWEST_FIRST, true, false",
    "STARTS_A_JOB_BESIDE_ITS_SUCCESSOR, false, true"
  })
  void aKeysJobsMustRunInOrderAndOneAtATime(Fault fault, boolean outOfOrder, boolean overlapping)
      throws Exception {
    Verdict verdict = runAgainst(fault, ORDERED);
    assertThat(verdict.tally().count(Kind.OUT_OF_ORDER) > 0).isEqualTo(outOfOrder);
    assertThat(verdict.tally().count(Kind.OVERLAPPING) > 0).isEqualTo(overlapping);
    assertThat(verdict.rules().getLast().ok()).isEqualTo(fault == Fault.NONE);
  }

  @Test
  void aJobThatRunsTwiceIsAnExtraRun() throws Exception {
    Verdict verdict = runAgainst(Fault.RUNS_A_JOB_TWICE);
    assertThat(verdict.tally().count(Kind.EXTRA_RUNS)).isEqualTo(1);
    assertThat(verdict.conditions()).noneMatch(Verdict.Measured::ok);
  }

  @Test
  void anOldLeaseThatStartsDuringALaterWaitIsNoEarlyRetry() throws Exception {
    Verdict verdict = runAgainst(Fault.HAS_A_WORKER_START_AN_OLD_LEASE);
    assertThat(verdict.rules()).allMatch(Verdict.Rule::ok);
  }

  @Test
  void reportsCarryTheFixedNamesAndKeepTextAsText() throws Exception {
    Verdict verdict = runAgainst(Fault.LOSES_A_JOB);
    JsonNode report = JsonMapper.shared().readTree(JsonReport.of(verdict));
    assertThat(report.propertyNames())
        .contains(
            "passed", "void", "scale", "offered_per_s", "saved", "completed", "dead", "extra_runs")
        .contains("server_cpu_us_per_job", "disk_bytes_per_payload_byte", "server_rss_bytes");
    assertThat(report.get("lost").asInt()).isEqualTo(1);
    assertThat(report.at("/conditions/0").propertyNames())
        .containsExactly("metric", "max", "value", "ok");
    assertThat(HtmlReport.of("<b>", verdict))
        .contains("&lt;script&gt;", "<svg")
        .doesNotContain("<script", "<b>:");
  }
}
