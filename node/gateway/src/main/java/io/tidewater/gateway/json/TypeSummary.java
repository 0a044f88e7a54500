package io.tidewater.gateway.json;

import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One type as both tiers see it. A tier that does not know the type contributes zeros. */
public record TypeSummary(LogType log, DispatchType dispatch, boolean paused) {
  /** Longer than a failover, so no dispatcher that works would have left a job in the log. */
  private static final long UNCLAIMED_MILLIS = 5_000;

  /** In order of name, with no cause inferred, as a node's own figures could not bear that out. */
  public static List<TypeSummary> of(ClusterStats stats) {
    return of(stats, List.of(), _ -> false, false);
  }

  /** In order of name. A type that its own policy pauses is there even with no job. */
  public static List<TypeSummary> of(ClusterStats stats, Topology topology) {
    Set<String> pausing =
        topology.map().policies().entrySet().stream()
            .filter(policy -> Boolean.TRUE.equals(policy.getValue().paused()))
            .map(policy -> policy.getKey().queue())
            .collect(Collectors.toSet());
    Predicate<TypeName> paused =
        name ->
            pausing.contains(name.queue()) && topology.policyOf(name.queue(), name.type()).paused();
    return of(
        stats,
        topology.map().policies().keySet().stream()
            .filter(name -> !name.type().equals(TypeName.ANY))
            .filter(paused)
            .toList(),
        paused,
        true);
  }

  private static List<TypeSummary> of(
      ClusterStats stats, List<TypeName> more, Predicate<TypeName> paused, boolean ofCluster) {
    Set<String> known =
        stats.dispatchTypes().stream().map(type -> type.name().queue()).collect(Collectors.toSet());
    long nowMillis = stats.timeMillis();
    var logs = inOrder(stats.logTypes(), LogType::name);
    var dispatches = inOrder(stats.dispatchTypes(), DispatchType::name);
    List<TypeName> names = new ArrayList<>(more);
    logs.forEach(type -> names.add(type.name()));
    dispatches.forEach(type -> names.add(type.name()));
    Collections.sort(names);
    List<TypeSummary> types = new ArrayList<>();
    for (TypeName name : names) {
      if (!types.isEmpty() && types.getLast().name().compareTo(name) == 0) {
        continue;
      }
      LogType log =
          !logs.isEmpty() && logs.element().name().compareTo(name) == 0
              ? logs.remove()
              : new LogType(name, 0, 0, 0, 0, 0, 0, 0, 0, 0);
      // A dispatcher keeps no record of most queues that have no worker.
      boolean unserved =
          ofCluster
              && log.unfinished() > log.delayed() + log.blocked() + log.recordedLeases()
              && (stats.silent().isEmpty()
                  || age(log.oldestDueAtMillis(), nowMillis) > UNCLAIMED_MILLIS)
              && !known.contains(name.queue())
              && name.compareTo(TypeName.OTHERS) != 0;
      DispatchType dispatch =
          !dispatches.isEmpty() && dispatches.element().name().compareTo(name) == 0
              ? dispatches.remove()
              : new DispatchType(name, 0, 0, 0, 0, unserved ? Cause.NO_WORKERS : Cause.NONE);
      types.add(new TypeSummary(log, dispatch, paused.test(name)));
    }
    return types;
  }

  /** The cluster gives its rows in order, so tens of thousands are joined without a table. */
  private static <T> Queue<T> inOrder(List<T> rows, Function<T, TypeName> name) {
    return new ArrayDeque<>(rows.stream().sorted(Comparator.comparing(name)).toList());
  }

  /** A dispatcher knows nothing of a type that it has no job of. */
  public Cause cause() {
    if (paused) {
      return Cause.PAUSED;
    }
    boolean onlyFails = log.dead() + log.delayed() > 0 && log.failed() > 0 && log.completed() == 0;
    return onlyFails && dispatch.cause() == Cause.NONE ? Cause.FAILING : dispatch.cause();
  }

  /** As users read it. No dispatcher sees the jobs that wait behind an order key. */
  public String causeWord() {
    return cause() == Cause.NONE && log.blocked() > 0 ? "order_keys" : JobForms.wordFor(cause());
  }

  public TypeName name() {
    return log.name();
  }

  /** A dispatcher lacks the leases that outlived another, and the log those of the last second. */
  public long running() {
    return Math.max(dispatch.running(), log.recordedLeases());
  }

  /** Jobs that are due and not running, and all that are blocked. */
  public long waiting() {
    return Math.max(0, log.unfinished() - log.delayed() - running());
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
