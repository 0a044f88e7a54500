package io.tidewater.protocol.message;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.MapDelta;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers to a {@link ControlRequest}. */
public sealed interface ControlReply extends Reply {
  /**
   * The whole map, or the steps from the known version, or neither if the node has nothing later.
   *
   * @param node the one that answers
   * @param leaders by shard, as far as that node knows; for any other, try the preferred leader
   */
  @Tag(65)
  record MapUpdate(
      long requestId,
      int node,
      @Nullable ClusterMap whole,
      List<MapDelta> deltas,
      Map<Integer, Integer> leaders)
      implements ControlReply {
    /** The later of the two maps. Pass {@link ClusterMap#NONE} at first. */
    public ClusterMap applyTo(ClusterMap known) {
      return MapDelta.applyAll(
          whole != null && whole.version() > known.version() ? whole : known, deltas);
    }
  }

  /** The change is committed, and is part of this version of the map. */
  @Tag(66)
  record Done(long requestId, long clusterId, long mapVersion) implements ControlReply {}

  /** {@code own} is what was set under this very name. */
  @Tag(67)
  record PolicyState(long requestId, long mapVersion, Policy own, PolicyInForce inForce)
      implements ControlReply {}

  /**
   * Each node's figures, with the types taken out of them and summed, in order of name.
   *
   * @param silent members that did not answer
   * @param shardsMissing shards for which no leader answered: the types lack them, and the totals
   *     use a follower's figures
   */
  @Tag(68)
  record Stats(
      long requestId,
      List<NodeStats> nodes,
      List<Integer> silent,
      List<Integer> shardsMissing,
      long unfinished,
      long dead,
      List<NodeStats.LogType> logTypes,
      List<NodeStats.DispatchType> dispatchTypes)
      implements ControlReply {
    /** Cluster time, by which the jobs' times are to be read. */
    public long timeMillis() {
      return nodes.stream().mapToLong(NodeStats::timeMillis).max().orElse(0);
    }
  }

  @Tag(69)
  record Nodes(long requestId, int formatVersion, int controlLeader, List<NodeView> nodes)
      implements ControlReply {}

  /** It is safe to stop the nodes if there are no objections. */
  @Tag(70)
  record StopVerdict(long requestId, List<String> objections) implements ControlReply {}

  /** Shared limits and schedules, and when each schedule next ticks. */
  @Tag(74)
  record Defined(long requestId, Definitions definitions, Map<String, Long> nextTickMillis)
      implements ControlReply {}

  /**
   * A member as the control group's leader sees it. A drained one has no replicas and is not in
   * {@code control}.
   *
   * @param responsive whether its heartbeats arrive
   * @param formatVersionMax the newest format that its program reads; 0 if that is not known
   */
  record NodeView(
      ClusterMap.Member member,
      boolean responsive,
      boolean ready,
      boolean control,
      int replicas,
      int leaderships,
      long diskBytes,
      long diskQuotaBytes,
      int formatVersionMax) {}
}
