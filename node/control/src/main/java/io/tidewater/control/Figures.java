package io.tidewater.control;

import io.tidewater.control.history.Readings;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.Reading;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.wire.Extension;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stats of some nodes, with their types taken out and summed.
 *
 * @param unlistedFrom as in a {@link TypeList}
 * @param readings present if a census was asked for
 * @param countsLag as in {@link ClusterStats}
 * @param unreached by node, the peers that did not answer it, if links were tried and any failed
 */
public record Figures(
    List<NodeStats> nodes,
    List<LogType> logTypes,
    List<DispatchType> dispatchTypes,
    @Extension(value = 545, advisory = true) byte @Nullable [] unlistedFrom,
    @Extension(976) @Nullable List<Reading> readings,
    @Extension(value = 1113, advisory = true) @Nullable Map<Integer, List<Integer>> unreached,
    @Extension(value = 1073, advisory = true) @Nullable Boolean countsLag) {

  Figures(
      List<NodeStats> nodes,
      List<LogType> logTypes,
      List<DispatchType> dispatchTypes,
      byte @Nullable [] unlistedFrom) {
    this(nodes, logTypes, dispatchTypes, unlistedFrom, null, null, null);
  }

  static Figures of(List<Reading> readings) {
    return new Figures(List.of(), List.of(), List.of(), null, readings, null, null);
  }

  static Figures ofLinks(int node, List<Integer> unreached) {
    return new Figures(
        List.of(),
        List.of(),
        List.of(),
        null,
        null,
        unreached.isEmpty() ? null : Map.of(node, unreached),
        null);
  }

  boolean areLinked(int one, int other) {
    return !unreachedOrNone().getOrDefault(one, List.of()).contains(other)
        && !unreachedOrNone().getOrDefault(other, List.of()).contains(one);
  }

  private Map<Integer, List<Integer>> unreachedOrNone() {
    return unreached == null ? Map.of() : unreached;
  }

  static Figures of(TypeList types) {
    return new Figures(
        List.of(),
        types.rows(),
        List.of(),
        types.unlistedFrom(),
        null,
        null,
        types.lags() ? true : null);
  }

  static Figures of(NodeStats stats) {
    return new Figures(
        List.of(stats.summary(stats.space())), stats.logTypes(), stats.dispatchTypes(), null);
  }

  /** The result's nodes are in order of ID, and its types in order of name. */
  static Figures sum(List<Figures> parts) {
    Map<Integer, List<Integer>> unreached = new TreeMap<>();
    parts.forEach(part -> unreached.putAll(part.unreachedOrNone()));
    TypeList logTypes =
        TypeSums.ofLogs(
            parts.stream().map(part -> new TypeList(part.logTypes, part.unlistedFrom)).toList());
    return new Figures(
        inOrder(parts.stream().flatMap(part -> part.nodes.stream())),
        logTypes.rows(),
        TypeSums.ofDispatchers(parts.stream().flatMap(part -> part.dispatchTypes.stream())),
        logTypes.unlistedFrom(),
        null,
        unreached.isEmpty() ? null : unreached,
        parts.stream().anyMatch(part -> part.countsLag != null) ? true : null);
  }

  static Figures sumOfCensuses(List<Figures> parts, List<TypeName> watched) {
    return of(Readings.sum(parts.stream().flatMap(part -> part.readingsOrNone().stream()), watched))
        .with(sum(parts).nodes);
  }

  List<Reading> readingsOrNone() {
    return readings == null ? List.of() : readings;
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
            dispatchTypes.stream().filter(type -> type.name().queue().equals(queue)).toList(),
            unlistedFrom,
            null,
            null,
            countsLag);
  }

  /** Gives the cause to report in place of the one that a dispatcher sees. */
  interface Correction {
    Cause of(TypeName name, Cause seen, long meanRunMicros);
  }

  Stream<Cause> causes() {
    return Stream.concat(
        dispatchTypes.stream().map(DispatchType::cause),
        readingsOrNone().stream().map(Reading::cause));
  }

  Figures withCauses(Correction correction) {
    return new Figures(
        nodes,
        logTypes,
        dispatchTypes.stream()
            .map(row -> row.withCause(correction.of(row.name(), row.cause(), row.meanRunMicros())))
            .toList(),
        unlistedFrom,
        readings == null
            ? null
            : readings.stream()
                .map(row ->
                    row.withCause(correction.of(row.name(), row.cause(), row.meanRunMicros())))
                .toList(),
        unreached,
        countsLag);
  }

  /** Adds nodes that have no types. */
  Figures with(List<NodeStats> more) {
    return new Figures(
        inOrder(Stream.concat(nodes.stream(), more.stream())),
        logTypes,
        dispatchTypes,
        unlistedFrom,
        readings,
        unreached,
        countsLag);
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
    Map<Integer, List<Long>> terms = new HashMap<>();
    for (NodeStats node : nodes) {
      silent.remove(node.id());
      node.replicas()
          .forEach(
              each -> terms.computeIfAbsent(each.shard(), _ -> new ArrayList<>()).add(each.term()));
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
    boolean lags = countsLag != null;
    // A split's child leads only once it has its range.
    for (ClusterMap.Shard shard : topology.updated(topology.map(), leaders.keySet()).shards()) {
      NodeStats.Replica replica = best.get(shard.id());
      // A leader that has not yet heard of its successor has counted the shard's types again.
      if (leaders.getOrDefault(shard.id(), 0L) != 1
          || replica == null
          || !hasRangeOf(replica, shard)
          || mayBeDeposed(replica, shard, silent, terms)) {
        missing.add(shard.id());
      }
      if (replica != null) {
        unfinished += replica.unfinished();
        dead += replica.dead();
        salvaged += replica.salvagedCount();
        lags |= replica.countsLag() != null;
      }
    }
    // With only a dispatcher's row, a type would seem to have no jobs.
    Predicate<TypeName> isCounted = TypeSums.countedIn(new TypeList(logTypes, unlistedFrom));
    List<DispatchType> dispatched =
        dispatchTypes.stream().filter(type -> isCounted.test(type.name())).toList();
    return new ControlReply.Stats(
        requestId,
        new ClusterStats(
            nodes,
            List.copyOf(silent),
            missing,
            unfinished,
            dead,
            logTypes,
            dispatched,
            salvaged,
            lags ? true : null));
  }

  /** Whether a majority could have elected a successor that has not answered. */
  private static boolean mayBeDeposed(
      NodeStats.Replica leader,
      ClusterMap.Shard shard,
      Set<Integer> silent,
      Map<Integer, List<Long>> terms) {
    long unheard = shard.replicas().stream().filter(silent::contains).count();
    long later =
        terms.getOrDefault(shard.id(), List.of()).stream()
            .filter(term -> term > leader.term())
            .count();
    return unheard + later > shard.replicas().size() / 2;
  }

  private static boolean hasRangeOf(NodeStats.Replica replica, ClusterMap.Shard shard) {
    return replica.lastHash() == null || replica.lastHash() == shard.lastHash();
  }
}
