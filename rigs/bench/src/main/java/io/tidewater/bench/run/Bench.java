package io.tidewater.bench.run;

import io.tidewater.bench.check.Ledger;
import io.tidewater.bench.check.Usage;
import io.tidewater.bench.check.Verdict;
import io.tidewater.bench.load.Progress;
import io.tidewater.bench.load.RunClock;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.report.Commentary;
import io.tidewater.bench.workload.Workload;
import io.tidewater.protocol.NodeStats;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs a workload, or this machine's part of one, and judges the records. */
public final class Bench implements AutoCloseable {
  private static final long LEAD_MILLIS = 300;

  /**
   * How to run.
   *
   * @param processes generator processes on this machine; 0 for as many as the workload needs
   * @param startMillis the moment that all machines start at; 0 for as soon as possible
   */
  public record Settings(
      int machine, int machines, int processes, long startMillis, List<String> generatorFlags) {
    public static final Settings ONE_MACHINE = new Settings(0, 1, 0, 0, List.of());
  }

  /** Something done beside the run, such as a kill. It returns a remark on what it did. */
  public record Interlude(double atSeconds, Function<Inspector, String> action) {}

  private final Trial trial;
  private final Workload workload;
  private final Endpoint endpoint;
  private final PrintWriter out;
  private final Inspector inspector;
  private final Generators generators;

  public Bench(Trial trial, Endpoint endpoint, PrintWriter out) {
    this.trial = trial;
    this.endpoint = endpoint;
    this.out = out;
    workload = trial.workload();
    inspector = new Inspector(endpoint, trial.queue());
    generators = new Generators(workload);
  }

  /** {@code scratch} is an empty directory, which the caller removes. */
  public Recording run(
      Settings settings, ServerMeter meter, List<Interlude> interludes, Path scratch)
      throws IOException, InterruptedException {
    inspector.configure(workload);
    List<NodeStats> nodes = inspector.nodesAtRest();
    int copies = inspector.copies();
    long connections = Generators.connectionsFor(workload, nodes.size() / endpoint.clusters());
    int processes =
        settings.processes() > 0
            ? settings.processes()
            : Generators.processesFor(workload, settings.machines(), connections);
    out.printf(
        "Warming up, then connecting %,d producers and %,d workers%s%n",
        workload.producers(),
        workload.pools().stream().mapToInt(Workload.Pool::workers).sum(),
        processes > 1 ? " from " + processes + " processes" : "");
    out.flush();
    generators.launch(trial, endpoint, settings, processes, connections, scratch);
    long soonest = System.currentTimeMillis() + LEAD_MILLIS;
    if (settings.startMillis() != 0 && settings.startMillis() < soonest) {
      throw new IOException(
          "the clients were ready %,d ms too late for --start-at"
              .formatted(soonest - settings.startMillis()));
    }
    long startMillis = Math.max(soonest, settings.startMillis());
    RunClock clock = new RunClock(startMillis);
    generators.start(startMillis);
    clock.sleepUntil(0);
    Watcher watcher = new Watcher(inspector, meter, clock, nodes, copies);
    if (settings.machine() == 0) {
      watcher.start(workload);
    }
    MachineMeter machine =
        new MachineMeter(clock, generators.handles(), meter.seesServers() ? scratch : null);
    machine.start();
    Commentary commentary = new Commentary(workload, out);
    List<Thread> beside = interludes.stream().map(one -> play(one, clock, commentary)).toList();
    follow(clock, watcher, commentary, settings.machines() == 1);
    beside.forEach(Thread::interrupt);
    Usage usage = watcher.stop(machine.stop());
    return new Recording(
        new Recording.Header(trial, startMillis, settings.machine(), settings.machines(), usage),
        generators.stop());
  }

  private Thread play(Interlude interlude, RunClock clock, Commentary commentary) {
    return Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            clock.sleepUntil(interlude.atSeconds());
            commentary.remark(interlude.action().apply(inspector));
          } catch (InterruptedException _) {
            // The run ended first.
          }
        });
  }

  /** Returns at the deadline, or once twice in a row nothing is left that could finish by then. */
  private void follow(RunClock clock, Watcher watcher, Commentary commentary, boolean seesAll)
      throws IOException, InterruptedException {
    long finishedBefore = -1;
    CompletableFuture<Boolean> drained = CompletableFuture.completedFuture(false);
    while (clock.seconds() < workload.deadlineSeconds()) {
      clock.sleepUntil(Math.min(workload.deadlineSeconds(), Math.floor(clock.seconds()) + 1));
      Progress progress = generators.progress();
      commentary.second(clock.seconds(), progress, watcher.dispatchBytes());
      if (clock.seconds() >= workload.durationSeconds()) {
        boolean quiet = progress.open() == 0 && progress.finished() == finishedBefore;
        // Another machine may still be sending, which only time and the queue can show.
        boolean sure = seesAll || clock.seconds() >= workload.durationSeconds() + 3;
        if (quiet && sure && drained.getNow(false)) {
          return;
        }
        if (drained.isDone()) {
          drained =
              progress.open() == 0
                  ? inspector.isDrained()
                  : CompletableFuture.completedFuture(false);
        }
      }
      finishedBefore = progress.finished();
    }
  }

  /** Asks the cluster for what is left, so it must still be running. */
  public Verdict judge(Recording recording, double skewMillis) {
    return judge(recording, skewMillis, ChronoUnit.FOREVER.getDuration());
  }

  /** Likewise, but a run that has failed gets only so long to look up its unfinished jobs. */
  public Verdict judge(Recording recording, double skewMillis, Duration lookUpTime) {
    out.printf("%nChecking off %,d sends%n", recording.records().sends.rows());
    out.flush();
    Payloads payloads = trial.payloads(workload);
    Ledger ledger = new Ledger(workload, recording.records());
    return Verdict.of(
        ledger,
        payloads,
        inspector.leftovers(
            ledger, payloads, workload.resultBytes(), recording.header().startMillis(), lookUpTime),
        recording.header().usage(),
        skewMillis);
  }

  /** Removes what the run left in a cluster that lives on. */
  public void tidy() {
    inspector.removeQueue();
  }

  @Override
  public void close() {
    generators.close();
    inspector.close();
  }
}
