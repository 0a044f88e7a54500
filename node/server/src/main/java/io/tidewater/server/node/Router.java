package io.tidewater.server.node;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes clients' requests to the leaders of their shards. It never repeats one that may have taken
 * effect: it tells the client to, which alone knows whether that is safe, and meanwhile turns to
 * another replica.
 */
final class Router {
  private static final long CHECK_MILLIS = 100;
  private static final long SILENCE_MILLIS = 600;

  /** No node serves a request that names this epoch, so such a request is safe to repeat. */
  private static final long UNKNOWN_EPOCH = 0;

  private static final class Trip {
    final Link client;
    final long requestId;
    final int shard;
    final int node;
    long heardAtMillis;

    /** Kept only while the node's epoch is being asked for. */
    @Nullable ShardRequest unserved;

    Trip(Link client, ShardRequest request, int node, long nowMillis) {
      this.client = client;
      this.node = node;
      requestId = request.requestId();
      shard = request.shard();
      heardAtMillis = nowMillis;
    }
  }

  private final Platform platform;
  private final Supplier<Topology> topology;
  private final Witness witness;
  private final long boot;
  private final Set<Link> clients = new HashSet<>();
  private final Map<Long, Trip> trips = new LinkedHashMap<>();
  private final Map<Integer, Integer> leaders = new HashMap<>();
  private final Map<Integer, Long> epochs = new HashMap<>();
  private long lastNumber;
  private long checkAtMillis = Long.MIN_VALUE;

  Router(Platform platform, Supplier<Topology> topology, Witness witness) {
    this.witness = witness;
    this.platform = platform;
    this.topology = topology;
    boot = platform.random().nextLong();
  }

  void serve(Link client) {
    clients.add(client);
  }

  boolean serves(Link client) {
    return clients.contains(client);
  }

  void closed(Link client) {
    clients.remove(client);
  }

  void passOn(Link client, ShardRequest request) {
    ClusterMap.Shard shard = topology.get().shard(request.shard());
    if (shard == null) {
      client.send(tryAgain(request.requestId(), 0));
      return;
    }
    Integer known = leaders.get(shard.id());
    int node = known != null && shard.replicas().contains(known) ? known : shard.preferredLeader();
    boolean failed = witness.hasFailed(node) || platform.network().isBroken(node);
    send(client, request, failed ? replicaAfter(node, shard) : node);
  }

  private void send(Link client, ShardRequest request, int node) {
    long epoch = epochs.getOrDefault(node, UNKNOWN_EPOCH);
    Trip trip = new Trip(client, request, node, now());
    trip.unserved = epoch == UNKNOWN_EPOCH ? request : null;
    trips.put(++lastNumber, trip);
    platform.network().send(node, new RouteMessage.Ask(boot, lastNumber, epoch, request));
  }

  void receive(RouteMessage.WrongEpoch refusal) {
    Trip trip = refusal.boot() == boot ? trips.remove(refusal.number()) : null;
    if (trip == null) {
      return;
    }
    epochs.put(trip.node, refusal.epoch());
    if (trip.unserved != null) {
      send(trip.client, trip.unserved, trip.node);
    } else {
      turnBack(trip, trip.node, 0);
    }
  }

  void receive(RouteMessage.Answer answer) {
    Trip trip = answer.boot() == boot ? trips.remove(answer.number()) : null;
    if (trip == null) {
      return;
    }
    if (answer.reply() instanceof Refusal.Redirect redirect) {
      turnBack(trip, redirect.leader(), redirect.mapVersion());
    } else {
      trip.client.send(answer.reply());
    }
  }

  void receive(RouteMessage.Holding holding) {
    for (long number : holding.numbers()) {
      Trip trip = trips.get(number);
      if (trip != null && holding.boot() == boot) {
        trip.heardAtMillis = now();
      }
    }
  }

  void tick() {
    if (trips.isEmpty() || now() < checkAtMillis) {
      return;
    }
    checkAtMillis = now() + CHECK_MILLIS;
    Map<Integer, List<Long>> slowByNode = new TreeMap<>();
    List<Trip> lost = new ArrayList<>();
    // The client sends nothing more until all are back, so the later ones do not wait their turn.
    Set<Integer> silent =
        trips.values().stream()
            .filter(trip -> now() - trip.heardAtMillis >= SILENCE_MILLIS)
            .map(trip -> trip.node)
            .collect(Collectors.toSet());
    for (var each = trips.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Long, Trip> entry = each.next();
      Trip trip = entry.getValue();
      long silentMillis = now() - trip.heardAtMillis;
      if (silent.contains(trip.node) || platform.network().isBroken(trip.node)) {
        lost.add(trip);
        each.remove();
      } else if (silentMillis >= CHECK_MILLIS) {
        slowByNode.computeIfAbsent(trip.node, _ -> new ArrayList<>()).add(entry.getKey());
      }
    }
    lost.forEach(trip -> turnBack(trip, 0, 0));
    slowByNode.forEach(
        (node, numbers) -> platform.network().send(node, new RouteMessage.Check(boot, numbers)));
  }

  /** With no leader named, the next replica is tried, which will know of one or become it. */
  private void turnBack(Trip trip, int named, long mapVersion) {
    ClusterMap.Shard shard = topology.get().shard(trip.shard);
    if (shard != null) {
      leaders.put(trip.shard, named != 0 ? named : replicaAfter(trip.node, shard));
    }
    trip.client.send(tryAgain(trip.requestId, mapVersion));
  }

  private static int replicaAfter(int node, ClusterMap.Shard shard) {
    List<Integer> replicas = shard.replicas();
    return replicas.get((replicas.indexOf(node) + 1) % replicas.size());
  }

  private Refusal tryAgain(long requestId, long mapVersion) {
    return new Refusal.Redirect(
        requestId, platform.self(), Math.max(mapVersion, topology.get().map().version()));
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}
