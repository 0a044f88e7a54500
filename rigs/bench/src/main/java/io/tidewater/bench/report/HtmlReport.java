package io.tidewater.bench.report;

import io.tidewater.bench.check.Timeline;
import io.tidewater.bench.check.Usage.Sample;
import io.tidewater.bench.check.Verdict;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The verdict and plots of the run, as one page that needs no other file and runs no script. */
public final class HtmlReport {
  private HtmlReport() {}

  public static String of(String name, Verdict verdict) throws IOException {
    StringBuilder figures = new StringBuilder();
    Totals.of(verdict)
        .forPeople(verdict)
        .forEach((label, value) ->
            figures.append("<div><dt>%s</dt><dd>%s</dd></div>".formatted(label, value)));
    StringBuilder checks = new StringBuilder();
    for (Verdict.Rule rule : verdict.rules()) {
      checks.append(row(rule.ok(), rule.text(), String.join("; ", rule.problems()), ""));
    }
    for (Verdict.Measured one : verdict.conditions()) {
      checks.append(
          row(one.ok(), one.condition().describe(), one.note(), Figures.number(one.value())));
    }
    try (InputStream css =
        Objects.requireNonNull(HtmlReport.class.getResourceAsStream("report.css"))) {
      return """
      <!doctype html>
      <html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
      <title>%1$s: Tidewater benchmark</title><style>%2$s</style>
      <h1>%1$s: <span class="%3$s">%4$s</span></h1>
      <p>%5$s<br>%6$s nodes, seed %7$s.</p>
      <dl>%8$s</dl>
      <h2>Over time</h2><div class="plots">%9$s</div>
      <h2>Checks</h2><table>%10$s</table></html>
      """
          .formatted(
              escape(name),
              new String(css.readAllBytes(), StandardCharsets.UTF_8),
              verdict.passed() ? "ok" : "bad",
              escape(Totals.outcomeOf(verdict)),
              escape(verdict.workload().about()),
              verdict.usage().nodes(),
              verdict.workload().seed(),
              figures,
              plots(verdict.timeline(), verdict.usage().samples()),
              checks);
    }
  }

  private static String row(boolean ok, String text, String note, String value) {
    return "<tr><td class='%s'>%s</td><td>%s <small>%s</small></td><td>%s</td></tr>"
        .formatted(ok ? "ok" : "bad", ok ? "ok" : "missed", escape(text), escape(note), value);
  }

  private static String plots(Timeline timeline, List<Sample> samples) {
    int step = timeline.stepSeconds();
    int points = timeline.offeredPerSecond().length;
    double[] starts = IntStream.range(0, points).mapToDouble(i -> (double) i * step).toArray();
    double[] middles = Arrays.stream(starts).map(start -> start + step / 2.0).toArray();
    double[] sampled = samples.stream().mapToDouble(Sample::seconds).toArray();
    Map<String, double[]> rates = new LinkedHashMap<>();
    rates.put("offered", timeline.offeredPerSecond());
    rates.put("finished", timeline.finishedPerSecond());

    double[] cpu = series(samples, Sample::cpuMicros, 1e6);
    double[] cores = new double[cpu.length];
    Arrays.setAll(
        cores, i -> i == 0 ? Double.NaN : (cpu[i] - cpu[i - 1]) / (sampled[i] - sampled[i - 1]));
    return Stream.of(
            new Plot("Jobs a second", middles, rates, false),
            new Plot(
                "Backlog: jobs due and not finished", starts, timeline.backlogByGroup(), false),
            new Plot("Enqueue latency, ms", middles, timeline.enqueueMillis(), true),
            new Plot(
                "Wait for a worker, p99 by due time, ms",
                middles,
                timeline.waitP99MillisByGroup(),
                true),
            total("Dispatch memory, MB", sampled, series(samples, Sample::dispatchBytes, 1e6)),
            total("Resident memory, MB", sampled, series(samples, Sample::rssBytes, 1e6)),
            total("CPU, cores", sampled, cores),
            total("Disk in use, GB", sampled, series(samples, Sample::diskBytes, 1e9)))
        .filter(Plot::hasValues)
        .map(plot -> plot.toHtml((double) points * step))
        .collect(Collectors.joining());
  }

  private static Plot total(String title, double[] seconds, double[] values) {
    return new Plot(title, seconds, Map.of("all nodes", values), false);
  }

  private static double[] series(
      List<Sample> samples, Function<Sample, @Nullable Long> figure, double unit) {
    return samples.stream()
        .mapToDouble(sample -> {
          Long value = figure.apply(sample);
          return value == null ? Double.NaN : value / unit;
        })
        .toArray();
  }

  static String escape(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;")
        .replace("'", "&#39;");
  }
}
