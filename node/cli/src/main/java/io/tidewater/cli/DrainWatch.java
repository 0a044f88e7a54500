package io.tidewater.cli;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NodeStats;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells when waiting would not empty a draining node. */
final class DrainWatch {
  /** The cluster waits 30 s for a node that may be restarting, before it turns to another. */
  private static final long PATIENCE_MILLIS = 45_000;

  private long movedAtMillis;

  DrainWatch(long nowMillis) {
    movedAtMillis = nowMillis;
  }

  /** Why the node keeps what it has, or null. {@code answering} has the nodes that are up. */
  @Nullable String obstacleTo(int id, ClusterMap map, List<NodeStats> answering, long nowMillis) {
    List<ClusterMap.Member> others =
        map.members().stream()
            .filter(other -> other.id() != id && other.duty() == ClusterMap.Duty.ACTIVE)
            .toList();
    if (map.shards().stream().anyMatch(shard -> shard.replicas().contains(id))) {
      if (others.stream().filter(ClusterMap.Member::log).count() < map.copies()) {
        return "too few other nodes can take its replicas";
      }
    } else if (map.controlNodes().contains(id)
        && others.size() < map.controlGroup().target().size()) {
      return "no other node can take its place in the control group";
    }
    if (isCopying(map, answering)) {
      movedAtMillis = nowMillis;
    }
    return nowMillis - movedAtMillis > PATIENCE_MILLIS
        ? "nothing has moved for %d s, as the other nodes are down or full"
            .formatted(PATIENCE_MILLIS / 1_000)
        : null;
  }

  /** Any group counts, as the node's own may be waiting for their turn. */
  private static boolean isCopying(ClusterMap map, List<NodeStats> answering) {
    Set<Integer> up = answering.stream().map(NodeStats::id).collect(Collectors.toSet());
    Set<Integer> full =
        answering.stream()
            .filter(node -> node.space().roomBytes() == 0)
            .map(NodeStats::id)
            .collect(Collectors.toSet());
    return map.groups().stream()
        .filter(group -> !group.leaving().isEmpty() || isForming(group, map))
        .anyMatch(
            group -> up.containsAll(group.target()) && !full.contains(group.replicas().getLast()));
  }

  private static boolean isForming(ClusterMap.Shard group, ClusterMap map) {
    return map.forming().stream().anyMatch(child -> child.shard().id() == group.id());
  }
}
