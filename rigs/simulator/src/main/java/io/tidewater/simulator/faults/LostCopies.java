package io.tidewater.simulator.faults;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NodeStats;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.WatchedNode;
import io.tidewater.world.Host;
import java.util.Optional;

/** Replicas that a fault destroyed, on disks that have no room for them. They count as down. */
final class LostCopies {
  private final Stage stage;
  private final Cluster cluster;

  LostCopies(Stage stage) {
    this.stage = stage;
    cluster = stage.cluster;
  }

  /**
   * Whether the shard needs a node that lost data and has no byte left: because it cannot even open
   * its replica to answer a poll, or because too many others also have no room for what they lack.
   */
  boolean areAwaitedBy(ClusterMap.Shard shard) {
    int lacking = 0;
    boolean lostOneLacks = false;
    for (Host<WatchedNode> host : cluster.nodes()) {
      boolean hasRoom =
          host.isUp() ? host.drive().usableBytes() > 0 : !cluster.lackedRoomToStart(host);
      if (hasRoom || !shard.replicas().contains(host.id())) {
        continue;
      }
      Optional<NodeStats.Replica> replica = replicaOf(host, shard);
      if (replica.isEmpty() && stage.hasLostData(host) && isPolling(shard)) {
        return true;
      }
      if (replica.filter(LostCopies::lacksJobs).isPresent()) {
        lacking++;
        lostOneLacks |= stage.hasLostData(host);
      }
    }
    return lostOneLacks && 2 * lacking >= shard.replicas().size();
  }

  private boolean isPolling(ClusterMap.Shard shard) {
    return cluster.nodes().stream()
        .flatMap(host -> replicaOf(host, shard).stream())
        .anyMatch(replica -> replica.trouble().contains("waiting for nodes"));
  }

  private static Optional<NodeStats.Replica> replicaOf(
      Host<WatchedNode> host, ClusterMap.Shard shard) {
    return Cluster.replicasOf(host).stream().filter(any -> any.shard() == shard.id()).findAny();
  }

  private static boolean lacksJobs(NodeStats.Replica replica) {
    return replica.trouble().startsWith("too far behind") || replica.trouble().contains("no room");
  }
}
