package io.tidewater.bench.report;

import io.tidewater.bench.check.Tally;
import io.tidewater.bench.check.Tally.Kind;
import io.tidewater.bench.check.Usage.Sample;
import io.tidewater.bench.check.Verdict;
import io.tidewater.bench.workload.Workload;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A run's headline figures. NaN means that one could not be measured. */
record Totals(
    double offeredPerSecond,
    double peakOfferedPerSecond,
    double cpuMicrosPerJob,
    double diskBytesPerPayloadByte,
    double peakRssBytes,
    double peakDispatchBytes,
    double peakDiskBytes) {

  static Totals of(Verdict verdict) {
    Workload workload = verdict.workload();
    return new Totals(
        verdict.sends() / workload.durationSeconds(),
        Arrays.stream(workload.offered().values()).max().orElseThrow(),
        peak(verdict, Sample::cpuMicros) / verdict.tally().count(Kind.SAVED),
        peak(verdict, Sample::writtenBytes)
            / verdict.savedPayloadBytes()
            / verdict.usage().copies(),
        peak(verdict, Sample::rssBytes),
        peak(verdict, Sample::dispatchBytes),
        peak(verdict, Sample::diskBytes));
  }

  private static double peak(Verdict verdict, Function<Sample, @Nullable Long> figure) {
    return verdict.usage().samples().stream()
        .map(figure)
        .filter(Objects::nonNull)
        .mapToDouble(Long::doubleValue)
        .max()
        .orElse(Double.NaN);
  }

  static String outcomeOf(Verdict verdict) {
    long stepMillis = verdict.usage().clockStepMillis();
    return stepMillis == 0
        ? judgementOf(verdict)
        : "%s. This machine's clock was stepped %s by %s ms during the run"
            .formatted(
                judgementOf(verdict),
                stepMillis > 0 ? "forward" : "back",
                Figures.number(Math.abs((double) stepMillis)));
  }

  private static String judgementOf(Verdict verdict) {
    if (verdict.isVoid()) {
      return "VOID: the generator's p99 lag was %s ms, and may be at most %s"
          .formatted(
              Figures.number(verdict.lagP99Millis()), Figures.number(Verdict.LAG_P99_MILLIS_MAX));
    }
    double scale = verdict.workload().scale();
    return (verdict.passed() ? "PASSED" : "FAILED")
        + " at scale "
        + Figures.number(scale)
        + (scale < 1 ? " (less than the workload as written)" : "");
  }

  /** Labels and values, in the order in which they are shown. */
  Map<String, String> forPeople(Verdict verdict) {
    Map<String, String> figures = new LinkedHashMap<>();
    Tally tally = verdict.tally();
    figures.put("Peak offered", Figures.number(peakOfferedPerSecond) + " jobs/s");
    figures.put("Saved", Figures.number((double) tally.count(Kind.SAVED)));
    figures.put("Completed", Figures.number((double) tally.count(Kind.COMPLETED)));
    figures.put("Dead-lettered", Figures.number((double) tally.count(Kind.DEAD)));
    figures.put("Lost", Figures.number((double) tally.count(Kind.LOST)));
    figures.put("Extra runs", Figures.number((double) tally.count(Kind.EXTRA_RUNS)));
    figures.put(
        "Server CPU a job",
        Figures.number(cpuMicrosPerJob) + (Double.isNaN(cpuMicrosPerJob) ? "" : " us"));
    figures.put("Written a payload byte", Figures.number(diskBytesPerPayloadByte));
    figures.put("Peak server RSS", Figures.bytes(peakRssBytes));
    figures.put(
        "Peak dispatch memory",
        Figures.bytes(peakDispatchBytes)
            + " of "
            + Figures.bytes((double) verdict.usage().dispatchLimitBytes()));
    figures.put(
        "Peak disk",
        Figures.bytes(peakDiskBytes)
            + " of "
            + Figures.bytes((double) verdict.usage().diskQuotaBytes()));
    figures.put("Generator lag, p99", Figures.number(verdict.lagP99Millis()) + " ms");
    return figures;
  }
}
