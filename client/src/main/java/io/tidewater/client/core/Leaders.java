package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Who leads each shard. When that is in doubt the replicas are asked, which costs a few bytes, and
 * nothing is sent again until one of them names a leader that can be reached.
 */
final class Leaders {
  private static final long PAUSE_MILLIS = 25;
  private static final int PAUSES_MAX = 4;

  /** An election takes less, so after this long a search there is no hurry. */
  private static final long URGENT_MILLIS = 2_000;

  /** For a shard that no request waits for, but that generated IDs should come back to. */
  private static final long IDLE_ROUND_MILLIS = 250;

  private static final int SLOW_ROUND_FACTOR = 5;

  /** A leader that has no room for this client most likely still leads. */
  private static final long FULL_ROUND_MILLIS = 2_000;

  /** A node that passes requests on may itself be cut off from the shard. */
  private static final int SETBACKS_AN_ENTRANCE = 4;

  /** What is known of one shard. It lasts as long as the client, so a caller may keep it. */
  final class Route {
    private final Scheduler.Alarm nextRound;
    private int leader;
    private @Nullable Peer peer;
    private int setbacks;
    private int detours;
    private long searchingSinceMillis = Scheduler.NEVER;
    private long askedAtMillis = Long.MIN_VALUE;
    private long pausedUntilMillis = Long.MIN_VALUE;

    Route(int shard, int leader) {
      nextRound = cluster.scheduler.alarm(() -> announce(shard));
      this.leader = leader;
    }

    /** Whether the last request was turned away, so that one should try the way before the rest. */
    boolean isInDoubt() {
      return setbacks > 0;
    }

    void served() {
      setbacks = 0;
    }

    private @Nullable Peer peer() {
      if (peer == null || peer.id != leader || peer.isClosed()) {
        peer = cluster.peer(leader);
      }
      return peer;
    }
  }

  private final Cluster cluster;
  private final Proxies proxies;
  private final Map<Integer, Route> routes = new HashMap<>();
  private final List<IntConsumer> listeners = new ArrayList<>();

  Leaders(Cluster cluster, Proxies proxies) {
    this.cluster = cluster;
    this.proxies = proxies;
  }

  /** Whether the nodes that it finds are to pass requests on. */
  boolean areProxied() {
    return proxies.areInUse();
  }

  /** The listener hears of each shard for which {@link #find} is worth another try. */
  void listen(IntConsumer listener) {
    listeners.add(listener);
  }

  /**
   * The leader, or the node that stands for it, if it is ready for a request. If not, a search goes
   * on at the given pace.
   */
  @Nullable Peer find(ClusterMap.Shard shard, long roundMillis) {
    return find(shard, routeOf(shard), roundMillis);
  }

  @Nullable Peer find(ClusterMap.Shard shard, Route route, long roundMillis) {
    long now = cluster.scheduler.now();
    if (route.pausedUntilMillis > now) {
      route.nextRound.ringBy(route.pausedUntilMillis);
      return null;
    }
    Peer entrance = proxies.areInUse() ? proxies.of(shard.id(), route.detours) : null;
    if (entrance != null) {
      route.leader = entrance.id;
    }
    Peer leader = route.peer();
    if (leader != null && leader.isUsable()) {
      route.searchingSinceMillis = Scheduler.NEVER;
      return leader;
    }
    route.searchingSinceMillis = Math.min(route.searchingSinceMillis, now);
    long gap =
        roundMillis * (now - route.searchingSinceMillis > URGENT_MILLIS ? SLOW_ROUND_FACTOR : 1);
    if (leader != null && leader.isFull()) {
      gap = Math.max(gap, FULL_ROUND_MILLIS);
    }
    if (now >= route.askedAtMillis + gap) {
      route.askedAtMillis = now;
      askReplicas(shard);
    }
    route.nextRound.ringBy(route.askedAtMillis + gap);
    return null;
  }

  /** The leader if nothing speaks against sending it a job. */
  @Nullable Peer healthyLeader(ClusterMap.Shard shard) {
    Peer leader = find(shard, IDLE_ROUND_MILLIS);
    return leader == null || leader.isSuspected() ? null : leader;
  }

  /** The node turned a request away, and named this leader or none (0). */
  void turnedAway(int shard, int node, int named) {
    Route route = Objects.requireNonNull(routes.get(shard));
    // Requests that went out together come back together, and are one setback.
    if (route.leader == node && cluster.scheduler.now() >= route.pausedUntilMillis) {
      route.leader = named;
      if (route.setbacks++ > 0 || named == node) {
        route.pausedUntilMillis =
            cluster.scheduler.now() + PAUSE_MILLIS * Math.min(route.setbacks, PAUSES_MAX);
      }
      route.detours += route.setbacks % SETBACKS_AN_ENTRANCE == 0 ? 1 : 0;
    }
    Peer peer = cluster.topology().isSplitting(shard) ? cluster.peer(node) : null;
    if (peer != null) {
      // While the control group is down, a split ends with no new version of the map.
      peer.probe();
    }
    announce(shard);
  }

  /** A working leader is given up only on its own word. */
  void learn(int teller, Map<Integer, Integer> leaders) {
    leaders.forEach((id, leader) -> {
      ClusterMap.Shard shard = cluster.topology().shard(id);
      Route route = routes.get(id);
      if (shard == null || leader == 0) {
        return;
      }
      if (route == null) {
        routes.put(id, new Route(id, leader));
      } else if (route.leader != leader
          && (route.leader == teller || (shard.replicas().contains(teller) && !works(route)))) {
        route.leader = leader;
        announce(id);
      }
    });
  }

  private boolean works(Route route) {
    Peer leader = cluster.peer(route.leader);
    return leader != null && leader.health() == Peer.Health.UP;
  }

  private void askReplicas(ClusterMap.Shard shard) {
    boolean anyUp = false;
    for (int node : shard.replicas()) {
      Peer replica = cluster.peer(node);
      if (replica != null) {
        replica.probe();
        anyUp |= replica.health() == Peer.Health.UP;
      }
    }
    if (!anyUp) {
      cluster.seekMap();
    }
  }

  Route routeOf(ClusterMap.Shard shard) {
    Route route = routes.get(shard.id());
    if (route == null) {
      route = new Route(shard.id(), shard.leaderForNow());
      routes.put(shard.id(), route);
    }
    return route;
  }

  private void announce(int shard) {
    listeners.forEach(listener -> listener.accept(shard));
  }
}
