package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that pass this client's requests on, once there are more leaders than it may have
 * connections. Each shard is entered through one circle, so a node passes on to few leaders too.
 */
final class CircleProxies implements Proxies {
  /** For requests and probes, at a proxy and at the one that stands in for it. */
  private static final int CONNECTIONS_A_CIRCLE = 4;

  private final Cluster cluster;
  private final int spread;
  private final Map<Integer, List<Integer>> circles = new HashMap<>();
  private int leadersMax = ClientCore.CONNECTIONS_DEFAULT;
  private boolean inUse;

  CircleProxies(Cluster cluster, int spread) {
    this.cluster = cluster;
    this.spread = spread;
  }

  void useBeyond(int leaders) {
    leadersMax = leaders;
    circles.clear();
  }

  void mapChanged() {
    circles.clear();
  }

  /** Once they are they stay so, as the connections to them do. */
  @Override
  public boolean areInUse() {
    ClusterMap map = cluster.topology().map();
    inUse |= Math.min(map.shards().size(), map.members().size()) > leadersMax;
    return inUse;
  }

  /** {@code detours} is how many of the circle's nodes have failed to reach this shard. */
  @Override
  public @Nullable Peer of(int shard, int detours) {
    int count = Math.max(1, Math.min(Topology.CIRCLES, leadersMax / CONNECTIONS_A_CIRCLE));
    List<Integer> circle =
        circles.computeIfAbsent(shard % count, key -> cluster.topology().circleOf(key, count));
    for (int i = 0; i < circle.size(); i++) {
      Peer peer = cluster.peer(circle.get((spread + detours + i) % circle.size()));
      if (peer != null && peer.isUsable()) {
        return peer;
      }
    }
    return cluster.anyPeer();
  }
}
