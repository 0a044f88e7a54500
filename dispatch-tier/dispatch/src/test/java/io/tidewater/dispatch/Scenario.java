package io.tidewater.dispatch;

import io.tidewater.bench.workload.Schedule;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.WorkloadParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A workload file, and the cluster that the {@link Model} runs it on.
 *
 * @param width how many dispatchers the queue has
 * @param memoryBytes of each dispatcher; 0 for a third of the file's
 */
record Scenario(
    String name,
    String file,
    double scale,
    boolean polls,
    Schedule width,
    int shards,
    Strain strain,
    long memoryBytes) {
  private static final Path WORKLOADS = Path.of(System.getProperty("workloads", "../../workloads"));

  /** How far the servers are from ideal. Each stands still about every other second. */
  record Strain(
      int pauseMillisMax, int dispatcherPauseMillisMax, long readNanosPerJob, int beatMillis) {
    static final Strain NONE = new Strain(0, 0, 10_000);
    static final Strain BEATS = new Strain(80, 20, 10_000, 8);

    Strain(int pauseMillisMax, int dispatcherPauseMillisMax, long readNanosPerJob) {
      this(pauseMillisMax, dispatcherPauseMillisMax, readNanosPerJob, 0);
    }
  }

  /** Those that take a few seconds at most, which the tests run. */
  static List<Scenario> small() {
    Stream<Scenario> plain =
        Stream.of(
                "stall creep cold-start long-healthy busy-fleet dump swelling bursty large-payloads",
                "large-payloads-tight long-jobs-small two-backlogs rare-and-long lone-backlog",
                "hung hung-tiny hung-burst hung-crowd collapse collapse-shared collapse-patient",
                "collapse-and-recover outage poisoned broken-worker stalling-worker any-fleet",
                "collapse-and-hiccup")
            .flatMap(names -> Stream.of(names.split(" ", -1)))
            .map(Scenario::isolation);
    return Stream.concat(
            plain,
            Stream.of(
                of("brownout").at(0.02),
                isolation("hot-healthy").under(Strain.BEATS),
                isolation("smoke-strict"),
                isolation("long-jobs-small").at(15).withMemory(16_000_000),
                of("shifting"),
                of("long-jobs"),
                of("mixed-sizes"),
                of("retry-storm"),
                of("burst"),
                of("delays"),
                isolation("any-fleet-few-types").at(0.002),
                isolation("any-fleet-few-types").at(0.008),
                isolation("any-fleet-few-types").at(0.03),
                isolation("any-fleet").at(0.2),
                isolation("bursty-pollers").polled(),
                isolation("pollers-1").polled(),
                isolation("pollers-10").polled(),
                isolation("cold-start").named("wide").on(12, 0, 3),
                isolation("cold-start").named("8MB").withMemory(8_000_000),
                isolation("collapse-shared").named("wide").on(12, 0, 3),
                isolation("takeover").on(12, 0, 1, 28, 2).under(new Strain(0, 0, 3_000_000)),
                isolation("takeover-paused")
                    .on(12, 0, 1, 28, 2)
                    .under(new Strain(600, 150, 3_000_000)),
                isolation("newcomer").on(3, 0, 2, 22, 3),
                isolation("newcomer-in-full-fleet").on(3, 0, 1, 13, 3),
                isolation("strained").on(3, 0, 2, 31, 3).under(new Strain(0, 0, 500_000)),
                isolation("many-types-small").on(3, 0, 1, 7, 3),
                isolation("many-types-medium").named("on-9").on(18, 0, 3, 5, 9)))
        .toList();
  }

  static List<Scenario> large() {
    var pausing = new Strain(300, 75, 100_000);
    var reading = new Strain(0, 0, 100_000);
    Scenario strained = isolation("strained").at(5);
    Scenario paused = isolation("strained-paused").at(5).under(pausing);
    return List.of(
        of("shifting").at(0.3),
        of("brownout").at(0.1),
        of("brownout"),
        of("brownout").named("wide").on(12, 0, 3),
        of("brownout").at(3),
        of("brownout-short"),
        of("brownout-short").named("wide").on(3, 0, 3),
        of("brownout-short")
            .named("widening")
            .on(3, 0, 1, 15, 2, 22, 3)
            .under(new Strain(80, 20, 100_000)),
        strained.on(3, 0, 1).under(reading),
        strained.named("on-1-2").on(3, 0, 1, 33, 2).under(reading),
        paused.on(3, 0, 1),
        paused.named("on-1-2").on(3, 0, 1, 33, 2),
        paused.named("on-1-3").on(3, 0, 1, 20, 3),
        paused.named("on-1-2-3").on(3, 0, 1, 31, 2, 34, 3),
        paused.named("on-2-3").on(3, 0, 2, 31, 3),
        paused.named("on-2").on(3, 0, 2),
        paused.named("on-3").on(3, 0, 3),
        of("hot-type"),
        of("hot-type").named("beats").on(3, 0, 3).under(Strain.BEATS),
        of("brownout-short").named("beats").on(3, 0, 3).under(Strain.BEATS),
        of("many-types"),
        of("many-types").named("on-3").on(3, 0, 1, 7, 3),
        of("many-types").named("on-30").on(30, 0, 30),
        isolation("standing").on(3, 0, 1, 15, 3).under(new Strain(500, 500, 20_000)),
        isolation("any-fleet").at(6),
        isolation("any-fleet").at(60));
  }

  Workload workload(long seed) {
    try {
      return WorkloadParser.parse(Files.readAllBytes(WORKLOADS.resolve(file)), scale, seed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Scenario of(String name) {
    return of(name, name + ".json");
  }

  static Scenario isolation(String name) {
    return of(name, "isolation/" + name + ".json");
  }

  private static Scenario of(String name, String file) {
    return new Scenario(name, file, 1, false, Schedule.of(1), 12, Strain.NONE, 0);
  }

  private Scenario named(String suffix) {
    return new Scenario(
        name + "-" + suffix, file, scale, polls, width, shards, strain, memoryBytes);
  }

  private Scenario at(double k) {
    return new Scenario(
        name + "-x" + (k < 1 ? Double.toString(k) : Long.toString(Math.round(k))),
        file,
        k,
        polls,
        width,
        shards,
        strain,
        memoryBytes);
  }

  private Scenario polled() {
    return new Scenario(name, file, scale, true, width, shards, strain, memoryBytes);
  }

  /** {@code steps} are pairs of a time and the number of dispatchers from then on. */
  private Scenario on(int shardCount, double... steps) {
    var widths =
        new Schedule(
            IntStream.range(0, steps.length / 2).mapToDouble(i -> steps[2 * i]).toArray(),
            IntStream.range(0, steps.length / 2).mapToDouble(i -> steps[2 * i + 1]).toArray());
    return new Scenario(name, file, scale, polls, widths, shardCount, strain, memoryBytes);
  }

  private Scenario under(Strain newStrain) {
    return new Scenario(name, file, scale, polls, width, shards, newStrain, memoryBytes);
  }

  private Scenario withMemory(long bytes) {
    return new Scenario(name, file, scale, polls, width, shards, strain, bytes);
  }
}
