package io.tidewater.gateway.metrics;

import io.tidewater.gateway.json.TypeSummary;
import io.tidewater.protocol.NodeStats.LogType;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the queues that have series of their own. One keeps them until another needs them more.
 */
final class QueueLabels {
  private static final int QUEUES_MAX = 100;

  /** Stands for the rest. No queue can be so named. */
  private static final String OTHERS = "*";

  private Set<String> named = Set.of();

  String labelOf(String queue) {
    return named.contains(queue) ? queue : OTHERS;
  }

  /** The {@code active} queues are those whose counters have grown since the last scrape. */
  void choose(List<TypeSummary> types, List<Causes.Held> held, Set<String> active) {
    Map<String, Long> demand = new HashMap<>();
    Set<String> withJobs = new HashSet<>();
    for (TypeSummary type : types) {
      LogType log = type.log();
      demand.merge(log.name().queue(), Math.max(0, log.unfinished() - log.delayed()), Long::sum);
      if (log.unfinished() + log.dead() > 0) {
        withJobs.add(log.name().queue());
      }
    }
    held.forEach(type -> demand.merge(type.queue(), 1L, Math::max));
    // By order of magnitude, so that queues of about one size do not take turns.
    Comparator<String> byNeed =
        Comparator.<String>comparingInt(
                queue -> -Long.numberOfLeadingZeros(demand.getOrDefault(queue, 0L)))
            .thenComparing(active::contains)
            .thenComparing(withJobs::contains)
            .thenComparing(named::contains);
    named =
        Stream.concat(named.stream(), demand.keySet().stream())
            .distinct()
            .filter(queue -> !queue.equals(OTHERS))
            .sorted(byNeed.reversed().thenComparing(Comparator.naturalOrder()))
            .limit(QUEUES_MAX)
            .collect(Collectors.toSet());
  }
}
