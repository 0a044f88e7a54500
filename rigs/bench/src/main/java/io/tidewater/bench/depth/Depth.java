package io.tidewater.bench.depth;

import io.tidewater.bench.run.Endpoint;
import io.tidewater.bench.run.Inspector;
import io.tidewater.bench.run.ServerMeter;
import io.tidewater.client.Worker;
import io.tidewater.protocol.NodeStats;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Measures enqueue, repeated IDs and drain with few jobs waiting and then with many, and between
 * them the memory that a waiting job takes and the time that a restart does.
 */
public final class Depth {
  public static final int SHALLOW_JOBS = 50_000;

  /** Each figure is of a tenth of the jobs, up to so many, and follows as many to warm up. */
  private static final int SAMPLE_JOBS_MAX = 3_000_000;

  private static final int ARRIVALS_PER_TURN_MAX = 2_000;
  private static final long QUIET_CPU_MICROS = 500_000;
  private static final Duration STALL_MAX = Duration.ofSeconds(60);

  /**
   * What to run.
   *
   * @param arrivalsPerSecond how fast new jobs come while the deep backlog drains
   * @param keys the jobs take so many order keys in turn, or with 0 have none
   * @param tenants each job has one of so many, at random, or with 0 none
   * @param hold how long the deep backlog is left alone, for faults made from outside
   */
  public record Settings(
      int jobs,
      int payloadBytes,
      int types,
      int arrivalsPerSecond,
      Duration hold,
      int keys,
      int tenants) {}

  /** Something to time. */
  public interface Work {
    void run() throws IOException, InterruptedException;
  }

  private record Cost(long jobs, long nanos, long cpuMicros) {
    Cost plus(Cost other) {
      return new Cost(jobs + other.jobs, nanos + other.nanos, cpuMicros + other.cpuMicros);
    }

    long perSecond() {
      return Math.round(jobs * 1e9 / nanos);
    }
  }

  private final Settings settings;
  private final ServerMeter meter;
  private final Backlog backlog;
  private final Inspector inspector;
  private final PrintWriter out;
  private final Map<String, Cost> costs = new LinkedHashMap<>();
  private Cost drainedUnderArrivals = new Cost(0, 1, 0);
  private Cost arrivedInDrain = new Cost(0, 1, 0);
  private long peakDispatchBytes;
  private boolean withinBounds = true;

  private Depth(
      Settings settings, ServerMeter meter, Backlog backlog, Inspector inspector, PrintWriter out) {
    this.settings = settings;
    this.meter = meter;
    this.backlog = backlog;
    this.inspector = inspector;
    this.out = out;
  }

  /**
   * Returns the report. {@code restart} kills every node, and returns once all serve again. It is
   * null for a cluster that is not ours.
   */
  public static ObjectNode run(
      Settings settings,
      Endpoint endpoint,
      ServerMeter meter,
      @Nullable Work restart,
      PrintWriter out)
      throws IOException, InterruptedException {
    try (Backlog backlog =
            new Backlog(
                endpoint,
                settings.payloadBytes(),
                settings.types(),
                settings.keys(),
                settings.tenants());
        Inspector inspector = new Inspector(endpoint, Backlog.QUEUE)) {
      return new Depth(settings, meter, backlog, inspector, out).run(restart);
    }
  }

  private ObjectNode run(@Nullable Work restart) throws IOException, InterruptedException {
    int shallow = Math.min(SHALLOW_JOBS, settings.jobs() / 10);
    int sample = Math.min(SAMPLE_JOBS_MAX, settings.jobs() / 10);
    int rounds = Math.ceilDiv(sample, shallow);
    for (int round = 0; round < 2 * rounds; round++) {
      if (round == rounds) {
        costs.clear(); // The first half only warms up.
      }
      time("shallow_enqueue", shallow, () -> backlog.enqueue(shallow));
      drain("shallow_drain", 0);
    }
    backlog.enqueue(shallow);
    timeRepeats("shallow_repeat", sample, shallow);
    Long memoryBefore = settledBytes();
    int tenth = (settings.jobs() - shallow) / 10;
    int waiting = shallow + 10 * tenth;
    Long writtenAtStart = meter.writtenBytes();
    long enqueuedAtStart = backlog.enqueued();
    Long writtenAtHalf = null;
    for (int part = 1; part <= 10; part++) {
      writtenAtHalf = part == 6 ? meter.writtenBytes() : writtenAtHalf;
      Cost cost = time(part == 10 ? "deep_enqueue" : "fill", tenth, () -> backlog.enqueue(tenth));
      say("%,d waiting; filling at %,d/s".formatted(shallow + part * tenth, cost.perSecond()));
    }
    Long written = meter.writtenBytes();
    Cost settling = measure(this::awaitQuiet);
    costs.merge("fill", new Cost(0, 0, settling.cpuMicros()), Cost::plus);
    timeRepeats("deep_repeat", sample, waiting);
    Long memoryAfter = settledBytes();
    ObjectNode report = JsonMapper.shared().createObjectNode();
    report.put("jobs_waiting", waiting).put("payload_bytes", settings.payloadBytes());
    report.put("backlog_bytes", (long) waiting * settings.payloadBytes());
    List<NodeStats> nodes = inspector.nodes();
    report.put("disk_bytes", nodes.stream().mapToLong(NodeStats::diskBytes).sum());
    report.put(
        "dispatch_limit_bytes", nodes.stream().mapToLong(NodeStats::dispatchLimitBytes).sum());
    report.put(
        "written_bytes_per_payload_byte_per_replica",
        written == null || writtenAtHalf == null
            ? null
            : (Double)
                ((written - writtenAtHalf)
                    / (5.0 * tenth * settings.payloadBytes())
                    / inspector.copies()));
    report.put("settle_s", settling.nanos() / 1e9);
    report.put("server_rss_bytes", meter.rssBytes());
    report.put(
        "memory_bytes_per_job_per_replica",
        memoryBefore == null || memoryAfter == null
            ? null
            : (Double) ((memoryAfter - memoryBefore) / (10.0 * tenth) / inspector.copies()));
    if (settings.hold().isPositive()) {
      say("holding the backlog for %,d s".formatted(settings.hold().toSeconds()));
      Thread.sleep(settings.hold());
      backlog.repeat(sample, waiting);
    }
    // What a process has written is known only while it lives.
    var _ = meter.writtenBytes();
    if (restart != null) {
      say("killing and restarting every node");
      long killedAt = System.nanoTime();
      restart.run();
      backlog.repeat(100, waiting);
      report.put("restart_s", (System.nanoTime() - killedAt) / 1e9);
    }
    drain("deep_drain", settings.arrivalsPerSecond());
    Long writtenAtEnd = meter.writtenBytes();
    if (writtenAtStart != null && writtenAtEnd != null) {
      long bytes = writtenAtEnd - writtenAtStart;
      double payloadBytes =
          (double) (backlog.enqueued() - enqueuedAtStart) * settings.payloadBytes();
      report.put("written_bytes_from_fill_to_drain", bytes / payloadBytes / inspector.copies());
    }
    if (settings.arrivalsPerSecond() > 0) {
      report.put("drain_under_arrivals_per_s", drainedUnderArrivals.perSecond());
      report.put("arrivals_per_s", arrivedInDrain.perSecond());
    }
    return finish(report);
  }

  private void timeRepeats(String name, int sends, int waiting)
      throws IOException, InterruptedException {
    say("repeating IDs among %,d".formatted(waiting));
    backlog.repeat(sends, waiting);
    time(name, sends, () -> backlog.repeat(sends, waiting));
  }

  /**
   * A reading may shrink the heap, and the collector takes a moment to give back its tables for it.
   */
  private @Nullable Long settledBytes() throws InterruptedException {
    if (meter.retainedBytes() == null) {
      return null;
    }
    Thread.sleep(2_000);
    return meter.retainedBytes();
  }

  /** A fill at full speed runs ahead of spilling, which must not be charged to what follows. */
  private void awaitQuiet() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STALL_MAX.toNanos();
    long beforeMicros;
    do {
      beforeMicros = cpuMicros();
      Thread.sleep(1_000);
    } while (cpuMicros() - beforeMicros > QUIET_CPU_MICROS
        && System.nanoTime() - deadlineNanos < 0);
  }

  private void drain(String name, int arrivalsPerSecond) throws IOException, InterruptedException {
    long before = backlog.drained.get();
    List<Worker> workers = new ArrayList<>();
    Cost cost =
        measure(() -> {
          workers.addAll(backlog.startWorkers());
          awaitDrained(arrivalsPerSecond);
          workers.forEach(Worker::close);
        });
    costs.merge(
        name, new Cost(backlog.drained.get() - before, cost.nanos(), cost.cpuMicros()), Cost::plus);
  }

  /** Arrivals stop once as many jobs have run as were waiting at first. */
  private void awaitDrained(int arrivalsPerSecond) throws InterruptedException {
    int atFirst = backlog.enqueued();
    long drainedBefore = backlog.drained.get();
    long start = System.nanoTime();
    long progressAt = start;
    long seconds = 0;
    for (long drained = -1; drained < backlog.enqueued(); Thread.sleep(1)) {
      long now = System.nanoTime();
      if (backlog.drained.get() > drained) {
        drained = backlog.drained.get();
        progressAt = now;
      } else if (now - progressAt > STALL_MAX.toNanos()) {
        break;
      }
      if (drained < atFirst) {
        drainedUnderArrivals = new Cost(drained - drainedBefore, now - start, 0);
        arrivedInDrain = new Cost(backlog.enqueued() - atFirst, now - start, 0);
        long due = (long) ((now - start) / 1e9 * arrivalsPerSecond) - arrivedInDrain.jobs();
        backlog.enqueueWithoutWaiting((int) Math.min(due, ARRIVALS_PER_TURN_MAX));
      }
      if ((now - start) / 1_000_000_000 > seconds) {
        checkBounds();
        if (++seconds % 5 == 0) {
          say("%,d left to drain".formatted(backlog.enqueued() - drained));
        }
      }
    }
    backlog.awaitAnswers();
  }

  private Cost time(String name, int jobs, Work work) throws IOException, InterruptedException {
    Cost spent = measure(work);
    Cost cost = new Cost(jobs, spent.nanos(), spent.cpuMicros());
    costs.merge(name, cost, Cost::plus);
    return cost;
  }

  private Cost measure(Work work) throws IOException, InterruptedException {
    long cpuMicros = cpuMicros();
    long start = System.nanoTime();
    work.run();
    Cost cost = new Cost(0, System.nanoTime() - start, cpuMicros() - cpuMicros);
    checkBounds();
    return cost;
  }

  private long cpuMicros() {
    return Objects.requireNonNullElse(meter.cpuMicros(), 0L);
  }

  private void checkBounds() throws InterruptedException {
    List<NodeStats> nodes = inspector.nodes();
    peakDispatchBytes =
        Math.max(peakDispatchBytes, nodes.stream().mapToLong(NodeStats::dispatchBytes).sum());
    withinBounds &=
        nodes.stream()
            .allMatch(n ->
                n.dispatchBytes() <= n.dispatchLimitBytes() && n.diskBytes() <= n.diskQuotaBytes());
  }

  private ObjectNode finish(ObjectNode report) {
    costs.forEach((name, cost) ->
        report
            .putObject(name)
            .put("per_s", cost.perSecond())
            .put(
                "server_cpu_us_per_job",
                meter.seesServers()
                    ? (Double) (Math.round(10.0 * cost.cpuMicros() / cost.jobs()) / 10.0)
                    : null));
    long undelivered = backlog.enqueued() - backlog.drained.get();
    long wrong = backlog.wrongAnswers.sum();
    report.put("dispatch_bytes", peakDispatchBytes).put("within_bounds", withinBounds);
    report
        .put("enqueued", backlog.enqueued())
        .put("undelivered", undelivered)
        .put("wrong_answers", wrong);
    report.put("out_of_order", backlog.outOfOrder.sum());
    report.put("corrupted", backlog.corrupted.sum()).put("extra_runs", backlog.extraRuns.sum());
    return report.put(
        "passed",
        withinBounds
            && backlog.outOfOrder.sum() == 0
            && undelivered + wrong + backlog.corrupted.sum() + backlog.extraRuns.sum() == 0);
  }

  private void say(String line) {
    out.println(line);
    out.flush();
  }
}
