package io.tidewater.dispatch.peers;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Peers;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.worker.Takers;
import io.tidewater.platform.Network;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.DispatchMessage.Need;
import io.tidewater.protocol.message.DispatchMessage.Restarted;
import io.tidewater.protocol.message.DispatchMessage.Shortage;
import io.tidewater.protocol.message.DispatchMessage.Transfer;
import io.tidewater.protocol.message.DispatchMessage.Transfers;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Brings workers to jobs where a queue has several dispatchers. One whose jobs wait tells the
 * queue's {@link WorkerPlacer}, and the others send workers where that says. Nothing is said while
 * all keep up.
 *
 * <p>Every shard has the same mix of jobs, so a dispatcher in need is owed as many workers for each
 * shard as the others have, however busy they are. Beyond that it gets those that are idle. For a
 * type with no worker at all it also gets one that has had its turn.
 */
public final class Balancer {
  private static final long TELL_EVERY = WorkerPlacer.ROUND;
  private static final long HUNGRY_AFTER = 20 * Nanos.MILLI;
  private static final int TYPES_TOLD_MAX = 256;
  private static final int SUPPLY_SHARDS = 1_000;

  /** A queue with more is looked at less often, or that would take the whole thread. */
  private static final int TYPES_LOOKED_AT_PER_ROUND = 8_192;

  /** After so many shortages that go unanswered, the next peer is told as well. */
  private static final int MISSES_A_PLACER = 3;

  /** A worker stays until the jobs that it came for are fetched, and every peer has been heard. */
  private static final long STAY_MIN = TELL_EVERY + 10 * Nanos.MILLI;

  /** A worker that is needed in two places divides its time in turns of this length. */
  private static final long TURN = 400 * Nanos.MILLI;

  /** Slots that were short this recently are not spare, though they may be free. */
  private static final long SATED_AFTER = Nanos.SECOND;

  /** By now the kernel's probes have shown every worker that its old connection is dead. */
  private static final long RESTART_NOTICED = 10 * Nanos.SECOND;

  /** Workers that have not shown up at a peer after this long are not awaited. */
  private static final long JOURNEY_MAX = Nanos.SECOND;

  /** Workers are on their way to a peer, which had this supply without them. */
  private record Gift(int supply, long at) {}

  private record Route(Pool from, int to) {}

  /** A peer's call for polls, kept until it is told again. */
  private record Want(int node, long until) {}

  private final int self;
  private final Network network;
  private final Catalog catalog;
  private final Takers takers;
  private final Map<Pool, Want> pollsWanted = new LinkedHashMap<>();
  private final Map<Route, Gift> gifts = new HashMap<>();
  private final WorkerPlacer placer;

  /** For the queues that are short. It rests at the first miss of the placer that answers. */
  private final Map<JobQueue, Integer> misses = new HashMap<>();

  private long toldAt = Nanos.NEVER;
  private int rounds;

  public Balancer(int self, Network network, Catalog catalog, Takers takers) {
    this.self = self;
    this.network = network;
    this.catalog = catalog;
    this.takers = takers;
    placer = new WorkerPlacer(network, catalog::peersOf);
  }

  public void tick(long now) {
    pollsWanted.values().removeIf(want -> want.until() < now);
    gifts.values().removeIf(gift -> now - gift.at() > JOURNEY_MAX);
    placer.tick(now);
    pollsWanted.forEach((pool, want) -> redirectPolls(pool, want.node(), now));
    if (now - toldAt >= TELL_EVERY) {
      toldAt = now;
      rounds++;
      misses.keySet().removeIf(queue -> now - queue.hungryAt() > SATED_AFTER);
      for (JobQueue queue : catalog.queues()) {
        if (now < RESTART_NOTICED && !queue.restartTold() && !queue.types().isEmpty()) {
          tellOfRestart(queue);
        }
        int everyRounds = 1 + queue.types().size() / TYPES_LOOKED_AT_PER_ROUND;
        // In a narrow queue every worker already comes to the first.
        if ((queue.peers().wide() || queue.peers().first() != self) && rounds % everyRounds == 0) {
          tell(queue, rounds / everyRounds, now);
        }
      }
    }
  }

  /**
   * Precedes the catalog's change. Polls of a queue that leaves this node go on together, and not
   * each when its wait ends.
   */
  public void topologyChanged(Topology next, long now) {
    for (JobQueue queue : catalog.queues()) {
      List<Taker> polls =
          queue.pools().values().stream()
              .filter(pool -> pool.key().polled())
              .flatMap(pool -> pool.takers().stream())
              .toList();
      if (!polls.isEmpty() && queue.peers().nodes().contains(self)) {
        Peers peers = Peers.of(next, queue.name());
        if (!peers.nodes().contains(self)) {
          long version = next.map().version();
          polls.forEach(poll ->
              takers.dismiss(poll, new Refusal.Redirect(poll.id(), peers.first(), version), now));
        }
      }
    }
  }

  private void tellOfRestart(JobQueue queue) {
    queue.markRestartTold();
    queue.peers().firstTwo().stream()
        .filter(node -> node != self)
        .forEach(node -> network.send(node, new Restarted(queue.name())));
  }

  public void receive(int from, Restarted restarted) {
    JobQueue queue = catalog.find(restarted.queue());
    if (queue != null) {
      queue.pools().values().stream()
          .flatMap(pool -> pool.takers().stream())
          .map(taker -> taker.worker())
          .distinct()
          .forEach(worker -> worker.link().send(new WorkerReply.Recheck(0, from)));
    }
  }

  public void receive(int from, Shortage shortage, long now) {
    placer.receive(from, shortage, now);
  }

  public void receive(int from, Transfers order, long now) {
    JobQueue queue = catalog.find(order.queue());
    if (queue == null || !queue.peers().nodes().contains(from)) {
      return;
    }
    int placerRank = queue.peers().nodes().indexOf(from);
    misses.computeIfPresent(queue, (_, count) -> Math.min(count, placerRank * MISSES_A_PLACER));
    for (Pool pool : queue.pools().values()) {
      for (Transfer transfer : order.transfers()) {
        String type =
            transfer.need().types().stream().filter(pool::handles).findFirst().orElse(null);
        if (type != null && queue.peers().nodes().contains(transfer.node())) {
          if (pool.key().polled()) {
            pollsWanted.put(pool, new Want(transfer.node(), now + 2 * TELL_EVERY));
          } else if (queue.peers().wide()) {
            moveWorkers(pool, type, transfer, now);
          }
          break;
        }
      }
    }
  }

  private void tell(JobQueue queue, int turn, long now) {
    boolean noneStranded = queue.pools().values().stream().anyMatch(Pool::takesEveryType);
    if (noneStranded
        && queue.pools().values().stream().noneMatch(pool -> pool.controller().hasWaiters())) {
      return;
    }
    Map<Integer, List<String>> bySupply = new TreeMap<>();
    List<String> stranded = new ArrayList<>();
    int shards = shardsOf(queue);
    boolean noneNeeded =
        noneStranded
            && queue.pools().values().stream().allMatch(pool -> pool.controller().isHoldingBack());
    for (JobType type : queue.types().values()) {
      if ((!noneStranded || type.hasJobs()) && isHungry(type, now)) {
        queue.askedForWorkers(now);
        if (noneNeeded) {
          return;
        }
        if (!type.hasTakers()) {
          stranded.add(type.name());
        } else if (!isHeldBack(type)) {
          long workers = 0;
          for (Claim claim : type.claims()) {
            workers += workersOf(claim.pool());
          }
          int supply = supplyOf(workers, shards);
          bySupply.computeIfAbsent(supply, _ -> new ArrayList<>()).add(type.name());
        }
      }
    }
    if (stranded.isEmpty() && bySupply.isEmpty()) {
      return;
    }
    List<Need> needs = new ArrayList<>();
    bySupply.forEach((supply, types) -> needs.add(new Need(partOf(types, turn), supply)));
    var shortage = new Shortage(queue.name(), partOf(stranded, turn), needs);
    int placers = Math.ceilDiv(misses.merge(queue, 1, Integer::sum), MISSES_A_PLACER);
    queue.peers().nodes().stream().limit(placers).forEach(node -> network.send(node, shortage));
  }

  private static List<String> partOf(List<String> types, int turn) {
    int from = turn % Math.max(1, Math.ceilDiv(types.size(), TYPES_TOLD_MAX)) * TYPES_TOLD_MAX;
    return List.copyOf(types.subList(from, Math.min(from + TYPES_TOLD_MAX, types.size())));
  }

  private static boolean isHeldBack(JobType type) {
    for (Claim claim : type.claims()) {
      if (!claim.pool().controller().isHoldingBack()) {
        return false;
      }
    }
    return true;
  }

  private static long workersOf(Pool pool) {
    return pool.key().polled() ? 0 : pool.takers().size();
  }

  private static int supplyOf(long workers, int shards) {
    return (int) Math.min(Integer.MAX_VALUE, workers * SUPPLY_SHARDS / shards);
  }

  private static int shardsOf(JobQueue queue) {
    return Math.max(1, queue.fedBy().cardinality());
  }

  private static boolean isHungry(JobType type, long now) {
    if (type.policy().paused() || (!type.hasJobs() && !type.hasBacklog())) {
      return false;
    }
    if (!type.hasTakers()) {
      return true;
    }
    if (type.waitedFor(now) > HUNGRY_AFTER && type.canStart(now)) {
      for (Claim claim : type.claims()) {
        if (claim.flow().isWaiting()) {
          return true;
        }
      }
    }
    return false;
  }

  private void redirectPolls(Pool pool, int node, long now) {
    if (!pool.controller().hasWaiters() && pool.queue().openPulls() == 0) {
      for (Taker poll : pool.freeTakers((pool.freeSlots() + 1) / 2)) {
        takers.dismiss(poll, new Refusal.Redirect(poll.id(), node, 0), now);
      }
    }
  }

  private void moveWorkers(Pool pool, String type, Transfer transfer, long now) {
    boolean stranded = transfer.stranded();
    // A lagging peer is slow to count its newcomers, and would be sent far too many meanwhile.
    var route = new Route(pool, transfer.node());
    Gift last = gifts.get(route);
    if (!stranded && last != null && last.supply() >= transfer.need().supply()) {
      return;
    }
    List<Taker> movers = beyondShare(pool, type, transfer);
    if (movers.isEmpty() && (stranded || now - pool.queue().hungryAt() > SATED_AFTER)) {
      movers = idleIn(pool, transfer.need().supply());
    }
    long stayMin = STAY_MIN;
    if (movers.isEmpty() && stranded && !pool.takers().isEmpty()) {
      movers = List.of(pool.takers().getFirst());
      stayMin = TURN;
    }
    for (Taker taker : movers) {
      if (now - taker.admittedAt() >= stayMin) {
        takers.dismiss(taker, new WorkerReply.Move(taker.id(), transfer.node()), now);
        gifts.put(route, new Gift(transfer.need().supply(), now));
      }
    }
  }

  /** A step towards the peer's supply, small enough that all its donors can take it at once. */
  private static List<Taker> beyondShare(Pool pool, String type, Transfer transfer) {
    int theirs = transfer.need().supply();
    int shards = shardsOf(pool.queue());
    long workers =
        pool.queue().pools().values().stream()
            .filter(each -> each.handles(type))
            .mapToLong(Balancer::workersOf)
            .sum();
    long mine = supplyOf(workers, shards);
    if (!WorkerPlacer.isWellAbove(mine, theirs)) {
      return List.of();
    }
    int steps = Math.max(3, transfer.donors() + 1);
    long count = pool.takers().size() * (mine - theirs) / mine / steps;
    // Those with the fewest jobs to finish are of use soonest.
    return pool.takers().stream()
        .sorted(Comparator.comparingInt(taker -> taker.busy()))
        .limit(count)
        .toList();
  }

  /** A quarter of what the pool can spare, and no more than doubles what the peer has. */
  private static List<Taker> idleIn(Pool pool, int theirs) {
    if (pool.controller().hasWaiters() || pool.queue().openPulls() > 0) {
      return List.of();
    }
    List<Taker> idle = pool.freeTakers(Math.ceilDiv(pool.freeSlots() - pool.running() / 2, 4));
    return idle.subList(0, Math.min(idle.size(), 1 + theirs / SUPPLY_SHARDS));
  }
}
