package io.tidewater.bench.report;

import io.tidewater.bench.check.Verdict;
import java.io.PrintWriter;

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
    out.printf("%n%s%n", Totals.outcomeOf(verdict));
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
