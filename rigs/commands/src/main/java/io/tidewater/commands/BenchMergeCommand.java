package io.tidewater.commands;

import io.tidewater.bench.run.Bench;
import io.tidewater.bench.run.Endpoint;
import io.tidewater.bench.run.Recording;
import io.tidewater.cli.ClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "merge",
    description =
        "Check a run from the records of all its parts. The cluster must still be running.")
@SuppressWarnings("NullAway.Init") // Picocli injects the spec.
final class BenchMergeCommand implements Callable<Integer> {
  @Spec private CommandLine.Model.CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "RECORDS", description = "One file from each part.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--look-up-time",
      order = 61,
      paramLabel = "DURATION",
      description =
          "List unfinished jobs for this long. If the run has failed, look up the others for as long again, and count the rest as unchecked (default: 15s).")
  private Duration lookUpTime = Duration.ofSeconds(15);

  @Mixin private ReportOptions report = new ReportOptions();
  @Mixin private ClusterOptions remote = new ClusterOptions();
  @Mixin private PoolOption pool = new PoolOption();

  @Override
  public Integer call() throws IOException {
    report.check();
    PrintWriter out = spec.commandLine().getOut();
    Recording recording = Recording.merge(files);
    Endpoint endpoint = pool.applyTo(Sandbox.endpointOf(remote));
    // The queue is left as it is, so that a second merge finds the same.
    try (Bench bench = new Bench(recording.header().trial(), endpoint, out)) {
      return report.publish(
          files.size() + " machines", bench.judge(recording, report.skewMillis(), lookUpTime), out);
    }
  }
}
