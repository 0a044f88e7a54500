package io.tidewater.gateway.json;

import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.Reading;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One type as both tiers see it. A tier that does not know the type contributes zeros. */
public record TypeSummary(LogType log, DispatchType dispatch, boolean paused) {
  /** In order of name, with no cause inferred, as a node's own figures could not bear that out. */
  public static List<TypeSummary> of(ClusterStats stats) {
    return of(stats, List.of(), _ -> false, type -> type.dispatch.cause());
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
            .filter(name -> !name.type().equals(TypeName.ANY) && name.tenant() == null)
            .filter(paused)
            .toList(),
        paused,
        inferring(stats, topology));
  }

  /** Gives the cause of a type where the dispatchers that answered cannot know it. */
  private static Function<TypeSummary, Cause> inferring(ClusterStats stats, Topology topology) {
    Set<String> known =
        stats.dispatchTypes().stream().map(type -> type.name().queue()).collect(Collectors.toSet());
    Map<String, Boolean> unheard = new HashMap<>();
    long nowMillis = stats.timeMillis();
    return type -> {
      LogType log = type.log;
      // A dispatcher keeps no record of most queues that have no worker.
      boolean unserved =
          log.unfinished() > log.delayed() + log.blocked() + log.recordedLeases()
              && !known.contains(log.name().queue())
              && log.name().compareTo(TypeName.OTHERS) != 0;
      Cause cause = unserved ? Cause.NO_WORKERS : type.dispatch.cause();
      boolean unexplained =
          cause == Cause.NONE
              && type.waiting() > log.blocked()
              && type.oldestAgeMillis(nowMillis) > Reading.BEHIND_MILLIS;
      if (unexplained && !stats.shardsMissing().isEmpty()) {
        return Cause.UNKNOWN;
      }
      return (cause == Cause.NO_WORKERS || unexplained)
              && unheard.computeIfAbsent(
                  log.name().queue(), queue -> stats.lacksDispatcherOf(queue, topology))
          ? Cause.UNKNOWN
          : cause;
    };
  }

  private static List<TypeSummary> of(
      ClusterStats stats,
      List<TypeName> more,
      Predicate<TypeName> paused,
      Function<TypeSummary, Cause> causeOf) {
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
      DispatchType dispatch =
          !dispatches.isEmpty() && dispatches.element().name().compareTo(name) == 0
              ? dispatches.remove()
              : new DispatchType(name, 0, 0, 0, 0, Cause.NONE);
      Cause cause = causeOf.apply(new TypeSummary(log, dispatch, false));
      types.add(new TypeSummary(log, dispatch.withCause(cause), paused.test(name)));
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
    if (dispatch.cause() != Cause.NONE) {
      return dispatch.cause();
    }
    boolean onlyFails = log.dead() + log.delayed() > 0 && log.failed() > 0 && log.completed() == 0;
    return onlyFails ? Cause.FAILING : log.blocked() > 0 ? Cause.ORDER_KEYS : Cause.NONE;
  }

  /** As users read it. */
  public String causeWord() {
    return JobForms.wordFor(cause());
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
