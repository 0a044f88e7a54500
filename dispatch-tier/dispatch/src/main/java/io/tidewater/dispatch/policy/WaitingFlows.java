package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.BEHIND;
import static io.tidewater.dispatch.policy.Times.LASTING;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The types that wait for a pool's slots, in order within each tier. */
final class WaitingFlows<D extends Demand> {
  /** A flow's place. Its ranks must not change while it is there. */
  static final class Place {
    private @Nullable Tier tier;
    private double rank;
    private double tieRank;
    private double cost;
    private boolean starved;

    /** Slot time used over weight, on the pool's virtual clock. */
    private double virtualTime;

    /** Null if it is not waiting. */
    @Nullable Tier tier() {
      return tier;
    }
  }

  private final Map<Tier, SortedSet<Flow<D>>> tiers = new EnumMap<>(Tier.class);
  private final Shares shares;
  private final Slowdown slowdown;
  private int count;
  private int countShared;
  private double virtualTime;

  WaitingFlows(Shares shares, Slowdown slowdown) {
    this.shares = shares;
    this.slowdown = slowdown;
  }

  int count() {
    return count;
  }

  int countShared() {
    return countShared;
  }

  int countIn(Tier tier) {
    SortedSet<Flow<D>> flows = tiers.get(tier);
    return flows == null ? 0 : flows.size();
  }

  @Nullable Flow<D> first(Tier tier) {
    return countIn(tier) == 0 ? null : flowsIn(tier).first();
  }

  Collection<Flow<D>> in(Tier tier) {
    return countIn(tier) == 0 ? List.of() : flowsIn(tier);
  }

  List<Flow<D>> all() {
    List<Flow<D>> all = new ArrayList<>(count);
    tiers.forEach((tier, flows) -> all.addAll(tier == Tier.CATCHING_UP ? List.of() : flows));
    return all;
  }

  /** Whether it waits in that tier, and neither time nor more jobs have changed its rank. */
  boolean holds(Flow<D> flow, @Nullable Tier tier, long now) {
    Place place = flow.place();
    if (tier != place.tier || tier == null) {
      return tier == place.tier;
    }
    return tier == Tier.UNTRIED
        ? place.rank == -flow.demand().jobs()
        : !tier.isShared() || place.starved == isStarved(flow, now);
  }

  void add(Flow<D> flow, Tier tier, long now) {
    Conduct conduct = flow.conduct();
    Place place = flow.place();
    double weight = flow.demand().weight();
    boolean modest = conduct.running() < shares.assured();
    place.cost = (conduct.running() + 1) * conduct.habit() / weight;
    place.rank = place.cost;
    place.tieRank = (double) (now - flow.demand().waitedFor(now));
    if (tier == Tier.UNTRIED) {
      // A try does the most good for a busy type, and a recent completion is a good sign.
      place.rank = -flow.demand().jobs();
      place.tieRank = (double) -conduct.onTimeAt();
    } else if (tier == Tier.TRIAL) {
      // An old backlog must not push ahead of jobs that can still start in time.
      boolean old = flow.demand().waitedFor(now) > LASTING;
      double since = old ? conduct.startedAt() + LASTING : place.tieRank;
      place.rank = since + conduct.suspicion(slowdown.lineLength(now), now) * BEHIND;
    } else if (tier.isShared()) {
      // Fewest slots first. With more types than slots most hold none, and past use decides.
      // It owes one job at most, since what it used while there was plenty cost nobody anything.
      place.virtualTime =
          Math.clamp(place.virtualTime, virtualTime, virtualTime + conduct.recentRun() / weight);
      place.starved = isStarved(flow, now);
      place.rank = modest && place.starved ? 0 : conduct.running() / weight;
      place.tieRank = place.virtualTime;
      countShared++;
    }
    place.tier = tier;
    flowsIn(tier).add(flow);
    // Among a few, its fair share is enough.
    if (tier == Tier.BACKLOG && (modest || Shares.assuredOf(count) > 0)) {
      flowsIn(Tier.CATCHING_UP).add(flow);
    }
    count++;
  }

  void remove(Flow<D> flow) {
    Tier tier = flow.place().tier;
    if (tier != null) {
      flowsIn(tier).remove(flow);
      if (tier == Tier.BACKLOG) {
        flowsIn(Tier.CATCHING_UP).remove(flow);
      }
      flow.place().tier = null;
      count--;
      countShared -= tier.isShared() ? 1 : 0;
    }
  }

  void tookItsShare(Flow<D> flow) {
    virtualTime = Math.max(virtualTime, flow.place().virtualTime);
  }

  void used(Flow<D> flow, long run) {
    flow.place().virtualTime += run / flow.demand().weight();
  }

  static int byRank(Flow<?> a, Flow<?> b) {
    if (a.place().rank != b.place().rank) {
      return a.place().rank < b.place().rank ? -1 : 1;
    }
    int byTie = Double.compare(a.place().tieRank, b.place().tieRank);
    return byTie != 0 ? byTie : Long.compare(a.id(), b.id());
  }

  private static int byCost(Flow<?> a, Flow<?> b) {
    return a.place().cost != b.place().cost
        ? Double.compare(a.place().cost, b.place().cost)
        : byRank(a, b);
  }

  /** Such a type goes next, however many slots its long jobs hold. */
  private static boolean isStarved(Flow<?> flow, long now) {
    return now - flow.conduct().startedAt() > LASTING;
  }

  private SortedSet<Flow<D>> flowsIn(Tier tier) {
    return tiers.computeIfAbsent(tier, WaitingFlows::newLine);
  }

  private static <D extends Demand> SortedSet<Flow<D>> newLine(Tier tier) {
    Comparator<Flow<D>> order =
        tier == Tier.CATCHING_UP ? WaitingFlows::byCost : WaitingFlows::byRank;
    return new TreeSet<>(order);
  }
}
