package io.tidewater.bench.report;

import io.tidewater.bench.load.Progress;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.workload.Schedule;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.Workload.Change;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.UnaryOperator;

/** Live progress: a line a second, and a remark whenever the workload changes something. */
public final class Commentary {
  private static final int GROUPS_SHOWN_MAX = 6;
  private static final int LINES_A_HEADING = 40;

  private record Remark(double atSeconds, String text) {}

  private final Workload workload;
  private final PrintWriter out;
  private final PriorityQueue<Remark> remarks =
      new PriorityQueue<>(Comparator.comparingDouble(Remark::atSeconds));
  private Progress before;
  private double beforeSeconds;
  private int lines;

  public Commentary(Workload workload, PrintWriter out) {
    this.workload = workload;
    this.out = out;
    before = Progress.none(workload.groups().size());
    planSteps(workload.offered(), "producers now send %s jobs/s"::formatted);
    for (Workload.Downstream downstream : workload.downstreams()) {
      planSteps(
          downstream.capacity(), rate -> downstream.name() + " now takes " + rate + " calls/s");
    }
    for (Workload.Pool pool : workload.pools()) {
      pool.changes()
          .forEach(change -> remarks.add(new Remark(change.atSeconds(), describe(change, pool))));
    }
    remarks.add(new Remark(workload.durationSeconds(), "producers stop; the queue drains"));
  }

  private void planSteps(Schedule schedule, UnaryOperator<String> text) {
    double[] values = schedule.values();
    for (int step = 1; step < values.length; step++) {
      if (values[step] != values[step - 1]) {
        String was = " (was " + Figures.number(values[step - 1]) + ")";
        remarks.add(
            new Remark(schedule.times()[step], text.apply(Figures.number(values[step])) + was));
      }
    }
  }

  private static String describe(Change change, Workload.Pool pool) {
    return "%s: %s %,d %s"
        .formatted(
            pool.name(),
            change.action().name().toLowerCase(Locale.ROOT),
            change.workers(),
            change.workers() == 1 ? "worker" : "workers");
  }

  public void remark(String text) {
    out.println("  >> " + text);
    out.flush();
  }

  public void second(double seconds, Progress now, long dispatchBytes) {
    while (!remarks.isEmpty() && remarks.element().atSeconds() <= seconds - 1) {
      remark(remarks.remove().text());
    }
    int groups = Math.min(GROUPS_SHOWN_MAX, workload.groups().size());
    if (lines++ % LINES_A_HEADING == 0) {
      out.printf("%n%49s%9s  longest wait of%n", "dispatch", "slowest");
      out.printf(
          "%6s%10s%11s%12s%10s%9s",
          "time", "saved/s", "finished/s", "unfinished", "memory", "enqueue");
      workload.groups().stream().limit(groups).forEach(group -> out.printf("%10.9s", group.name()));
      out.println();
    }
    double elapsed = seconds - beforeSeconds;
    out.printf(
        Locale.ROOT,
        "%4.0f s%,10.0f%,11.0f%,12d%10s%9s",
        seconds,
        (now.saved() - before.saved()) / elapsed,
        (now.finished() - before.finished()) / elapsed,
        Math.max(0, now.saved() - now.finished()),
        Figures.bytes(Math.round(dispatchBytes / 1e5) * 1e5),
        span(now.slowestEnqueueTicks()));
    Arrays.stream(now.longestWaitTicks(), 0, groups)
        .forEach(wait -> out.printf("%10s", span(wait)));
    out.println();
    out.flush();
    before = now;
    beforeSeconds = seconds;
  }

  private static String span(long ticks) {
    return ticks == 0 ? "-" : Figures.millis(ticks / (double) Ticks.PER_MILLI);
  }
}
