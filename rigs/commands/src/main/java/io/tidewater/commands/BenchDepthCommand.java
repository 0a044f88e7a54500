package io.tidewater.commands;

import io.tidewater.bench.depth.Depth;
import io.tidewater.bench.workload.WorkloadParser;
import io.tidewater.cli.ClusterOptions;
import io.tidewater.cli.LocalCluster;
import io.tidewater.cli.Units;
import io.tidewater.protocol.Limits;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "depth",
    description = {
      "Measure what a deep backlog costs.",
      "Fills a new cluster while no worker runs, repeats IDs, restarts every node and drains. With --servers it uses the queue `depth` of a running cluster, which must be empty, and restarts nothing. Exits with 0 if every job came out once and every repeat was a duplicate."
    })
@SuppressWarnings("NullAway.Init") // Picocli injects the spec.
final class BenchDepthCommand implements Callable<Integer> {
  @Spec private CommandLine.Model.CommandSpec spec;

  @Option(
      names = "--jobs",
      order = 1,
      paramLabel = "N",
      description = "How many will wait (default: 5000000).")
  private int jobs = 5_000_000;

  @Option(
      names = "--payload",
      order = 2,
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description = "Of each job (default: 64 bytes).")
  private long payloadBytes = WorkloadParser.PAYLOAD_BYTES_MIN;

  @Option(
      names = "--types",
      order = 3,
      paramLabel = "N",
      description = "Job types, Zipf-distributed (default: 4000).")
  private int types = 4_000;

  @Option(
      names = "--keys",
      order = 3,
      paramLabel = "N",
      description = "Order keys, which the jobs take in turn (default: none).")
  private int keys;

  @Option(
      names = "--tenants",
      order = 3,
      paramLabel = "N",
      description = "Tenants, of which each job has one at random (default: none).")
  private int tenants;

  @Option(
      names = "--arrivals",
      order = 4,
      paramLabel = "N",
      description = "New jobs a second during the drain (default: 0).")
  private int arrivalsPerSecond;

  @Option(
      names = "--dispatch-memory",
      order = 5,
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description = "Of each node (default: 64MB).")
  private long dispatchBytes = 64_000_000;

  @Option(
      names = "--disk-quota",
      order = 6,
      paramLabel = "SIZE",
      converter = Units.Bytes.class,
      description = "Of each node (default: enough for the backlog).")
  private long quotaBytes;

  @Option(
      names = "--report",
      order = 7,
      paramLabel = "FILE",
      description = "Also write the JSON report here.")
  private @Nullable Path reportFile;

  @Option(
      names = "--hold",
      order = 8,
      paramLabel = "DURATION",
      description = "Wait so long at full depth, to leave time for a fault (default: 0s).")
  private Duration hold = Duration.ZERO;

  @Mixin private Sandbox.Options local = new Sandbox.Options();
  @Mixin private ClusterOptions remote = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkRange("--jobs", jobs, 1_000, 500_000_000);
    checkRange(
        "--payload", payloadBytes, WorkloadParser.PAYLOAD_BYTES_MIN, Limits.PAYLOAD_BYTES_MAX);
    checkRange("--types", types, 1, 1_000_000);
    checkRange("--arrivals", arrivalsPerSecond, 0, 1_000_000);
    if (reportFile != null) {
      ReportOptions.checkWritable("--report", reportFile);
    }
    boolean ownCluster = Sandbox.startsOwnCluster(spec, "--dispatch-memory", "--disk-quota");
    PrintWriter out = spec.commandLine().getOut();
    try (Sandbox sandbox = new Sandbox(local, out)) {
      long enough = 1_000_000_000 + 3 * (payloadBytes + 400) * jobs;
      LocalCluster cluster =
          ownCluster ? sandbox.start(dispatchBytes, quotaBytes > 0 ? quotaBytes : enough) : null;
      Depth.Settings settings =
          new Depth.Settings(
              jobs, (int) payloadBytes, types, arrivalsPerSecond, hold, keys, tenants);
      ObjectNode report =
          Depth.run(
              settings,
              cluster == null ? Sandbox.endpointOf(remote) : Sandbox.endpointOf(cluster),
              sandbox.meter(),
              cluster == null ? null : () -> restartAll(cluster),
              out);
      out.println(report.toPrettyString());
      out.flush();
      if (reportFile != null) {
        Files.writeString(reportFile, report.toPrettyString() + "\n");
      }
      if (!report.get("passed").asBoolean()) {
        return 1;
      }
      sandbox.wentWell();
      return 0;
    }
  }

  private static void restartAll(LocalCluster cluster) throws IOException, InterruptedException {
    for (LocalCluster.Node node : cluster.nodes()) {
      cluster.kill(node.id());
    }
    for (LocalCluster.Node node : cluster.nodes()) {
      cluster.restart(node.id());
    }
    for (LocalCluster.Node node : cluster.nodes()) {
      cluster.awaitReady(node.id());
    }
  }

  private void checkRange(String option, long value, long min, long max) {
    String problem = Limits.checkRange(option, value, min, max);
    if (problem != null) {
      throw new CommandLine.ParameterException(spec.commandLine(), problem);
    }
  }
}
