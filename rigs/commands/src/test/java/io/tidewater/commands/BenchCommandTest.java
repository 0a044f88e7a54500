package io.tidewater.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import io.tidewater.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The whole command on real nodes. Latency and lag belong to benchmarks and are not asserted. */
class BenchCommandTest {
  private static final String WORKLOAD =
      """
      {"format": 1, "about": "test", "seed": 1, "duration_s": 5, "drain_s": 90, "producers": 2,
       "rate": 150, "lease_s": 2, "retry_s": [0.1, 0.1], "dispatch_mb": 24, "disk_gb": 1,
       "downstreams": {"db": 200},
       "groups": [{"name": "a", "types": 5, "zipf": 1, "share": 1, "compressible": 0.5,
                   "payload_bytes": {"uniform": [64, 4000]}, "handler_ms": 20, "calls": ["db"],
                   "poison": 0.01, "delay": {"share": 0.1, "for_s": 0.5},
                   "repeat": {"share": 0.2, "copies": 1, "after_ms": {"uniform": [0, 100]}}}],
       "pools": [{"name": "p", "workers": 4, "slots": 4, "groups": ["a"], "changes": [
                  {"at_s": 1, "do": "crash", "workers": 1, "back_after_s": 1},
                  {"at_s": 2, "do": "stop", "workers": 1},
                  {"at_s": 2, "do": "freeze", "workers": 1, "back_after_s": 2.5}]}],
       "pass": [{"metric": "wait_ms", "p": 50, "max": -1}]}
      """;

  private final StringWriter output = new StringWriter();

  private int bench(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    String[] all = Stream.concat(Stream.of("bench"), Stream.of(arguments)).toArray(String[]::new);
    return Main.commandLine().setOut(writer).setErr(writer).execute(all);
  }

  @Test
  void everyJobIsAccountedForThoughANodeDiesAndAMissedConditionFailsTheRun(@TempDir Path dir)
      throws IOException {
    Path workload = Files.writeString(dir.resolve("w.json"), WORKLOAD);
    Path report = dir.resolve("report.json");
    Path data = dir.resolve("data");
    int exitCode =
        bench(
            workload.toString(),
            "--processes=2",
            "--kill=0=3s",
            "--report=" + report,
            "--dir=" + data);

    assertThat(report).as(output.toString()).exists();
    JsonNode result = JsonMapper.shared().readTree(report);
    assertThat(result.get("rules"))
        .as(output.toString())
        .allMatch(rule -> rule.get("ok").asBoolean());
    assertThat(result.get("dead").asInt()).isPositive();
    assertThat(result.get("completed").asInt() + result.get("dead").asInt())
        .isEqualTo(result.get("saved").asInt())
        .isGreaterThan(600);
    assertThat(result.get("server_cpu_us_per_job").asDouble()).isPositive();
    assertThat(result.at("/conditions/0/ok").asBoolean()).isFalse();
    assertThat(exitCode).isNotZero();
    assertThat(dir.resolve("report.html")).content().contains("<svg");
    assertThat(data).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"http, kept", "sqs, resumed"})
  void aWebTiersJobsAreCheckedLikeAnyOthers(String door, String connections, @TempDir Path dir)
      throws IOException {
    Path workload = Files.writeString(dir.resolve("w.json"), WORKLOAD);
    Path report = dir.resolve("report.json");
    bench(
        workload.toString(),
        "--nodes=1",
        "--secure",
        "--door=" + door,
        "--connections=" + connections,
        "--report=" + report,
        "--dir=" + dir.resolve("data"));

    assertThat(report).as(output.toString()).exists();
    JsonNode result = JsonMapper.shared().readTree(report);
    assertThat(result.get("rules"))
        .as(output.toString())
        .allMatch(rule -> rule.get("ok").asBoolean());
    assertThat(result.get("dead").asInt()).isPositive();
    assertThat(result.get("saved").asInt()).isGreaterThan(600);
  }

  @Test
  void aDeepBacklogIsCheckedOnARunningClusterWithoutGuessingItsCosts(@TempDir Path dir)
      throws Exception {
    Path report = dir.resolve("report.json");
    try (LocalCluster cluster =
        LocalCluster.start(
            new LocalCluster.Settings(dir.resolve("cluster")).nodes(1).quotaBytes(300 << 20))) {
      String servers = "--servers=" + cluster.addresses().getFirst();
      assertThat(bench("depth", servers, "--jobs=1000", "--hold=10ms", "--report=" + report))
          .as(output.toString())
          .isZero();
      assertThat(bench("depth", servers, "--disk-quota=1GB")).isEqualTo(2);
    }
    JsonNode result = JsonMapper.shared().readTree(report);
    assertThat(result.get("jobs_waiting").asInt()).isEqualTo(1_000);
    assertThat(result.at("/deep_drain/server_cpu_us_per_job").isNull()).isTrue();
    assertThat(result.has("restart_s")).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --scale=0                  | scale must be above 0
          --report=no/such/r.json    | must be a file in a directory that exists
          --dir=target                | is not empty
          --kill=4=1s                | --kill must name a node from 1 to 3
          --servers=127.0.0.1:1 --nodes=5 | cannot go with --servers
          --connections=new          | --connections needs --door http or sqs
          --part=1/2                 | --start-at
          """)
  void aMistakeIsNamedBeforeAnythingStarts(String options, String message) {
    String[] arguments = ("../../workloads/smoke.json " + options).split(" ", -1);
    assertThat(bench(arguments)).isNotZero();
    assertThat(output.toString()).contains(message).doesNotContain("Starting");
  }
}
