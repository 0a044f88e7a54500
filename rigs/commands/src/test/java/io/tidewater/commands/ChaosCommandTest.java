package io.tidewater.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import io.tidewater.cli.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChaosCommandTest {
  private record Run(int exitCode, String out) {}

  @TempDir Path directory;
  @TempDir Path outputs;

  private Run run(String... arguments) throws Exception {
    Path out = Files.createTempFile(outputs, "run", ".txt");
    List<String> command = new ArrayList<>(Main.program());
    // A short run gains nothing from the second compiler, which would take the nodes' cores.
    command.addAll(1, List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(out.toFile()).start();
    if (!process.waitFor(90, TimeUnit.SECONDS)) {
      process.destroyForcibly();
      throw new AssertionError("the command did not end");
    }
    return new Run(process.exitValue(), Files.readString(out));
  }

  @Test
  void promisesHoldThroughAPartitionAndTheDeathOfEveryNode() throws Exception {
    Run run =
        run(
            "chaos",
            "--seed=1",
            "--faults=isolate,kill-all",
            "--duration=1s",
            "--rate=200",
            "--hold=3s",
            // These have cases only while calm, and a busy machine never is. Any case is judged.
            "--waive=prompt,crash-isolation,no-rerun,pause-holds",
            "--port=" + LocalCluster.findFreePorts(9),
            "--dir=" + directory);
    assertThat(run.exitCode()).as(run.out()).isZero();
    assertThat(run.out())
        .containsPattern("dedup +[1-9][0-9]{2,} +0\n")
        .contains("isolate", "kill-all");

    // The same history, had a worker been given a job that nobody sent.
    Path history = directory.resolve("history.jsonl");
    Path planted =
        Files.write(
            directory.resolve("planted.jsonl"),
            List.of(
                """
                {"event": "Delivery", "delivery": -1, "job": {"id": "x", "key": "x", "send": -1, "digest": 0}, \
                "attempt": 1, "via": "HTTP", "leaseMillis": 1, "start": 0, "end": 0}\
                """));
    Run check = run("chaos", "check", history.toString(), planted.toString());
    assertThat(check.exitCode()).isOne();
    assertThat(check.out()).containsPattern("intact +[0-9]+ +1\n");
  }
}
