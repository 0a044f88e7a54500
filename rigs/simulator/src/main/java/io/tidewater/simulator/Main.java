package io.tidewater.simulator;

import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.world.World;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a range of seeds, or replays one. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    description = "Runs a whole cluster and its faults from each seed. Exit 0 if all pass.")
public final class Main implements Callable<Integer> {
  private static final int SEEDS_SHOWN = 8;
  private static final int SEEDS_PER_REPORT = 1_000;

  @Parameters(paramLabel = "SEED", description = "The first seed.")
  private long first;

  @Option(names = "--count", description = "How many seeds to run. Default: 1.")
  private long count = 1;

  @Option(
      names = "--weather",
      description = "Pass over seeds of any other weather. One of: ${COMPLETION-CANDIDATES}.")
  private Scenario.@Nullable Weather weather;

  @Option(names = "--owing", description = "Pass over seeds in which no payload is put off.")
  private boolean owing;

  @Option(names = "--regions", description = "Run a primary and its standby, and promote that.")
  private boolean regions;

  @Option(names = "--backups", description = "Back up a cluster, and restore that in another.")
  private boolean backups;

  @Option(names = "--threads", description = "Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--failures", description = "Stop after this many failures. Default: 1000.")
  private int failuresMax = 1_000;

  @Option(names = "--minutes", description = "Start no seed after this many minutes.")
  private long minutesMax = Long.MAX_VALUE;

  @Option(names = "--trace", description = "Print each message, fault and log line of one seed.")
  private boolean trace;

  @Option(names = "--coverage", description = "Print how many seeds reached each rare path.")
  private boolean coverage;

  private final Map<String, TreeSet<Long>> failedSeeds = new TreeMap<>();
  private final Map<String, Long> seedsReaching = new TreeMap<>();
  private final Map<String, Long> timesReached = new TreeMap<>();
  private final long startNanos = System.nanoTime();
  private long ran;
  private long failed;
  private long simulatedMillis;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (count == 1 || trace) {
      replay();
    } else {
      runRange();
    }
    if (coverage) {
      seedsReaching.forEach((path, seeds) ->
          System.out.printf("%7d seeds %11d times  %s%n", seeds, timesReached.get(path), path));
    }
    failedSeeds.forEach((verdict, seeds) ->
        System.out.printf(
            "FAILED %d: %s, seeds %s%n",
            seeds.size(), verdict, seeds.stream().limit(SEEDS_SHOWN).toList()));
    System.out.println(progress());
    return failed == 0 ? 0 : 1;
  }

  private Result run(long seed, @Nullable Consumer<String> tracer) {
    if (backups) {
      return Simulation.runBackup(seed, tracer);
    }
    return regions ? Simulation.runTwoRegions(seed, tracer) : Simulation.run(seed, tracer);
  }

  private void replay() {
    Result result = run(first, trace ? System.out::println : null);
    if (!regions && !backups) {
      System.out.println(result.scenario());
    }
    if (result.failure() != null) {
      System.out.println("At " + result.simulatedMillis() + " ms:");
      result.failure().printStackTrace(System.out);
    }
    tally(result);
  }

  private void runRange() throws InterruptedException, ExecutionException {
    long[] seeds =
        LongStream.iterate(first, seed -> seed + 1)
            .filter(seed -> weather == null || Simulation.weatherOf(seed) == weather)
            .filter(
                seed -> !owing || Scenario.draw(new World(seed).random().split()).owesPayloads())
            .limit(count)
            .toArray();
    AtomicInteger next = new AtomicInteger();
    Callable<Boolean> runner =
        () -> {
          int at = next.getAndIncrement();
          while (at < seeds.length && tally(run(seeds[at], null))) {
            at = next.getAndIncrement();
          }
          return true;
        };
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(threads, runner))) {
        done.get();
      }
    }
  }

  /** Returns whether to go on. */
  private synchronized boolean tally(Result result) {
    ran++;
    simulatedMillis += result.simulatedMillis();
    result.counts().keySet().forEach(path -> seedsReaching.merge(path, 1L, Long::sum));
    result.counts().forEach((path, times) -> timesReached.merge(path, times, Long::sum));
    if (result.failure() != null) {
      failed++;
      failedSeeds.computeIfAbsent(result.verdict(), _ -> new TreeSet<>()).add(result.seed());
      System.err.printf(
          "seed %d %s at %d ms: %s%n",
          result.seed(),
          regions || backups ? "of two regions" : result.scenario().weather(),
          result.simulatedMillis(),
          result.verdict());
    }
    if (ran % SEEDS_PER_REPORT == 0 && ran < count) {
      System.err.println(progress());
    }
    return failed < failuresMax && elapsed().toMinutes() < minutesMax;
  }

  private String progress() {
    return "%d seeds, %d failed, %d simulated seconds in %d s"
        .formatted(ran, failed, simulatedMillis / 1_000, elapsed().toSeconds());
  }

  private Duration elapsed() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
