package io.tidewater.protocol.message;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.Defined;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.History;
import io.tidewater.protocol.MapDelta;
import io.tidewater.protocol.NodeList;
import io.tidewater.protocol.PolicyState;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.wire.Extension;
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
   * @param finishedSplits children that serve their ranges, though the map has yet to say so
   * @param cutOff present if the node reaches a majority of no shard, and so is fed no jobs
   * @param formatWait present while the cluster lacks the newest format
   * @param view stands for the part of the map that the client's token may see. Steps of one view
   *     do not apply to a map of another
   */
  @Tag(65)
  record MapUpdate(
      long requestId,
      int node,
      @Nullable ClusterMap whole,
      List<MapDelta> deltas,
      Map<Integer, Integer> leaders,
      @Extension(value = 145, advisory = true) @Nullable List<Integer> finishedSplits,
      @Extension(value = 190, advisory = true) @Nullable Boolean cutOff,
      @Extension(value = 400, advisory = true) @Nullable FormatWait formatWait,
      @Extension(value = 521, advisory = true) @Nullable Long clockMillis,
      @Extension(value = 4610, advisory = true) @Nullable Long view)
      implements ControlReply, Stamped {
    public MapUpdate(
        long requestId,
        int node,
        @Nullable ClusterMap whole,
        List<MapDelta> deltas,
        Map<Integer, Integer> leaders) {
      this(requestId, node, whole, deltas, leaders, null, null, null, null, null);
    }

    /** The same object if nothing is new. */
    public Topology applyTo(Topology known) {
      Topology updated =
          known.updated(applyTo(known.map()), finishedSplits == null ? List.of() : finishedSplits);
      return formatWait == null ? updated : updated.with(formatWait);
    }

    /** The later of the two maps. Pass {@link ClusterMap#NONE} at first. */
    public ClusterMap applyTo(ClusterMap known) {
      return MapDelta.applyAll(
          whole != null && whole.version() > known.version() ? whole : known, deltas);
    }
  }

  /** The change is committed, and is part of this version of the map. */
  @Tag(66)
  record Done(long requestId, long clusterId, long mapVersion) implements ControlReply {}

  @Tag(67)
  record PolicyFound(long requestId, PolicyState state) implements ControlReply {}

  @Tag(68)
  record Stats(long requestId, ClusterStats stats) implements ControlReply {}

  @Tag(976)
  record Past(long requestId, History history) implements ControlReply {}

  @Tag(69)
  record Nodes(long requestId, NodeList list) implements ControlReply {}

  /** It is safe to stop the nodes if there are no objections. */
  @Tag(70)
  record StopVerdict(long requestId, List<String> objections) implements ControlReply {}

  @Tag(74)
  record DefinitionsFound(
      long requestId,
      Defined defined,
      @Extension(value = 335, advisory = true) @Nullable Long mapVersion)
      implements ControlReply {}
}
