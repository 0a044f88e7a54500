package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Each node's figures, with the types taken out of them and summed, in order of name.
 *
 * @param silent members that did not answer
 * @param shardsMissing shards for which no leader answered: the types lack them, and the totals use
 *     a follower's figures
 * @param countsLag true if some shard's totals or {@linkplain TypeList#lags counts by type} lag
 */
public record ClusterStats(
    List<NodeStats> nodes,
    List<Integer> silent,
    List<Integer> shardsMissing,
    long unfinished,
    long dead,
    List<NodeStats.LogType> logTypes,
    List<NodeStats.DispatchType> dispatchTypes,
    @Extension(value = 454, advisory = true) @Nullable Long salvaged,
    @Extension(value = 1072, advisory = true) @Nullable Boolean countsLag) {
  /** Those of the dead letters that a salvage has made. */
  public long salvagedCount() {
    return salvaged == null ? 0 : salvaged;
  }

  /** One copy of each, as the leaders have them. */
  public NodeStats.Finished finished() {
    return NodeStats.Finished.sum(
        nodes.stream()
            .flatMap(node -> node.replicas().stream())
            .filter(NodeStats.Replica::leading));
  }

  /** Then the node that gathered these may be cut off, while the others serve. */
  public boolean lacksMostNodes() {
    return !silent.isEmpty() && silent.size() >= nodes.size();
  }

  /** Whether a node that should dispatch the queue is silent, so that its workers are not known. */
  public boolean lacksDispatcherOf(String queue, Topology topology) {
    return !silent.isEmpty()
        && topology.shards().stream()
            .flatMap(shard -> topology.dispatchersOf(queue, shard.firstHash()).stream().limit(1))
            .anyMatch(silent::contains);
  }

  /** How far most machines' clocks are ahead of cluster time: the widest gap that a node sees. */
  public long clockGapMillis() {
    return nodes.stream()
        .map(NodeStats::clockGapMillis)
        .max(Comparator.comparingLong(Math::abs))
        .orElse(0L);
  }

  /** Cluster time, by which the jobs' times are to be read. */
  public long timeMillis() {
    return nodes.stream().mapToLong(NodeStats::timeMillis).max().orElse(0);
  }
}
