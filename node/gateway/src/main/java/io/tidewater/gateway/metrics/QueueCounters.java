package io.tidewater.gateway.metrics;

import io.tidewater.gateway.json.TypeSummary;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.TypeName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Counts for each queue that never go down. The log's own counts leave a node with a shard's
 * leadership, and Prometheus would take that fall for a restart and report a burst.
 */
final class QueueCounters {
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
  private Map<TypeName, LogType> previous = Map.of();

  /** The queues whose counts have grown since the last {@link #addTo}. */
  Set<String> activeAmong(List<TypeSummary> types) {
    return types.stream()
        .filter(type -> counters.stream().anyMatch(counter -> growthOf(counter, type.log()) > 0))
        .map(type -> type.name().queue())
        .collect(Collectors.toSet());
  }

  private long growthOf(Counter counter, LogType type) {
    LogType before = previous.get(type.name());
    return Math.max(
        0,
        counter.count.applyAsLong(type) - (before == null ? 0 : counter.count.applyAsLong(before)));
  }

  void addTo(Families families, List<TypeSummary> types, UnaryOperator<String> queueLabel) {
    for (Counter counter : counters) {
      counter.totals.keySet().removeIf(label -> !queueLabel.apply(label).equals(label));
    }
    Map<TypeName, LogType> latest = new HashMap<>();
    for (TypeSummary type : types) {
      String label = queueLabel.apply(type.name().queue());
      for (Counter counter : counters) {
        counter.totals.merge(label, growthOf(counter, type.log()), Long::sum);
      }
      latest.put(type.name(), type.log());
    }
    previous = latest;
    counters.forEach(
        counter -> families.counter(counter.name, counter.help, "queue", counter.totals));
  }
}
