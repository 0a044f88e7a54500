package io.tidewater.dispatch;

import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Hunger;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Brings workers to jobs where a queue has several dispatchers. One whose jobs wait tells the
 * others, and they send it workers that they can spare. Nothing is said while all keep up.
 */
final class Balancer {
  private static final long TELL_EVERY = 50 * Nanos.MILLI;
  private static final long HUNGRY_AFTER = 20 * Nanos.MILLI;
  private static final int TYPES_TOLD_MAX = 256;

  /** A worker stays at least this long, so that the jobs that it came for can be fetched. */
  private static final long STAY_MIN = 40 * Nanos.MILLI;

  /** A worker that is needed in two places divides its time in turns of this length. */
  private static final long TURN = 400 * Nanos.MILLI;

  /** A peer's hunger, kept for the polls that arrive before it is told again. */
  private record Want(int node, long until) {}

  private final int self;
  private final Network network;
  private final Catalog catalog;
  private final Workers workers;
  private final Map<Pool, Want> pollsWanted = new LinkedHashMap<>();
  private long toldAt = Nanos.NEVER;
  private int timesTold;

  Balancer(int self, Network network, Catalog catalog, Workers workers) {
    this.self = self;
    this.network = network;
    this.catalog = catalog;
    this.workers = workers;
  }

  void tick(long now) {
    pollsWanted.values().removeIf(want -> want.until() < now);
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
    int slots = Math.ceilDiv(hunger.slots(), Math.max(1, queue.peers.nodes().size() - 1));
    for (Pool pool : queue.pools.values()) {
      boolean stranded = hunger.stranded().stream().anyMatch(pool::handles);
      if (!stranded && hunger.types().stream().noneMatch(pool::handles)) {
        continue;
      }
      if (pool.key.polled()) {
        pollsWanted.put(pool, new Want(from, now + 2 * TELL_EVERY));
      } else if (queue.peers.wide()) {
        moveWorkers(pool, from, slots, stranded, now);
      }
    }
  }

  private void tell(JobQueue queue, long now) {
    List<JobType> hungry = new ArrayList<>();
    for (JobType type : queue.types.values()) {
      if (isHungry(type, now)) {
        hungry.add(type);
      }
    }
    if (hungry.isEmpty()) {
      return;
    }
    List<String> types = new ArrayList<>();
    List<String> stranded = new ArrayList<>();
    int slots = 0;
    int part = timesTold % Math.ceilDiv(hungry.size(), TYPES_TOLD_MAX);
    int from = part * TYPES_TOLD_MAX;
    for (JobType type : hungry.subList(from, Math.min(from + TYPES_TOLD_MAX, hungry.size()))) {
      (type.hasTakers() ? types : stranded).add(type.name);
      slots += Math.max(1, type.buffered);
    }
    var hunger = new Hunger(queue.name, types, stranded, slots);
    for (int node : queue.peers.nodes()) {
      if (node != self) {
        network.send(node, hunger);
      }
    }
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
        && type.claims.stream().anyMatch(claim -> claim.lane != null);
  }

  private void redirectPolls(Pool pool, int node, long now) {
    if (pool.lanes.isEmpty() && pool.queue.openPulls == 0) {
      for (Taker poll : pool.freeTakers((pool.freeSlots + 1) / 2)) {
        workers.dismiss(poll, new Refusal.Redirect(poll.id, node, 0), now);
      }
    }
  }

  /** Idle workers go. For a type that has no worker at all, so does one that has had its turn. */
  private void moveWorkers(Pool pool, int node, int slots, boolean stranded, long now) {
    boolean idle = pool.lanes.isEmpty() && pool.queue.openPulls == 0;
    List<Taker> movers =
        idle ? pool.freeTakers(Math.min(slots, (pool.freeSlots + 3) / 4)) : List.of();
    long stayMin = STAY_MIN;
    if (movers.isEmpty() && stranded && !pool.takers.isEmpty()) {
      movers = List.of(pool.takers.getFirst());
      stayMin = TURN;
    }
    for (Taker taker : movers) {
      if (now - taker.openedAt >= stayMin) {
        workers.dismiss(taker, new WorkerReply.Move(taker.id, node), now);
      }
    }
  }
}
