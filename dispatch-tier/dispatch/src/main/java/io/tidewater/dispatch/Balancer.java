package io.tidewater.dispatch;

import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Hunger;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Brings workers to jobs where a queue has several dispatchers. One whose jobs wait tells the
 * others. Nothing is said while all keep up.
 *
 * <p>Every shard has the same mix of jobs, so a dispatcher in need is owed as many workers for each
 * shard as the others have, however busy they are. Beyond that it gets those that are idle. For a
 * type with no worker at all it also gets one that has had its turn.
 */
final class Balancer {
  private static final long TELL_EVERY = 50 * Nanos.MILLI;
  private static final long HUNGRY_AFTER = 20 * Nanos.MILLI;
  private static final int TYPES_TOLD_MAX = 256;

  /** A worker stays until the jobs that it came for are fetched, and every peer has been heard. */
  private static final long STAY_MIN = TELL_EVERY + 10 * Nanos.MILLI;

  /** A worker that is needed in two places divides its time in turns of this length. */
  private static final long TURN = 400 * Nanos.MILLI;

  /** Slots that were short this recently are not spare, though they may be free. */
  private static final long SATED_AFTER = Nanos.SECOND;

  /** A peer's hunger, kept until it is told again. */
  private record Want(int node, long until) {}

  private final int self;
  private final Network network;
  private final Catalog catalog;
  private final Takers takers;
  private final Map<Pool, Want> pollsWanted = new LinkedHashMap<>();
  private final Map<Pool, Want> nextStops = new LinkedHashMap<>();
  private long toldAt = Nanos.NEVER;
  private int timesTold;

  Balancer(int self, Network network, Catalog catalog, Takers takers) {
    this.self = self;
    this.network = network;
    this.catalog = catalog;
    this.takers = takers;
  }

  void tick(long now) {
    pollsWanted.values().removeIf(want -> want.until() < now);
    nextStops.values().removeIf(want -> want.until() < now);
    pollsWanted.forEach((pool, want) -> redirectPolls(pool, want.node(), now));
    if (now - toldAt >= TELL_EVERY) {
      toldAt = now;
      timesTold++;
      for (JobQueue queue : catalog.queues()) {
        // In a narrow queue every worker already comes to the first.
        if (queue.peers.wide() || queue.peers.first() != self) {
          tell(queue, now);
        }
      }
    }
  }

  void receive(int from, Hunger hunger, long now) {
    JobQueue queue = catalog.find(hunger.queue());
    if (queue == null || !queue.peers.nodes().contains(from)) {
      return;
    }
    for (Pool pool : queue.pools.values()) {
      String type =
          Stream.concat(hunger.stranded().stream(), hunger.types().stream())
              .filter(pool::handles)
              .findFirst()
              .orElse(null);
      if (type != null && pool.key.polled()) {
        pollsWanted.put(pool, new Want(from, now + 2 * TELL_EVERY));
      } else if (type != null && queue.peers.wide()) {
        moveWorkers(pool, type, from, hunger, now);
      }
    }
  }

  private void tell(JobQueue queue, long now) {
    Map<Integer, List<String>> bySupply = new TreeMap<>();
    List<String> stranded = new ArrayList<>();
    int shards = shardsOf(queue);
    for (JobType type : queue.types.values()) {
      if (isHungry(type, now)) {
        queue.hungryAt = now;
        if (!type.hasTakers()) {
          stranded.add(type.name);
        } else if (!type.claims.stream().allMatch(claim -> claim.pool.controller.isHoldingBack())) {
          int supply = supplyOf(type.claims.stream().map(claim -> claim.pool), shards);
          bySupply.computeIfAbsent(supply, _ -> new ArrayList<>()).add(type.name);
        }
      }
    }
    if (!stranded.isEmpty()) {
      tellPeers(queue, Hunger.of(queue.name, List.of(), nextPartOf(stranded), 0));
    }
    bySupply.forEach((supply, types) ->
        tellPeers(queue, Hunger.of(queue.name, nextPartOf(types), List.of(), supply)));
  }

  private List<String> nextPartOf(List<String> types) {
    int from = timesTold % Math.ceilDiv(types.size(), TYPES_TOLD_MAX) * TYPES_TOLD_MAX;
    return List.copyOf(types.subList(from, Math.min(from + TYPES_TOLD_MAX, types.size())));
  }

  private void tellPeers(JobQueue queue, Hunger hunger) {
    for (int node : queue.peers.nodes()) {
      if (node != self) {
        network.send(node, hunger);
      }
    }
  }

  private static int supplyOf(Stream<Pool> pools, int shards) {
    long workers =
        pools.filter(pool -> !pool.key.polled()).mapToLong(pool -> pool.takers.size()).sum();
    return (int) Math.min(Integer.MAX_VALUE, workers * Hunger.SHARDS / shards);
  }

  private static int shardsOf(JobQueue queue) {
    return Math.max(1, queue.fedBy.cardinality());
  }

  private static boolean isHungry(JobType type, long now) {
    if (type.policy.paused() || (type.buffered == 0 && type.backlog.isEmpty())) {
      return false;
    }
    if (!type.hasTakers()) {
      return true;
    }
    return type.waitedFor(now) > HUNGRY_AFTER
        && type.canStart(now)
        && type.claims.stream().anyMatch(claim -> claim.flow.isWaiting());
  }

  private void redirectPolls(Pool pool, int node, long now) {
    if (!pool.controller.hasWaiters() && pool.queue.openPulls == 0) {
      for (Taker poll : pool.freeTakers((pool.freeSlots + 1) / 2)) {
        takers.dismiss(poll, new Refusal.Redirect(poll.id, node, 0), now);
      }
    }
  }

  private void moveWorkers(Pool pool, String type, int node, Hunger hunger, long now) {
    boolean stranded = hunger.stranded().contains(type);
    if (stranded
        && pool.takers.size() < pool.queue.peers.nodes().size()
        && !isNextStop(pool, node, now)) {
      return;
    }
    List<Taker> movers = beyondShare(pool, type, hunger.supply());
    if (movers.isEmpty() && (stranded || now - pool.queue.hungryAt > SATED_AFTER)) {
      movers = idleIn(pool, hunger.supply());
    }
    long stayMin = STAY_MIN;
    if (movers.isEmpty() && stranded && !pool.takers.isEmpty()) {
      movers = List.of(pool.takers.getFirst());
      stayMin = TURN;
    }
    for (Taker taker : movers) {
      if (now - taker.admittedAt >= stayMin) {
        takers.dismiss(taker, new WorkerReply.Move(taker.id, node), now);
      }
    }
  }

  /** Too few workers for all go round in a ring, or the peers that ask first would get them all. */
  private boolean isNextStop(Pool pool, int node, long now) {
    Want next = nextStops.get(pool);
    if (next != null && stepsTo(next.node(), pool.queue) < stepsTo(node, pool.queue)) {
      return false;
    }
    nextStops.put(pool, new Want(node, now + 2 * TELL_EVERY));
    return true;
  }

  private int stepsTo(int node, JobQueue queue) {
    List<Integer> ring = queue.peers.nodes();
    return Math.floorMod(ring.indexOf(node) - ring.indexOf(self), ring.size());
  }

  /** A step towards the peer's supply, small enough that all its peers can take it at once. */
  private static List<Taker> beyondShare(Pool pool, String type, int theirs) {
    int shards = shardsOf(pool.queue);
    long mine = supplyOf(pool.queue.pools.values().stream().filter(p -> p.handles(type)), shards);
    if (mine <= theirs + theirs / 16L) {
      return List.of();
    }
    int steps = Math.max(3, pool.queue.peers.nodes().size());
    long count = pool.takers.size() * (mine - theirs) / mine / steps;
    // Those with the fewest jobs to finish are of use soonest.
    return pool.takers.stream()
        .sorted(Comparator.comparingInt(taker -> taker.busy))
        .limit(count)
        .toList();
  }

  /** A quarter of what the pool can spare, and no more than doubles what the peer has. */
  private static List<Taker> idleIn(Pool pool, int theirs) {
    if (pool.controller.hasWaiters() || pool.queue.openPulls > 0) {
      return List.of();
    }
    List<Taker> idle = pool.freeTakers(Math.ceilDiv(pool.freeSlots - pool.running / 2, 4));
    return idle.subList(0, Math.min(idle.size(), 1 + theirs / Hunger.SHARDS));
  }
}
