package io.tidewater.bench.run;

import io.tidewater.bench.check.Machine;
import io.tidewater.bench.check.Usage;
import io.tidewater.bench.check.Usage.Retained;
import io.tidewater.bench.check.Usage.Sample;
import io.tidewater.bench.load.RunClock;
import io.tidewater.bench.workload.Condition.Metric;
import io.tidewater.bench.workload.Workload;
import io.tidewater.protocol.NodeStats;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples the servers during a run, and notes every bound that they pass. */
final class Watcher {
  private final Inspector inspector;
  private final ServerMeter meter;
  private final RunClock clock;
  private final List<Sample> samples = new CopyOnWriteArrayList<>();
  private final List<Retained> retained = new CopyOnWriteArrayList<>();
  private final Map<String, String> breaches = new ConcurrentHashMap<>();
  private final List<NodeStats> atStart;
  private final int copies;
  private final @Nullable Long cpuMicrosAtStart;
  private final @Nullable Long writtenBytesAtStart;
  private final List<Thread> threads = new ArrayList<>();

  Watcher(
      Inspector inspector, ServerMeter meter, RunClock clock, List<NodeStats> atStart, int copies) {
    this.inspector = inspector;
    this.meter = meter;
    this.clock = clock;
    this.atStart = atStart;
    this.copies = copies;
    cpuMicrosAtStart = meter.cpuMicros();
    writtenBytesAtStart = meter.writtenBytes();
  }

  void start(Workload workload) {
    double[] moments =
        workload.conditions().stream()
            .filter(condition -> condition.metric() == Metric.MEMORY_PER_JOB)
            .flatMap(condition -> Stream.of(condition.fromSeconds(), condition.toSeconds()))
            .mapToDouble(Double::doubleValue)
            .distinct()
            .sorted()
            .toArray();
    threads.add(Thread.ofPlatform().daemon().start(this::sampleEachSecond));
    threads.add(Thread.ofPlatform().daemon().start(() -> readRetained(moments)));
  }

  private void sampleEachSecond() {
    try {
      while (true) {
        sample();
        clock.sleepUntil(Math.floor(clock.seconds()) + 1);
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private void readRetained(double[] moments) {
    for (double seconds : moments) {
      try {
        clock.sleepUntil(seconds);
      } catch (InterruptedException _) {
        // The run ended with nothing left, so memory is now what it would have been then.
      }
      Long bytes = meter.retainedBytes();
      if (bytes != null) {
        retained.add(new Retained(seconds, bytes));
      }
    }
  }

  private void sample() throws InterruptedException {
    double seconds = Math.max(0, clock.seconds());
    Long cpuMicros = since(cpuMicrosAtStart, meter.cpuMicros());
    Long writtenBytes = since(writtenBytesAtStart, meter.writtenBytes());
    List<NodeStats> nodes = inspector.nodes();
    for (NodeStats node : nodes) {
      check(
          "node " + node.id() + "'s dispatch memory",
          node.dispatchBytes(),
          node.dispatchLimitBytes());
      check("node " + node.id() + "'s disk", node.diskBytes(), node.diskQuotaBytes());
    }
    long onDisk = meter.directoryBytes();
    check("the data directories", onDisk, sum(atStart, NodeStats::diskQuotaBytes));
    samples.add(
        new Sample(
            seconds,
            clock.stepMillis(),
            sum(nodes, NodeStats::dispatchBytes),
            Math.max(onDisk, sum(nodes, NodeStats::diskBytes)),
            meter.rssBytes(),
            cpuMicros,
            writtenBytes));
  }

  private void check(String what, long bytes, long boundBytes) {
    if (bytes > boundBytes) {
      breaches.putIfAbsent(
          what,
          "%s held %,d bytes at %.0f s, over the bound of %,d"
              .formatted(what, bytes, clock.seconds(), boundBytes));
    }
  }

  private static @Nullable Long since(@Nullable Long start, @Nullable Long now) {
    return start == null || now == null ? null : (Long) (now - start);
  }

  private static long sum(List<NodeStats> nodes, ToLongFunction<NodeStats> figure) {
    return nodes.stream().mapToLong(figure).sum();
  }

  long dispatchBytes() {
    return samples.isEmpty() ? 0 : samples.getLast().dispatchBytes();
  }

  Usage stop(Machine machine) throws InterruptedException {
    for (Thread thread : threads) {
      do {
        thread.interrupt();
      } while (!thread.join(Duration.ofMillis(100)));
    }
    sample();
    return new Usage(
        List.copyOf(samples),
        List.copyOf(retained),
        List.copyOf(new TreeMap<>(breaches).values()),
        atStart.size(),
        copies,
        sum(atStart, NodeStats::dispatchLimitBytes),
        sum(atStart, NodeStats::diskQuotaBytes),
        List.of(machine));
  }
}
