package io.tidewater.bench.report;

import io.tidewater.bench.check.Phase;
import io.tidewater.bench.check.Tally.Kind;
import io.tidewater.bench.check.Verdict;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;

/** The verdict, for a terminal. */
public final class TextReport {
  private TextReport() {}

  public static void print(Verdict verdict, PrintWriter out) {
    printFigures(verdict, out);
    printRules(verdict, out);
    for (Verdict.Measured measured : verdict.conditions()) {
      out.printf(
          "  %-6s %s: %s%s%n",
          measured.ok() ? "ok" : "MISSED",
          measured.condition().describe(),
          Figures.number(measured.value()),
          measured.note().isEmpty() ? "" : " (" + measured.note() + ")");
    }
    printPhases(verdict, out);
    out.printf("%n%s%n%s%n", summaryOf(verdict), Totals.outcomeOf(verdict));
  }

  private static void printPhases(Verdict verdict, PrintWriter out) {
    String row = "%9s%8s%7s%7s%6s%6s%7s%5s%7s%7s%8s%n";
    out.printf(
        "%n%17s%7s%7s%12s%12s%22s%n",
        "enqueue", "server", "sync", "device MB/s", "CPU %", "generator");
    out.printf(
        row, "seconds", "p99 ms", "us/job", "p99 ms", "write", "read", "stolen", "busy", "us/job",
        "lag ms", "thread%");
    for (Phase phase : verdict.phases()) {
      out.printf(
          row,
          spanOf(phase),
          tenths(phase.enqueueP99Millis()),
          whole(phase.serverMicrosPerSend()),
          tenths(phase.syncP99Millis()),
          whole(phase.writtenBytesPerSecond() / 1e6),
          whole(phase.readBytesPerSecond() / 1e6),
          tenths(100 * phase.stolenShare()),
          whole(100 * phase.busyShare()),
          whole(phase.generatorMicrosPerSend()),
          tenths(phase.lagP99Millis()),
          whole(100 * phase.busiestThreadShare()));
    }
    List<Phase> limited = verdict.phases().stream().filter(Phase::generatorIsLimit).toList();
    if (!limited.isEmpty()) {
      out.printf(
          "A generator was the limit at %s s%s. Give the generators more processes or cores.%n",
          limited.stream().map(TextReport::spanOf).collect(Collectors.joining(", ")),
          verdict.usage().machines().size() > 1
              ? ", at first in part " + limited.getFirst().busiestPart()
              : "");
    }
  }

  private static String spanOf(Phase phase) {
    return phase.fromSeconds() + "-" + phase.toSeconds();
  }

  private static String tenths(double value) {
    return Figures.number(Math.rint(value * 10) / 10);
  }

  private static String whole(double value) {
    return Figures.number(Math.rint(value));
  }

  /** One line for whoever compares many runs. */
  private static String summaryOf(Verdict verdict) {
    return "Seed %d: %,d saved, %,d lost, %s us a job. Conditions, with ! for a miss: %s"
        .formatted(
            verdict.workload().seed(),
            verdict.tally().count(Kind.SAVED),
            verdict.tally().count(Kind.LOST),
            Figures.number(Totals.of(verdict).cpuMicrosPerJob()),
            verdict.conditions().stream()
                .map(one -> Figures.number(one.value()) + (one.ok() ? "" : "!"))
                .collect(Collectors.joining(" ")));
  }

  public static void printFigures(Verdict verdict, PrintWriter out) {
    out.println();
    Totals.of(verdict).forPeople(verdict).forEach((k, v) -> out.printf("  %-24s%s%n", k, v));
  }

  public static void printRules(Verdict verdict, PrintWriter out) {
    out.println();
    for (Verdict.Rule rule : verdict.rules()) {
      out.printf("  %-6s %s%n", rule.ok() ? "ok" : "BROKEN", rule.text());
      rule.problems().forEach(problem -> out.printf("           %s%n", problem));
    }
  }
}
