package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Who leads each shard. When that is in doubt the replicas are asked, which costs a few bytes, and
 * nothing is sent again until one of them names a leader that can be reached.
 */
final class Leaders {
  private static final long PAUSE_MILLIS = 25;
  private static final int PAUSES_MAX = 4;

  /** An election takes less, so after this many rounds of asking there is no hurry. */
  private static final int QUICK_ROUNDS = 40;

  private static final int SLOW_ROUND_FACTOR = 5;

  private final class Route {
    private final Scheduler.Alarm nextRound = cluster.scheduler.alarm(Leaders.this::announce);
    private int leader;
    private int setbacks;
    private int rounds;
    private long pausedUntilMillis = Long.MIN_VALUE;

    Route(int leader) {
      this.leader = leader;
    }
  }

  private final Cluster cluster;
  private final Map<Integer, Route> routes = new HashMap<>();
  private final List<Runnable> listeners = new ArrayList<>();

  Leaders(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The listener hears whenever {@link #find} is worth another try. */
  void listen(Runnable listener) {
    listeners.add(listener);
  }

  /** The leader if it is ready for a request. If not, a search goes on at the given pace. */
  @Nullable Peer find(ClusterMap.Shard shard, long roundMillis) {
    Route route = routeOf(shard);
    if (route.pausedUntilMillis > cluster.scheduler.now()) {
      route.nextRound.ringBy(route.pausedUntilMillis);
      return null;
    }
    Peer leader = cluster.peer(route.leader);
    if (leader != null && leader.isUsable()) {
      return leader;
    }
    if (!route.nextRound.isSet()) {
      boolean slow = ++route.rounds > QUICK_ROUNDS;
      route.nextRound.ringWithin(slow ? SLOW_ROUND_FACTOR * roundMillis : roundMillis);
      askReplicas(shard);
    }
    return null;
  }

  /** The leader if nothing speaks against sending it a job. This starts no search. */
  @Nullable Peer healthyLeader(ClusterMap.Shard shard) {
    Peer leader = cluster.peer(routeOf(shard).leader);
    return leader != null && leader.isUsable() ? leader : null;
  }

  /** Whether the last request was turned away, so that one should try the way before the rest. */
  boolean isInDoubt(ClusterMap.Shard shard) {
    return routeOf(shard).setbacks > 0;
  }

  void served(int shard) {
    Route route = Objects.requireNonNull(routes.get(shard));
    route.setbacks = 0;
    route.rounds = 0;
  }

  /** The node turned a request away, and named this leader or none (0). */
  void turnedAway(int shard, int node, int named) {
    Route route = Objects.requireNonNull(routes.get(shard));
    if (route.leader == node) {
      route.leader = named;
      if (route.setbacks++ > 0 || named == node) {
        route.pausedUntilMillis =
            cluster.scheduler.now() + PAUSE_MILLIS * Math.min(route.setbacks, PAUSES_MAX);
      }
    }
    announce();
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
        routes.put(id, new Route(leader));
      } else if (route.leader != leader
          && (route.leader == teller || (shard.replicas().contains(teller) && !works(route)))) {
        route.leader = leader;
        announce();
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

  private Route routeOf(ClusterMap.Shard shard) {
    Route route = routes.get(shard.id());
    if (route == null) {
      route = new Route(shard.preferredLeader());
      routes.put(shard.id(), route);
    }
    return route;
  }

  private void announce() {
    listeners.forEach(Runnable::run);
  }
}
