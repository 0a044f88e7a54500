package io.tidewater.dispatch.peers;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Need;
import io.tidewater.protocol.message.DispatchMessage.Shortage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Tells a queue's other dispatchers that jobs wait here for workers, so that their {@link Lender}s
 * can send some. Seats give each dispatcher its share, so nothing is said while all keep up.
 *
 * <p>A shortage goes to one peer a round. That peer passes it to two more, each for half of those
 * that are left, unless it is short of the same workers itself. So a lone shortage reaches every
 * peer in a few hops, and one that all share costs each of them one message a round.
 */
public final class Shortages {
  static final long ROUND = 50 * Nanos.MILLI;

  private static final long HUNGRY_AFTER = 20 * Nanos.MILLI;
  private static final int STRANDED_TOLD_MAX = 256;
  private static final int NEEDS_TOLD_MAX = 8;
  private static final int TYPES_A_NEED_MAX = 64;

  /** However many dispatchers are short of different workers, each one's traffic has this bound. */
  private static final int PASSED_ON_A_ROUND_MAX = 8;

  /** A queue with more is looked at less often, or that would take the whole thread. */
  private static final int TYPES_LOOKED_AT_PER_ROUND = 8_192;

  /** Jobs that wait are news to a peer that needs a briefing, even if they need no workers. */
  private static final int ROUNDS_A_REMINDER = 5;

  /** A shortage comes and goes from round to round, and counts as shared for so many after. */
  private static final int ROUNDS_SHARED = 6;

  private record Group(int pool, int supply) {}

  private record ShortPool(String queue, int pool) {}

  private final int self;
  private final Network network;
  private final RandomGenerator random;
  private final Catalog catalog;
  private final Lender lender;

  /** In which round each was last short of workers. */
  private final Map<ShortPool, Integer> shortPools = new HashMap<>();

  private final Map<String, Integer> passedOn = new HashMap<>();
  private long toldAt = Nanos.NEVER;
  private int rounds;

  public Shortages(
      int self, Network network, RandomGenerator random, Catalog catalog, Lender lender) {
    this.self = self;
    this.network = network;
    this.random = random;
    this.catalog = catalog;
    this.lender = lender;
  }

  public void tick(long now) {
    if (now - toldAt < ROUND) {
      return;
    }
    toldAt = now;
    rounds++;
    passedOn.clear();
    shortPools.values().removeIf(round -> rounds - round > ROUNDS_SHARED);
    for (JobQueue queue : catalog.queues()) {
      int everyRounds = 1 + queue.types().size() / TYPES_LOOKED_AT_PER_ROUND;
      if (rounds % everyRounds == 0) {
        tell(queue, rounds / everyRounds, now);
      }
    }
  }

  public void receive(Shortage shortage, long now) {
    JobQueue queue = catalog.find(shortage.queue());
    List<Integer> ring =
        (queue != null ? queue.peers() : catalog.peersOf(shortage.queue())).nodes();
    if (!ring.contains(shortage.origin())) {
      return;
    }
    List<String> stranded = shortage.stranded();
    List<Need> needs = shortage.needs();
    if (queue != null) {
      lender.hear(queue, shortage, now);
      needs =
          needs.stream()
              .filter(need -> !shortPools.containsKey(new ShortPool(queue.name(), need.pool())))
              .toList();
      stranded = stranded.stream().filter(name -> !isStranded(queue, name, now)).toList();
    }
    if (shortage.onward() > 0
        && !(stranded.isEmpty() && needs.isEmpty())
        && passedOn.merge(shortage.queue(), 1, Integer::sum) <= PASSED_ON_A_ROUND_MAX) {
      var rest = new Shortage(shortage.queue(), shortage.origin(), 0, stranded, needs);
      List<Integer> others = backwardsFromHere(ring, shortage.origin());
      List<Integer> left = others.subList(0, Math.min(shortage.onward(), others.size()));
      send(rest, left.subList(0, left.size() / 2));
      send(rest, left.subList(left.size() / 2, left.size()));
    }
  }

  private void tell(JobQueue queue, int turn, long now) {
    List<String> stranded = new ArrayList<>();
    Map<Group, List<String>> groups = new LinkedHashMap<>();
    if (queue.peers().mayHaveWorkersBeside(self)) {
      findHungryTypes(queue, stranded, groups, now);
    }
    boolean reminds =
        turn % ROUNDS_A_REMINDER == 0
            && queue.pools().values().stream()
                .anyMatch(pool -> pool.running() > 0 && pool.controller().hasWaiters());
    if (stranded.isEmpty() && groups.isEmpty() && !reminds) {
      return;
    }
    groups
        .keySet()
        .forEach(group -> shortPools.put(new ShortPool(queue.name(), group.pool()), rounds));
    List<Need> needs = new ArrayList<>();
    for (Group group : partOf(List.copyOf(groups.keySet()), NEEDS_TOLD_MAX, random.nextInt())) {
      List<String> types = groups.getOrDefault(group, List.of());
      needs.add(
          new Need(
              group.pool(), partOf(types, TYPES_A_NEED_MAX, random.nextInt()), group.supply()));
    }
    List<String> named = partOf(stranded, STRANDED_TOLD_MAX, turn);
    List<Integer> others = backwardsFromHere(queue.peers().nodes(), self);
    if (others.isEmpty()) {
      return;
    }
    // Peers take turns to hear first, so that none can keep a shortage from the rest.
    int first =
        (groups.isEmpty() && stranded.isEmpty() ? turn / ROUNDS_A_REMINDER : turn) % others.size();
    List<Integer> rotated = new ArrayList<>(others.subList(first, others.size()));
    rotated.addAll(others.subList(0, first));
    send(new Shortage(queue.name(), self, 0, named, needs), rotated);
    if (!named.isEmpty() && first != 0) {
      // In this order each peer hears of the nearest that has no worker, so workers go round.
      send(new Shortage(queue.name(), self, 0, named, List.of()), others);
    }
  }

  private void findHungryTypes(
      JobQueue queue, List<String> stranded, Map<Group, List<String>> groups, long now) {
    boolean noneStranded = queue.pools().values().stream().anyMatch(Pool::takesEveryType);
    if (noneStranded
        && queue.pools().values().stream().noneMatch(pool -> pool.controller().hasWaiters())) {
      return;
    }
    boolean noneNeeded =
        noneStranded
            && queue.pools().values().stream().allMatch(pool -> pool.controller().isHoldingBack());
    double shards = catalog.shardsFeeding(queue);
    for (JobType type : queue.types().values()) {
      if ((!noneStranded || type.hasJobs()) && isHungry(type, now)) {
        queue.askedForWorkers(now);
        if (noneNeeded) {
          return;
        }
        Pool pool = poolInNeedOf(type);
        if (!type.hasTakers()) {
          stranded.add(type.name());
        } else if (pool != null) {
          long workers = 0;
          for (Claim claim : type.claims()) {
            workers += Lender.workersOf(claim.pool());
          }
          var group = new Group(pool.key().hashCode(), Lender.supplyOf(workers, shards));
          groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(type.name());
        }
      }
    }
  }

  /** Null if its pools all leave slots free on purpose, and so have no use for more. */
  private static @Nullable Pool poolInNeedOf(JobType type) {
    for (Claim claim : type.claims()) {
      if (!claim.pool().controller().isHoldingBack()) {
        return claim.pool();
      }
    }
    return null;
  }

  private static boolean isStranded(JobQueue queue, String name, long now) {
    return queue.recordsOf(name).anyMatch(type -> !type.hasTakers() && isHungry(type, now));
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

  /** To the first of these that can be reached, which is to pass it on to those after it. */
  private void send(Shortage shortage, List<Integer> nodes) {
    for (int i = 0; i < nodes.size(); i++) {
      boolean broken = network.isBroken(nodes.get(i));
      // Sending is also what mends a broken link.
      network.send(nodes.get(i), shortage.withOnward(broken ? 0 : nodes.size() - 1 - i));
      if (!broken) {
        return;
      }
    }
  }

  private List<Integer> backwardsFromHere(List<Integer> ring, int origin) {
    int here = Math.max(0, ring.indexOf(self));
    List<Integer> others = new ArrayList<>(ring.size());
    for (int step = 1; step <= ring.size(); step++) {
      int node = ring.get(Math.floorMod(here - step, ring.size()));
      if (node != self && node != origin) {
        others.add(node);
      }
    }
    return others;
  }

  private static <T> List<T> partOf(List<T> all, int size, int turn) {
    int from = Math.floorMod(turn, Math.max(1, Math.ceilDiv(all.size(), size))) * size;
    return List.copyOf(all.subList(from, Math.min(from + size, all.size())));
  }
}
