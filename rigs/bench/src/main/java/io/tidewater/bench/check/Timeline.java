package io.tidewater.bench.check;

import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.workload.Workload;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * A run over time, for plots. Point i covers {@code stepSeconds} from i times that. A latency is
 * NaN where there was no job and infinite where too many never happened.
 */
public record Timeline(
    int stepSeconds,
    double[] offeredPerSecond,
    double[] finishedPerSecond,
    Map<String, double[]> backlogByGroup,
    Map<String, double[]> enqueueMillis,
    Map<String, double[]> waitP99MillisByGroup) {
  private static final int POINTS_MAX = 400;

  static Timeline of(Ledger ledger, Metrics metrics, double endSeconds) {
    int step = (int) Math.max(1, Math.ceil(endSeconds / POINTS_MAX));
    int points = (int) Math.max(1, Math.ceil(endSeconds / step));
    int stepTicks = step * Ticks.PER_SECOND;
    List<Workload.Group> groups = ledger.workload.groups();
    double[] offered = new double[points];
    double[] finished = new double[points];
    Histogram[] enqueues = histograms(points);
    List<Histogram[]> waits = groups.stream().map(_ -> histograms(points)).toList();
    for (int send = 0; send < ledger.sends; send++) {
      int planned = ledger.plannedAt[send] / stepTicks;
      if (planned < points) {
        offered[planned] += 1.0 / step;
        enqueues[planned].recordValue(Math.max(0, ledger.enqueueTicks(send)));
      }
      if (ledger.finishedAt[send] / stepTicks < points) {
        finished[Math.max(0, ledger.finishedAt[send] / stepTicks)] += 1.0 / step;
      }
      if (ledger.jobs[send] && ledger.dueAt[send] / stepTicks < points) {
        waits.get(ledger.group(send))[ledger.dueAt[send] / stepTicks].recordValue(
            ledger.waitTicks(send));
      }
    }
    Map<String, double[]> enqueue = new LinkedHashMap<>();
    enqueue.put("p50", millis(enqueues, 50));
    enqueue.put("p99", millis(enqueues, 99));
    enqueue.put("worst", millis(enqueues, 100));
    Map<String, double[]> backlogs = new LinkedHashMap<>();
    Map<String, double[]> wait = new LinkedHashMap<>();
    for (int group = 0; group < groups.size(); group++) {
      BitSet one = new BitSet();
      one.set(group);
      long[] backlog = metrics.backlog(one);
      backlogs.put(
          groups.get(group).name(),
          IntStream.range(0, points)
              .mapToDouble(i -> backlog[Math.min(i * step, backlog.length - 1)])
              .toArray());
      wait.put(groups.get(group).name(), millis(waits.get(group), 99));
    }
    return new Timeline(step, offered, finished, backlogs, enqueue, wait);
  }

  private static Histogram[] histograms(int count) {
    return Stream.generate(() -> new Histogram(2)).limit(count).toArray(Histogram[]::new);
  }

  private static double[] millis(Histogram[] histograms, double percentile) {
    return Stream.of(histograms)
        .mapToDouble(h -> h.getTotalCount() == 0 ? Double.NaN : h.getValueAtPercentile(percentile))
        .map(ticks -> ticks >= Ticks.NEVER ? Double.POSITIVE_INFINITY : ticks / Ticks.PER_MILLI)
        .toArray();
  }
}
