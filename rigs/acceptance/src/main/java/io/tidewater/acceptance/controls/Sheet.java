package io.tidewater.acceptance.controls;

import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;

/** Times each step, checks its result, and prints the healthy load's latency during it. */
final class Sheet {
  private final HealthyLoad load;
  private final Pattern wanted;
  private final Histogram enqueues = new Histogram(3);
  private final Histogram waits = new Histogram(3);
  private int wrong;

  Sheet(HealthyLoad load, Pattern wanted) {
    this.load = load;
    this.wanted = wanted;
    System.out.printf(
        "%-52s %9s %9s  %s%n", "step", "ms", "result", "healthy p99 enqueue and wait, ms");
  }

  void exactly(String step, long expected, Callable<Long> action) {
    between(step, expected, expected, action);
  }

  void between(String step, long min, long max, Callable<Long> action) {
    if (!wanted.matcher(step).find()) {
      return;
    }
    load.enqueueMicros.reset();
    load.waitMicros.reset();
    long startNanos = System.nanoTime();
    long result = -1;
    try {
      result = action.call();
    } catch (Exception e) {
      System.out.println(e);
    }
    double millis = (System.nanoTime() - startNanos) / 1e6;
    Histogram enqueue = load.enqueueMicros.getIntervalHistogram();
    Histogram wait = load.waitMicros.getIntervalHistogram();
    if (!step.startsWith("nothing")) {
      enqueues.add(enqueue);
      waits.add(wait);
    }
    boolean right = result >= min && result <= max;
    wrong += right ? 0 : 1;
    System.out.printf(
        "%-52s %,9.0f %,9d  %6.1f %6.1f%s%n",
        step,
        millis,
        result,
        p99(enqueue),
        p99(wait),
        right ? "" : "  WRONG, not " + min + (max > min ? " to " + max : ""));
  }

  /** Returns whether every result was right. */
  boolean finish() {
    System.out.printf(
        "%-72s  %6.1f %6.1f%n%d wrong%n", "during all controls", p99(enqueues), p99(waits), wrong);
    return wrong == 0;
  }

  private static double p99(Histogram micros) {
    return micros.getValueAtPercentile(99) / 1e3;
  }
}
