package io.tidewater.commands;

import io.tidewater.bench.check.Verdict;
import io.tidewater.bench.report.TextReport;
import io.tidewater.bench.run.Bench;
import io.tidewater.bench.run.Trial;
import io.tidewater.bench.web.Door;
import io.tidewater.bench.workload.WorkloadParser;
import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = "Watch three nodes carry jobs through a brownout and the death of one of them.")
@SuppressWarnings("NullAway.Init") // Picocli injects the spec.
final class DemoCommand implements Callable<Integer> {
  private static final double KILL_AT_SECONDS = 11;

  @Spec private CommandLine.Model.CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    Trial trial = sizedToThisMachine();
    out.println(
        """
        A chat service sends push notifications and indexes messages for search. Its database
        is about to run at a tenth of its speed, and in the middle of that a node will be killed.
        Watch search jobs pile up on disk while push jobs pass them by. Every job is checked off.
        """);
    try (Sandbox sandbox = new Sandbox(new Sandbox.Options(), out)) {
      LocalCluster cluster = sandbox.start(trial.workload());
      try (Bench bench = new Bench(trial, Sandbox.endpointOf(cluster), out)) {
        List<Bench.Interlude> kill = List.of(BenchCommand.kill(cluster, 0, KILL_AT_SECONDS));
        Verdict verdict =
            bench.judge(
                bench.run(Bench.Settings.ONE_MACHINE, sandbox.meter(), kill, sandbox.scratch()), 0);
        TextReport.printFigures(verdict, out);
        TextReport.printRules(verdict, out);
        out.println();
        if (!verdict.rulesHeld()) {
          out.println("A promise was broken.");
          return 1;
        }
        out.println(
            "Every promise held. The dead letters are jobs that were made to fail every attempt.");
        out.println("For a cluster of your own, run: tidewater dev");
        sandbox.wentWell();
        return 0;
      }
    } finally {
      out.flush();
    }
  }

  /** The workload is written for 2 cores. */
  private static Trial sizedToThisMachine() throws IOException {
    try (InputStream file =
        Objects.requireNonNull(DemoCommand.class.getResourceAsStream("demo.json"))) {
      byte[] json = file.readAllBytes();
      double scale = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 10);
      return new Trial(json, scale, WorkloadParser.parse(json, scale, null).seed(), 1, Door.JAVA);
    }
  }
}
