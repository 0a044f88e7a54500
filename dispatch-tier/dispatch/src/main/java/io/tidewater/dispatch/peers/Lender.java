package io.tidewater.dispatch.peers;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Peers;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.worker.Takers;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.DispatchMessage.Need;
import io.tidewater.protocol.message.DispatchMessage.Shortage;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends workers away from their seats, to the peers whose {@link Shortages} it hears of.
 *
 * <p>Every shard has the same mix of jobs, so a peer in need is owed as many workers for each shard
 * as this dispatcher has, however busy they are. Beyond that it gets those that are idle. For a
 * type with no worker at all it also gets one that has had its turn.
 */
public final class Lender {
  private static final int SUPPLY_SHARDS = 1_000;

  /** A dispatcher with a sixteenth more than another does not make that up. */
  private static final int TOLERANCE = 16;

  /** A worker stays until the jobs that it came for are fetched, and every peer has been heard. */
  private static final long STAY_MIN = Shortages.ROUND + 10 * Nanos.MILLI;

  /** A worker that is needed in two places divides its time in turns of this length. */
  private static final long TURN = 400 * Nanos.MILLI;

  /** Slots that were short this recently are not spare, though they may be free. */
  private static final long SATED_AFTER = Nanos.SECOND;

  /** Workers that have not shown up at a peer after this long are not awaited. */
  private static final long JOURNEY_MAX = Nanos.SECOND;

  /** A peer's call for workers of any of these types. {@code distance} is along the ring. */
  private record Call(
      int node, int distance, List<String> types, int supply, boolean stranded, long until) {}

  private static final Comparator<Call> URGENCY =
      Comparator.comparing((Call call) -> !call.stranded())
          .thenComparingInt(Call::supply)
          .thenComparingInt(Call::distance);

  private static final class Calls {
    final List<Call> heard = new ArrayList<>();
    long nextRoundAt = Nanos.NEVER;
  }

  /** Workers are on their way to a peer, which had this supply without them. */
  private record Gift(int supply, long at) {}

  private record Route(Pool from, int to) {}

  /** A peer's call for polls, kept until it is told again. */
  private record Want(int node, long until) {}

  private final int self;
  private final Catalog catalog;
  private final Takers takers;
  private final Map<JobQueue, Calls> calls = new LinkedHashMap<>();
  private final Map<Pool, Want> pollsWanted = new LinkedHashMap<>();
  private final Map<Route, Gift> gifts = new HashMap<>();

  public Lender(int self, Catalog catalog, Takers takers) {
    this.self = self;
    this.catalog = catalog;
    this.takers = takers;
  }

  static long workersOf(Pool pool) {
    return pool.key().polled() ? 0 : pool.takers().size();
  }

  static int supplyOf(long workers, double shards) {
    return (int) (workers * SUPPLY_SHARDS / shards);
  }

  void hear(JobQueue queue, Shortage shortage, long now) {
    if (queue.pools().isEmpty()) {
      return;
    }
    List<Integer> ring = queue.peers().nodes();
    int node = shortage.origin();
    int distance = Math.floorMod(ring.indexOf(node) - ring.indexOf(self), ring.size());
    long until = now + Shortages.ROUND + Shortages.ROUND / 4;
    List<Call> heard = calls.computeIfAbsent(queue, _ -> new Calls()).heard;
    heard.removeIf(call -> call.node() == node && (call.stranded() || !shortage.needs().isEmpty()));
    if (!shortage.stranded().isEmpty()) {
      heard.add(new Call(node, distance, shortage.stranded(), 0, true, until));
    }
    for (Need need : shortage.needs()) {
      heard.add(new Call(node, distance, need.types(), need.supply(), false, until));
    }
  }

  public void tick(long now) {
    pollsWanted.values().removeIf(want -> want.until() < now);
    gifts.values().removeIf(gift -> now - gift.at() > JOURNEY_MAX);
    calls.entrySet().removeIf(entry -> !answer(entry.getKey(), entry.getValue(), now));
    pollsWanted.forEach((pool, want) -> redirectPolls(pool, want.node(), now));
  }

  /**
   * Precedes the catalog's change. Polls of a queue that leaves this node go on together, and not
   * each when its wait ends.
   */
  public void topologyChanged(Topology next, long now) {
    for (JobQueue queue : catalog.queues()) {
      tellOfMoveAtStandby(queue, next);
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

  /**
   * A narrow queue's workers watch the map at its dispatcher. If that has frozen, an idle one would
   * not learn until its next probe that the queue has gone to a third node.
   */
  private void tellOfMoveAtStandby(JobQueue queue, Topology next) {
    Peers before = queue.peers();
    if (queue.pools().isEmpty() || before.wide() || before.first() == self) {
      return;
    }
    int first = Peers.of(next, queue.name()).first();
    if (first != before.first() && first != self) {
      queue.pools().values().stream()
          .filter(pool -> !pool.key().polled())
          .flatMap(pool -> pool.takers().stream())
          .forEach(taker -> taker.worker().link().send(new WorkerReply.Recheck(0, self)));
    }
  }

  /** Once a round, each pool serves the most urgent call that it can. False once there is none. */
  private boolean answer(JobQueue queue, Calls open, long now) {
    if (now < open.nextRoundAt) {
      return true;
    }
    open.nextRoundAt = now + Shortages.ROUND;
    open.heard.removeIf(call -> call.until() < now);
    open.heard.sort(URGENCY);
    for (Pool pool : queue.pools().values()) {
      for (Call call : open.heard) {
        String type = call.types().stream().filter(pool::handles).findFirst().orElse(null);
        if (type != null) {
          if (pool.key().polled()) {
            pollsWanted.put(pool, new Want(call.node(), now + 2 * Shortages.ROUND));
          } else if (queue.peers().wide()) {
            moveWorkers(pool, type, call, now);
          }
          break;
        }
      }
    }
    return !open.heard.isEmpty();
  }

  private void redirectPolls(Pool pool, int node, long now) {
    if (!pool.controller().hasWaiters() && pool.queue().openPulls() == 0) {
      for (Taker poll : pool.freeTakers((pool.freeSlots() + 1) / 2)) {
        takers.dismiss(poll, new Refusal.Redirect(poll.id(), node, 0), now);
      }
    }
  }

  private void moveWorkers(Pool pool, String type, Call call, long now) {
    // A lagging peer is slow to count its newcomers, and would be sent far too many meanwhile.
    var route = new Route(pool, call.node());
    Gift last = gifts.get(route);
    boolean isAwaited = last != null && last.supply() >= call.supply();
    // In a hand-over the workers are a step ahead of the jobs or behind them, on purpose.
    List<Integer> handingOver = pool.queue().peers().handingOver();
    boolean isUnsettled = handingOver.contains(self) || handingOver.contains(call.node());
    if (!call.stranded() && (isAwaited || isUnsettled)) {
      return;
    }
    boolean isSated = now - pool.queue().hungryAt() > SATED_AFTER;
    List<Taker> movers = beyondShare(pool, type, call.supply());
    if (movers.isEmpty() && (call.stranded() || isSated)) {
      movers = idleIn(pool, call.supply());
    }
    long stayMin = STAY_MIN;
    if (movers.isEmpty() && call.stranded() && !pool.takers().isEmpty()) {
      movers = List.of(pool.takers().getFirst());
      stayMin = TURN;
    }
    for (Taker taker : movers) {
      if (now - taker.admittedAt() >= stayMin) {
        takers.dismiss(taker, new WorkerReply.Move(taker.id(), call.node()), now);
        gifts.put(route, new Gift(call.supply(), now));
      }
    }
  }

  /** A step towards the peer's supply, small enough that all who have heard can take it at once. */
  private List<Taker> beyondShare(Pool pool, String type, int theirs) {
    JobQueue queue = pool.queue();
    long workers =
        queue.pools().values().stream()
            .filter(each -> each.handles(type))
            .mapToLong(Lender::workersOf)
            .sum();
    long mine = supplyOf(workers, catalog.shardsFeeding(queue));
    if (mine <= theirs + theirs / TOLERANCE) {
      return List.of();
    }
    long surplus = pool.takers().size() * (mine - theirs) / mine;
    // Among many peers an even part of it is under one worker, so a large surplus gives one.
    boolean isLarge = surplus >= 3 && mine > theirs + theirs / 2;
    long count = Math.max(surplus / Math.max(3, queue.peers().width()), isLarge ? 1 : 0);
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
