package io.tidewater.commands;

import io.tidewater.chaos.fault.Cluster;
import io.tidewater.chaos.fault.KillsAndSplits;
import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.chaos.load.Workflows;
import io.tidewater.cli.Main;
import io.tidewater.cli.UserError;
import io.tidewater.protocol.batch.Awaits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "workflows",
    sortOptions = false,
    header =
        "Run an export, a tree of batches and chains, while workers and nodes are killed and shards split.",
    description = "Exits 0 only if every final job and follow-up came exactly as promised.")
final class WorkflowsCommand implements Callable<Integer> {
  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "Of the export (default: ${DEFAULT-VALUE}).")
  int parts = 100_000;

  @Option(
      names = "--chains",
      paramLabel = "N",
      description = "Of three steps each (default: ${DEFAULT-VALUE}).")
  int chains = 10_000;

  @Option(
      names = "--patience",
      paramLabel = "DURATION",
      description =
          "The faults end after so long, and all must be over after as long again (default: 5m).")
  Duration patience = Duration.ofMinutes(5);

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "The nodes take free ports from this one up (default: random, below 16000).")
  int port = ThreadLocalRandom.current().nextInt(10_000, 16_000);

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A place for the logs and data (default: a temporary one).")
  @Nullable Path directory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (parts < 1 || parts > Awaits.PARTS_MAX || chains < 0) {
      throw new UserError(
          "--parts must be from 1 to " + Awaits.PARTS_MAX + ", and --chains at least 0");
    }
    Path place =
        directory == null
            ? Files.createTempDirectory("tidewater-workflows")
            : Files.createTempDirectory(Files.createDirectories(directory), "run");
    System.err.println("the logs go to " + place);
    Path historyFile = place.resolve("history.jsonl");
    List<String> breaches;
    Cluster cluster;
    try (Recorder history = new Recorder(historyFile)) {
      cluster = new Cluster(place.toAbsolutePath(), port, history);
      try (cluster) {
        cluster.found(Main.program(), 3);
        breaches = play(cluster);
      }
    }
    // A node that has ended by itself is recorded there.
    Recorder.read(List.of(historyFile)).stream()
        .filter(Event.Breach.class::isInstance)
        .forEach(breach -> breaches.add(breach.toString()));
    breaches.stream().limit(20).forEach(System.out::println);
    System.out.println(breaches.isEmpty() ? "PASSED" : "FAILED");
    if (breaches.isEmpty()) {
      cluster.discardData();
    }
    return breaches.isEmpty() ? 0 : 1;
  }

  private List<String> play(Cluster cluster) throws IOException, InterruptedException {
    try (Workflows load = new Workflows(cluster.addresses(), parts, chains)) {
      int shardsBefore = load.shards();
      long end = System.nanoTime() + patience.toNanos();
      load.start();
      int kills =
          KillsAndSplits.run(
              cluster,
              () -> load.isOver() || System.nanoTime() > end,
              fault ->
                  System.err.println(fault + "; " + load.shards() + " shards, " + load.summary()));
      List<String> breaches = new ArrayList<>(load.judge(patience));
      System.out.printf(
          "%s, %d nodes killed, %d shards split off%n",
          load.summary(), kills, load.shards() - shardsBefore);
      return breaches;
    }
  }
}
