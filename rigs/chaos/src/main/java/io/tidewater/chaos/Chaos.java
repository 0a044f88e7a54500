package io.tidewater.chaos;

import io.tidewater.chaos.check.Verdict;
import io.tidewater.chaos.fault.Cluster;
import io.tidewater.chaos.fault.FaultKind;
import io.tidewater.chaos.fault.Schedule;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Promise;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.chaos.load.Load;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** One run: the load, the faults, the drain, and then the verdict on its history. */
public record Chaos(
    Load.Settings settings,
    Duration length,
    Duration skew,
    Set<Promise> waived,
    Path directory,
    Consumer<String> progress) {
  public Path historyFile() {
    return directory.resolve("history.jsonl");
  }

  /** Starts a cluster with {@code program}, and keeps its data only if a promise is broken. */
  public Verdict withFaults(List<String> program, int nodes, int firstPort, List<FaultKind> faults)
      throws IOException, InterruptedException {
    Cluster cluster;
    try (Recorder history = new Recorder(historyFile())) {
      cluster = new Cluster(directory, firstPort, history);
      try (cluster) {
        cluster.found(program, nodes);
        try (Load load =
            new Load(
                settings, "chaos" + settings.seed(), cluster.addresses(), cluster::urls, history)) {
          load.start();
          new Schedule(cluster, load, history, settings.seed(), progress).run(faults, length);
          progress.accept("draining");
          load.drain();
        }
      }
    }
    Verdict verdict = judge();
    if (verdict.broken().isEmpty()) {
      cluster.discardData();
    }
    return verdict;
  }

  /** Loads a running cluster, on queues of its own. Any faults come from outside. */
  public Verdict against(List<String> servers, List<String> urls)
      throws IOException, InterruptedException {
    // No fault of such a run names a node, so any numbers will do.
    Map<Integer, String> numbered = new LinkedHashMap<>();
    urls.forEach(url -> numbered.put(numbered.size() + 1, url));
    try (Recorder history = new Recorder(historyFile());
        Load load = new Load(settings, "chaos" + history.now(), servers, () -> numbered, history)) {
      long start = history.now();
      load.start();
      progress.accept("sending");
      Thread.sleep(length);
      progress.accept("draining");
      load.drain();
      history.add(new Fault(Fault.UNTIMED, List.of(), start, history.now()));
    }
    return judge();
  }

  private Verdict judge() throws IOException {
    return Verdict.of(Recorder.read(List.of(historyFile())), skew, waived);
  }
}
