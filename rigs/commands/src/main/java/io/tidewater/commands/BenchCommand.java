package io.tidewater.commands;

import io.tidewater.bench.check.Verdict;
import io.tidewater.bench.run.Bench;
import io.tidewater.bench.run.Endpoint;
import io.tidewater.bench.run.Recording;
import io.tidewater.bench.run.Trial;
import io.tidewater.bench.workload.WorkloadException;
import io.tidewater.bench.workload.WorkloadParser;
import io.tidewater.cli.ClusterOptions;
import io.tidewater.cli.LocalCluster;
import io.tidewater.cli.UserError;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description = {
      "Run a workload file and check every job.",
      "Starts a cluster of its own, unless --servers is given. Exits with 0 if the run passes, 1 if it fails, and 3 if it is void because the generator fell behind."
    },
    subcommands = {BenchMergeCommand.class, BenchDepthCommand.class})
@SuppressWarnings("NullAway.Init") // Picocli injects the spec.
final class BenchCommand implements Callable<Integer> {
  private static final Pattern PART = Pattern.compile("([1-9]\\d{0,3})/([1-9]\\d{0,3})");

  @Spec private CommandLine.Model.CommandSpec spec;

  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD.json",
      description = "See workloads/FORMAT.md.")
  private @Nullable Path file;

  @Option(
      names = "--scale",
      order = 1,
      paramLabel = "K",
      description = "Multiply rates, capacities and clients (default: 1).")
  private double scale = 1;

  @Option(
      names = "--seed",
      order = 2,
      paramLabel = "N",
      description = "Use this seed in place of the file's.")
  private @Nullable Long seed;

  @Option(
      names = "--kill",
      order = 30,
      paramLabel = "NODE=TIME",
      description =
          "Send SIGKILL to a node during the run, as in 2=40s. Node 0 is whichever hands out the jobs.")
  private Map<Integer, Duration> kills = new HashMap<>();

  @Option(
      names = "--restart",
      order = 31,
      paramLabel = "NODE=TIME",
      description = "Start a node again during the run, killing it first if need be, as in 2=70s.")
  private Map<Integer, Duration> restarts = new HashMap<>();

  @Option(
      names = "--pause",
      order = 32,
      paramLabel = "NODE=TIME",
      description = "Freeze a node for 5 s, as in 3=60s. To the others it seems cut off.")
  private Map<Integer, Duration> pauses = new HashMap<>();

  @Option(
      names = "--processes",
      order = 40,
      paramLabel = "N",
      description =
          "Generator processes on this machine (default: as many as the load and the limit on open files need).")
  private int processes;

  @Option(
      names = "--generator-flag",
      order = 41,
      paramLabel = "FLAG",
      description = "Pass this to each generator's JVM. May be repeated.")
  private List<String> generatorFlags = new ArrayList<>();

  @CommandLine.ArgGroup(exclusive = false, order = 50, heading = "%nOn several machines:%n")
  private @Nullable Share share;

  @Mixin private ReportOptions report = new ReportOptions();
  @Mixin private Sandbox.Options local = new Sandbox.Options();
  @Mixin private ClusterOptions remote = new ClusterOptions();
  @Mixin private DoorOptions doors = new DoorOptions();
  @Mixin private PoolOption pool = new PoolOption();

  static final class Share {
    @Option(
        names = "--part",
        required = true,
        paramLabel = "I/N",
        description = "Run this share of the clients, from 1/N to N/N.")
    String part = "";

    @Option(
        names = "--start-at",
        required = true,
        paramLabel = "SECONDS",
        description = "The same Unix time on every machine, some 30 s ahead.")
    long startSeconds;

    @Option(
        names = "--records",
        required = true,
        paramLabel = "FILE",
        description = "Where to write what this part saw, for `bench merge`.")
    Path records = Path.of("");
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file == null) {
      throw misuse("name a workload file, such as workloads/smoke.json");
    }
    boolean ownCluster = Sandbox.startsOwnCluster(spec, "--kill", "--restart", "--pause");
    Trial trial = trialOf(file);
    Bench.Settings settings = settings(ownCluster);
    PrintWriter out = spec.commandLine().getOut();
    try (Sandbox sandbox = new Sandbox(local, out)) {
      LocalCluster cluster = ownCluster ? sandbox.start(trial.workload()) : null;
      Endpoint endpoint =
          cluster == null ? pool.applyTo(Sandbox.endpointOf(remote)) : Sandbox.endpointOf(cluster);
      if (endpoint.clusters() > trial.workload().producers()) {
        throw misuse(
            "--pooled needs a producer for each of the " + endpoint.clusters() + " clusters");
      }
      List<Bench.Interlude> interludes = new ArrayList<>();
      if (cluster != null) {
        kills.forEach((node, time) -> interludes.add(kill(cluster, node, time.toMillis() / 1e3)));
        pauses.forEach((node, time) -> interludes.add(pause(cluster, node, time.toMillis() / 1e3)));
        restarts.forEach(
            (node, time) -> interludes.add(restart(cluster, node, time.toMillis() / 1e3)));
      }
      try (Bench bench = new Bench(trial, endpoint, out)) {
        Recording recording = bench.run(settings, sandbox.meter(), interludes, sandbox.scratch());
        if (share != null) {
          recording.writeTo(share.records);
          out.println(
              "Wrote " + share.records + ". Give every part's file to `tidewater bench merge`.");
          return 0;
        }
        Verdict verdict = bench.judge(recording, report.skewMillis());
        if (verdict.rulesHeld()) {
          sandbox.wentWell();
        }
        int exitCode = report.publish(file.getFileName().toString(), verdict, out);
        if (!ownCluster && verdict.rulesHeld()) {
          bench.tidy();
        }
        return exitCode;
      }
    }
  }

  private Trial trialOf(Path workloadFile) throws IOException {
    if (Files.isDirectory(workloadFile) || Files.size(workloadFile) > 16_000_000) {
      throw new UserError(workloadFile + " must be a JSON file of at most 16 MB");
    }
    byte[] json = Files.readAllBytes(workloadFile);
    try {
      long run =
          share != null ? share.startSeconds : ThreadLocalRandom.current().nextLong(1L << 48);
      return new Trial(
          json,
          scale,
          WorkloadParser.parse(json, scale, seed).seed(),
          run,
          doors.door(pool.isGiven()));
    } catch (WorkloadException e) {
      throw new UserError(workloadFile + ": " + e.getMessage());
    }
  }

  private Bench.Settings settings(boolean ownCluster) {
    report.check();
    if (processes < 0 || processes > 256) {
      throw misuse("--processes must be from 1 to 256, got " + processes);
    }
    if (kills.keySet().stream().anyMatch(node -> node < 0 || node > local.nodes)) {
      throw misuse("--kill must name a node from 1 to " + local.nodes + ", or 0");
    }
    if (restarts.keySet().stream().anyMatch(node -> node < 1 || node > local.nodes)) {
      throw misuse("--restart must name a node from 1 to " + local.nodes);
    }
    if (pauses.keySet().stream().anyMatch(node -> node < 1 || node > local.nodes)) {
      throw misuse("--pause must name a node from 1 to " + local.nodes);
    }
    if (ownCluster && pool.isGiven()) {
      throw misuse("--pooled needs --servers");
    }
    if (share == null) {
      return new Bench.Settings(0, 1, processes, 0, generatorFlags);
    }
    Matcher part = PART.matcher(share.part);
    if (!part.matches() || Integer.parseInt(part.group(1)) > Integer.parseInt(part.group(2))) {
      throw misuse("--part must be I/N with I from 1 to N, got " + share.part);
    }
    if (ownCluster) {
      throw misuse("--part needs --servers");
    }
    long ahead = share.startSeconds - Instant.now().getEpochSecond();
    if (ahead <= 0 || ahead > 3_600) {
      throw misuse(
          "--start-at must be a Unix time in seconds within the next hour, got "
              + share.startSeconds);
    }
    ReportOptions.checkWritable("--records", share.records);
    return new Bench.Settings(
        Integer.parseInt(part.group(1)) - 1,
        Integer.parseInt(part.group(2)),
        processes,
        share.startSeconds * 1_000,
        generatorFlags);
  }

  /** Node 0 stands for the queue's dispatcher, whose loss disturbs the most. */
  static Bench.Interlude kill(LocalCluster cluster, int node, double atSeconds) {
    return new Bench.Interlude(
        atSeconds,
        inspector -> {
          int victim = node == 0 ? inspector.dispatcher() : node;
          cluster.processOf(victim).destroyForcibly();
          return "kill -9 of node "
              + victim
              + (node == 0 ? ", which was handing out the jobs" : "");
        });
  }

  private static Bench.Interlude restart(LocalCluster cluster, int node, double atSeconds) {
    return new Bench.Interlude(
        atSeconds,
        _ -> {
          try {
            cluster.restart(node);
            return "restart of node " + node;
          } catch (IOException | InterruptedException e) {
            return "node " + node + " could not be restarted: " + e;
          }
        });
  }

  private static Bench.Interlude pause(LocalCluster cluster, int node, double atSeconds) {
    return new Bench.Interlude(
        atSeconds,
        _ -> {
          String pid = Long.toString(cluster.processOf(node).pid());
          try {
            new ProcessBuilder("sh", "-c", "kill -STOP $0 && sleep 5; kill -CONT $0", pid).start();
            return "pause of node " + node;
          } catch (IOException e) {
            return "node " + node + " could not be paused: " + e;
          }
        });
  }

  private CommandLine.ParameterException misuse(String message) {
    return new CommandLine.ParameterException(spec.commandLine(), message);
  }
}
