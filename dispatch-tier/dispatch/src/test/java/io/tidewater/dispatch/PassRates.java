package io.tidewater.dispatch;

import io.tidewater.bench.check.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Prints how many seeds of each scenario pass, and for each condition the median value, the worst,
 * and how many seeds missed it. Its arguments are a pattern of names (or {@code small} or {@code
 * large}), the first seed, the number of seeds and the number of threads.
 */
final class PassRates {
  private record Run(
      long seed,
      double seconds,
      boolean passed,
      List<Verdict.Measured> conditions,
      List<String> problems) {}

  private PassRates() {}

  public static void main(String[] arguments) {
    List<Scenario> chosen =
        switch (arguments[0]) {
          case "small" -> Scenario.small();
          case "large" -> Scenario.large();
          default ->
              Stream.concat(Scenario.small().stream(), Scenario.large().stream())
                  .filter(scenario -> scenario.name().matches(arguments[0]))
                  .toList();
        };
    long first = Long.parseLong(arguments[1]);
    int seeds = Integer.parseInt(arguments[2]);
    try (var threads = Executors.newFixedThreadPool(Integer.parseInt(arguments[3]))) {
      List<List<CompletableFuture<Run>>> runs = new ArrayList<>();
      for (Scenario scenario : chosen) {
        runs.add(
            LongStream.range(first, first + seeds)
                .mapToObj(seed -> CompletableFuture.supplyAsync(() -> run(scenario, seed), threads))
                .toList());
      }
      for (int i = 0; i < chosen.size(); i++) {
        print(chosen.get(i), runs.get(i).stream().map(CompletableFuture::join).toList());
      }
    }
  }

  private static Run run(Scenario scenario, long seed) {
    long startedAt = System.nanoTime();
    Verdict verdict = new Model(scenario, seed).run();
    List<String> problems =
        verdict.rules().stream().flatMap(rule -> rule.problems().stream()).toList();
    return new Run(
        seed,
        (System.nanoTime() - startedAt) / 1e9,
        verdict.passed(),
        verdict.conditions(),
        problems);
  }

  private static void print(Scenario scenario, List<Run> runs) {
    long passed = runs.stream().filter(Run::passed).count();
    double seconds = runs.stream().mapToDouble(Run::seconds).average().orElseThrow();
    var line =
        new StringBuilder(
            "%-28s %3d/%d %4.1f s ".formatted(scenario.name(), passed, runs.size(), seconds));
    for (int i = 0; i < runs.getFirst().conditions().size(); i++) {
      int at = i;
      List<Verdict.Measured> all = runs.stream().map(run -> run.conditions().get(at)).toList();
      double[] values = all.stream().mapToDouble(Verdict.Measured::value).sorted().toArray();
      boolean lowIsBad = all.getFirst().condition().max() == Double.POSITIVE_INFINITY;
      long misses = all.stream().filter(measured -> !measured.ok()).count();
      if (values[values.length - 1] != 0 || misses > 0) {
        line.append(' ').append(figure(values[values.length / 2]));
        line.append('/').append(figure(values[lowIsBad ? 0 : values.length - 1]));
        line.append(misses == 0 ? "" : "(" + misses + " missed #" + (i + 1) + ")");
      }
    }
    runs.stream()
        .flatMap(run -> run.problems().stream())
        .limit(1)
        .forEach(problem -> line.append(" | ").append(problem.replaceAll(" \\(.*", "")));
    List<Long> failed = runs.stream().filter(run -> !run.passed()).map(Run::seed).limit(5).toList();
    runs.stream()
        .flatMap(run -> run.conditions().stream())
        .filter(measured -> !measured.ok() && measured.condition().eachType())
        .max(Comparator.comparingDouble(Verdict.Measured::value))
        .ifPresent(measured -> line.append(" | ").append(measured.note()));
    System.out.println(line + (failed.isEmpty() ? "" : " | seeds " + failed));
  }

  private static String figure(double value) {
    return (value < 1 ? "%.3f" : "%.0f").formatted(value);
  }
}
