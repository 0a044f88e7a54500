package io.tidewater.gateway.metrics;

import io.tidewater.gateway.json.TypeSummary;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.TypeName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Counts for each queue that never go down. The log's own counts leave a node with a shard's
 * leadership, and Prometheus would take that fall for a restart and report a burst.
 */
final class QueueCounters {
  static final int QUEUES_MAX = 100;

  /** Stands for the queues that came after the first {@link #QUEUES_MAX}. None can be so named. */
  private static final String OTHERS = "*";

  private record Counter(
      String name, String help, ToLongFunction<LogType> count, Map<String, Long> totals) {
    Counter(String name, String help, ToLongFunction<LogType> count) {
      this(name, help, count, new HashMap<>());
    }
  }

  private final List<Counter> counters =
      List.of(
          new Counter("tidewater_jobs_enqueued", "Jobs saved", LogType::enqueued),
          new Counter("tidewater_jobs_completed", "Jobs completed", LogType::completed),
          new Counter("tidewater_attempts_failed", "Attempts that failed", LogType::failed),
          new Counter(
              "tidewater_jobs_removed", "Jobs cancelled, purged or deleted", LogType::removed),
          new Counter(
              "tidewater_jobs_aged_out",
              "Dead letters deleted under keep_dead_ms",
              LogType::agedOut));
  private final Set<String> named = new HashSet<>();
  private Map<TypeName, LogType> previous = Map.of();

  String labelOf(String queue) {
    if (named.size() < QUEUES_MAX) {
      named.add(queue);
    }
    return named.contains(queue) ? queue : OTHERS;
  }

  void addTo(Families families, List<TypeSummary> types) {
    Map<TypeName, LogType> latest = new HashMap<>();
    for (TypeSummary type : types) {
      LogType before = previous.get(type.name());
      for (Counter counter : counters) {
        long growth =
            counter.count.applyAsLong(type.log())
                - (before == null ? 0 : counter.count.applyAsLong(before));
        counter.totals.merge(labelOf(type.name().queue()), Math.max(0, growth), Long::sum);
      }
      latest.put(type.name(), type.log());
    }
    previous = latest;
    counters.forEach(
        counter -> families.counter(counter.name, counter.help, "queue", counter.totals));
  }
}
