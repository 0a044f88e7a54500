package io.tidewater.gateway.json;

import static java.util.Objects.requireNonNullElseGet;

import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One type as both tiers see it. A tier that does not know the type contributes zeros. */
public record TypeSummary(LogType log, DispatchType dispatch, boolean paused) {
  /** In order of name, and with no regard to policies. */
  public static List<TypeSummary> of(ClusterStats stats) {
    return of(stats, List.of(), _ -> false);
  }

  /** In order of name. A type that its own policy pauses is there even with no job. */
  public static List<TypeSummary> of(ClusterStats stats, Topology topology) {
    Predicate<TypeName> paused = name -> topology.policyOf(name.queue(), name.type()).paused();
    return of(
        stats,
        topology.map().policies().keySet().stream()
            .filter(name -> !name.type().equals(TypeName.ANY))
            .filter(paused)
            .toList(),
        paused);
  }

  private static List<TypeSummary> of(
      ClusterStats stats, List<TypeName> more, Predicate<TypeName> paused) {
    Map<TypeName, LogType> logs = new HashMap<>();
    Map<TypeName, DispatchType> dispatches = new HashMap<>();
    stats.logTypes().forEach(type -> logs.put(type.name(), type));
    stats.dispatchTypes().forEach(type -> dispatches.put(type.name(), type));
    Set<TypeName> names = new TreeSet<>(logs.keySet());
    names.addAll(dispatches.keySet());
    names.addAll(more);
    // A dispatcher keeps no record of most queues that have no worker.
    Set<String> known =
        dispatches.keySet().stream().map(TypeName::queue).collect(Collectors.toSet());
    for (LogType type : stats.logTypes()) {
      if (type.unfinished() > type.delayed()
          && stats.silent().isEmpty()
          && !known.contains(type.name().queue())
          && !type.name().equals(TypeName.OTHERS)) {
        dispatches.put(type.name(), new DispatchType(type.name(), 0, 0, 0, 0, Cause.NO_WORKERS));
      }
    }
    return names.stream()
        .map(name ->
            new TypeSummary(
                requireNonNullElseGet(
                    logs.get(name), () -> new LogType(name, 0, 0, 0, 0, 0, 0, 0, 0, 0)),
                requireNonNullElseGet(
                    dispatches.get(name), () -> new DispatchType(name, 0, 0, 0, 0, Cause.NONE)),
                paused.test(name)))
        .toList();
  }

  /** A dispatcher knows nothing of a type that it has no job of. */
  public Cause cause() {
    return paused ? Cause.PAUSED : dispatch.cause();
  }

  public TypeName name() {
    return log.name();
  }

  /** Jobs that are due and not running. */
  public long waiting() {
    return Math.max(0, log.unfinished() - log.delayed() - dispatch.running());
  }

  /** How long the oldest waiting job has been due; 0 if there is none. */
  public long oldestAgeMillis(long nowMillis) {
    return Math.max(
        age(log.oldestDueAtMillis(), nowMillis), age(dispatch.oldestDueAtMillis(), nowMillis));
  }

  private static long age(long dueAtMillis, long nowMillis) {
    return dueAtMillis == 0 ? 0 : Math.max(0, nowMillis - dueAtMillis);
  }
}
