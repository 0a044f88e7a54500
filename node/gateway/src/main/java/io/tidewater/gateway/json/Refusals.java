package io.tidewater.gateway.json;

import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.NodeStats.LogType;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Says whether enqueues are being refused for quota, and what holds the disk. */
public final class Refusals {
  private static final int QUEUES_NAMED = 5;

  private Refusals() {}

  /** A few sentences for an operator, or null if nothing is refused. */
  public static @Nullable String describe(ClusterStats stats) {
    if (isDiskExhausted(stats)) {
      return "Enqueues are refused, as the disk quota is exhausted. "
          + (stats.unfinished() + stats.dead() == 0
              ? "No job holds it, so the file system may be full of something else."
              : String.format(
                  Locale.ROOT,
                  "It holds %,d unfinished jobs and %,d dead letters.",
                  stats.unfinished(),
                  stats.dead()))
          + largest(stats.logTypes());
    }
    List<String> queues = fullQueues(stats);
    if (queues.isEmpty()) {
      return null;
    }
    return "Enqueues are refused for queues that are at their own quota: "
        + String.join(", ", queues.subList(0, Math.min(queues.size(), QUEUES_NAMED)))
        + (queues.size() > QUEUES_NAMED ? " and more." : ".")
        + largest(
            stats.logTypes().stream()
                .filter(type -> queues.contains(type.name().queue()))
                .toList());
  }

  static boolean isDiskExhausted(ClusterStats stats) {
    return stats.nodes().stream().anyMatch(node -> node.space().exhausted());
  }

  static List<String> fullQueues(ClusterStats stats) {
    return stats.nodes().stream()
        .map(NodeStats::space)
        .flatMap(space -> space.fullQueues().stream())
        .distinct()
        .sorted()
        .toList();
  }

  private static String largest(List<LogType> types) {
    long bytes = types.stream().mapToLong(LogType::bytes).sum();
    return types.stream()
        .filter(type -> type.bytes() > 0)
        .max(Comparator.comparingLong(LogType::bytes))
        .map(type ->
            " Type %s in queue %s takes %d%% of the bytes, mostly in %s."
                .formatted(
                    type.name().type(),
                    type.name().queue(),
                    100 * type.bytes() / bytes,
                    mostOf(type)))
        .orElse("");
  }

  private static String mostOf(LogType type) {
    if (type.dead() > type.unfinished()) {
      return "dead letters, which stay until they are deleted or redriven";
    }
    if (type.unfinished() == 0) {
      return "IDs that remember_ms holds";
    }
    return 2 * type.delayed() > type.unfinished() ? "jobs that are not yet due" : "waiting jobs";
  }
}
