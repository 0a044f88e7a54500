package io.tidewater.commands;

import io.tidewater.bench.check.Verdict;
import io.tidewater.bench.report.HtmlReport;
import io.tidewater.bench.report.JsonReport;
import io.tidewater.bench.report.TextReport;
import io.tidewater.cli.UserError;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a run's verdict goes. */
final class ReportOptions {
  private static final int EXIT_VOID = 3;

  @Option(
      names = "--report",
      order = 3,
      paramLabel = "FILE",
      description =
          "Write the JSON report here, and the HTML page beside it (default: temporary files).")
  private @Nullable Path file;

  @Option(
      names = "--clock-skew",
      order = 60,
      paramLabel = "DURATION",
      description =
          "How far the machines' clocks may differ, when judging what was early (default: 0).")
  private Duration skew = Duration.ZERO;

  double skewMillis() {
    return skew.toNanos() / 1e6;
  }

  void check() {
    if (file != null) {
      checkWritable("--report", file);
    }
  }

  /** Finds out before a long run, not after it. */
  static void checkWritable(String option, Path file) {
    Path parent = file.toAbsolutePath().getParent();
    if (parent == null
        || Files.isDirectory(file)
        || !Files.isDirectory(parent)
        || !Files.isWritable(Files.exists(file) ? file : parent)) {
      throw new UserError(
          option + " " + file + " must be a file in a directory that exists and is writable");
    }
  }

  /** Returns the exit code. */
  int publish(String name, Verdict verdict, PrintWriter out) throws IOException {
    Path json = file != null ? file : Files.createTempFile("tidewater-report-", ".json");
    Path page =
        json.resolveSibling(json.getFileName().toString().replaceFirst("\\.json$", "") + ".html");
    Files.writeString(json, JsonReport.of(verdict));
    Files.writeString(page, HtmlReport.of(name, verdict));
    TextReport.print(verdict, out);
    out.println("Report: " + json + ", with plots in " + page);
    out.flush();
    return verdict.passed() ? 0 : verdict.isVoid() ? EXIT_VOID : 1;
  }
}
