package io.tidewater.control;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The stats of some nodes, with their types taken out and summed. */
public record Figures(
    List<NodeStats> nodes, List<LogType> logTypes, List<DispatchType> dispatchTypes) {

  static Figures of(NodeStats stats) {
    return new Figures(
        List.of(stats.summary(stats.space())), stats.logTypes(), stats.dispatchTypes());
  }

  /** The result's nodes are in order of ID, and its types in order of name. */
  static Figures sum(List<Figures> parts) {
    return new Figures(
        inOrder(parts.stream().flatMap(part -> part.nodes.stream())),
        withinBound(
            sumByName(
                parts.stream().flatMap(part -> part.logTypes.stream()),
                LogType::name,
                Figures::add)),
        busiest(
            sumByName(
                parts.stream().flatMap(part -> part.dispatchTypes.stream()),
                DispatchType::name,
                Figures::add),
            DispatchType::name,
            type -> type.running() + type.buffered()));
  }

  boolean listsEveryType() {
    return logTypes.stream().noneMatch(type -> type.name().equals(TypeName.OTHERS));
  }

  /** With only this queue's types, unless the name is empty. */
  Figures within(String queue) {
    return queue.isEmpty()
        ? this
        : new Figures(
            nodes,
            logTypes.stream().filter(type -> type.name().queue().equals(queue)).toList(),
            dispatchTypes.stream().filter(type -> type.name().queue().equals(queue)).toList());
  }

  /** Adds nodes that have no types. */
  Figures with(List<NodeStats> more) {
    return new Figures(
        inOrder(Stream.concat(nodes.stream(), more.stream())), logTypes, dispatchTypes);
  }

  private static List<NodeStats> inOrder(Stream<NodeStats> nodes) {
    return nodes.sorted(Comparator.comparingInt(NodeStats::id)).toList();
  }

  /** {@code asked} are the nodes that should have answered. */
  ControlReply.Stats toReply(long requestId, Topology topology, List<Integer> asked) {
    Comparator<NodeStats.Replica> byAuthority =
        Comparator.comparing(NodeStats.Replica::leading)
            .thenComparingLong(NodeStats.Replica::term)
            .thenComparingLong(NodeStats.Replica::unfinished);
    Set<Integer> silent = new TreeSet<>(asked);
    Map<Integer, NodeStats.Replica> best = new HashMap<>();
    for (NodeStats node : nodes) {
      silent.remove(node.id());
      node.replicas()
          .forEach(
              replica -> best.merge(replica.shard(), replica, BinaryOperator.maxBy(byAuthority)));
    }
    Map<Integer, Long> leaders =
        nodes.stream()
            .flatMap(node -> node.replicas().stream())
            .filter(NodeStats.Replica::leading)
            .collect(Collectors.groupingBy(NodeStats.Replica::shard, Collectors.counting()));
    List<Integer> missing = new ArrayList<>();
    long unfinished = 0;
    long dead = 0;
    long salvaged = 0;
    for (ClusterMap.Shard shard : topology.shards()) {
      NodeStats.Replica replica = best.get(shard.id());
      // A leader that has not yet heard of its successor has counted the shard's types again.
      if (leaders.getOrDefault(shard.id(), 0L) != 1) {
        missing.add(shard.id());
      }
      if (replica != null) {
        unfinished += replica.unfinished();
        dead += replica.dead();
        salvaged += replica.salvagedCount();
      }
    }
    return new ControlReply.Stats(
        requestId,
        new ClusterStats(
            nodes,
            List.copyOf(silent),
            missing,
            unfinished,
            dead,
            logTypes,
            dispatchTypes,
            salvaged));
  }

  private static <T> List<T> sumByName(
      Stream<T> rows, Function<T, TypeName> name, BinaryOperator<T> add) {
    // Most parts are in order already, which makes this a merge.
    List<T> sums = new ArrayList<>();
    for (T row : rows.sorted(Comparator.comparing(name)).toList()) {
      boolean again = !sums.isEmpty() && name.apply(sums.getLast()).compareTo(name.apply(row)) == 0;
      sums.add(again ? add.apply(sums.removeLast(), row) : row);
    }
    return Collections.unmodifiableList(sums);
  }

  /** The types that are left out are summed as {@link TypeName#OTHERS}. */
  private static List<LogType> withinBound(List<LogType> types) {
    List<LogType> kept = busiest(types, LogType::name, type -> type.unfinished() + type.dead());
    if (kept.size() == types.size()) {
      return types;
    }
    Set<TypeName> names = kept.stream().map(LogType::name).collect(Collectors.toSet());
    LogType others = new LogType(TypeName.OTHERS, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    for (LogType type : types) {
      others = names.contains(type.name()) ? others : add(others, type);
    }
    return sumByName(Stream.concat(kept.stream(), Stream.of(others)), LogType::name, Figures::add);
  }

  /** Those with the most jobs, as many as fit. It keeps the order of their names. */
  private static <T> List<T> busiest(
      List<T> rows, Function<T, TypeName> name, ToLongFunction<T> jobs) {
    ToLongFunction<T> bytes = row -> LogType.bytesOf(name.apply(row));
    if (rows.stream().mapToLong(bytes).sum() <= LogType.LIST_BYTES_MAX) {
      return rows;
    }
    long[] left = {LogType.LIST_BYTES_MAX};
    return rows.stream()
        .sorted(Comparator.comparingLong(jobs).reversed())
        .takeWhile(row -> (left[0] -= bytes.applyAsLong(row)) >= 0)
        .sorted(Comparator.comparing(name))
        .toList();
  }

  private static LogType add(LogType a, LogType b) {
    return new LogType(
            a.name(),
            a.unfinished() + b.unfinished(),
            a.delayed() + b.delayed(),
            a.dead() + b.dead(),
            a.bytes() + b.bytes(),
            oldest(a.oldestDueAtMillis(), b.oldestDueAtMillis()),
            a.enqueued() + b.enqueued(),
            a.completed() + b.completed(),
            a.failed() + b.failed(),
            a.removed() + b.removed())
        .withRecordedLeases(a.recordedLeases() + b.recordedLeases());
  }

  private static DispatchType add(DispatchType a, DispatchType b) {
    int running = a.running() + b.running();
    long meanRunMicros =
        running == 0
            ? Math.max(a.meanRunMicros(), b.meanRunMicros())
            : (a.meanRunMicros() * a.running() + b.meanRunMicros() * b.running()) / running;
    boolean firstExplains =
        b.cause() == NodeStats.Cause.NONE
            || (a.cause() != NodeStats.Cause.NONE && a.buffered() >= b.buffered());
    return new DispatchType(
        a.name(),
        a.buffered() + b.buffered(),
        running,
        meanRunMicros,
        oldest(a.oldestDueAtMillis(), b.oldestDueAtMillis()),
        firstExplains ? a.cause() : b.cause());
  }

  private static long oldest(long a, long b) {
    return a == 0 || b == 0 ? a + b : Math.min(a, b);
  }
}
