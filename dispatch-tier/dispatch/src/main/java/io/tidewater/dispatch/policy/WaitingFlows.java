package io.tidewater.dispatch.policy;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The types that wait for a pool's slots, in order within each tier. */
final class WaitingFlows<D extends Demand> {
  private final Map<Tier, SortedSet<Flow<D>>> tiers = new EnumMap<>(Tier.class);

  /** Some of the backlogs again, cheapest first. */
  private final TreeSet<Flow<D>> catchingUp =
      new TreeSet<>((a, b) ->
          a.catchUpRank != b.catchUpRank
              ? Double.compare(a.catchUpRank, b.catchUpRank)
              : compare(a, b));

  private int count;
  private double virtualTime;

  int count() {
    return count;
  }

  int countIn(Tier tier) {
    SortedSet<Flow<D>> flows = tiers.get(tier);
    return flows == null ? 0 : flows.size();
  }

  int countShared() {
    return countIn(Tier.BACKLOG) + countIn(Tier.LIMITED) + countIn(Tier.SLOW) + countIn(Tier.HUNG);
  }

  @Nullable Flow<D> first(Tier tier) {
    return countIn(tier) == 0 ? null : flowsIn(tier).first();
  }

  @Nullable Flow<D> firstToCatchUp() {
    return catchingUp.isEmpty() ? null : catchingUp.first();
  }

  List<Flow<D>> all() {
    List<Flow<D>> all = new ArrayList<>(count);
    tiers.values().forEach(all::addAll);
    return all;
  }

  /** {@code vouched}: a job of it has been on time in the present shortage. */
  void add(Flow<D> flow, Tier tier, boolean vouched, long now) {
    Conduct conduct = flow.conduct;
    double weight = flow.demand.weight();
    double cost = (conduct.running() + 1) * conduct.cost(now) / weight;
    flow.catchUpRank = conduct.isWithinUsual() ? -1 / (cost + 1) : cost;
    flow.tieRank = (double) (now - flow.demand.waitedFor(now));
    switch (tier) {
      case PROMPT, LONG -> flow.rank = cost;
      case UNTRIED -> flow.rank = (double) -conduct.onTimeAt();
      case TRIAL ->
          flow.rank =
              conduct.strikes(now) - (vouched || !conduct.isOverdue(now) ? Conduct.STRIKES_MAX : 0);
      case BACKLOG, LIMITED, SLOW, HUNG -> {
        // Fewest slots first. With more types than slots most hold none, and past use decides.
        // It owes one job at most, since what it used while there was plenty cost nobody anything.
        flow.virtualTime =
            Math.clamp(flow.virtualTime, virtualTime, virtualTime + conduct.recentRun() / weight);
        flow.rank = flow.starved ? 0 : conduct.running() / weight;
        flow.tieRank = flow.virtualTime;
      }
    }
    flow.tier = tier;
    flowsIn(tier).add(flow);
    if (flow.catchesUp) {
      catchingUp.add(flow);
    }
    count++;
  }

  void remove(Flow<D> flow) {
    if (flow.tier != null) {
      flowsIn(flow.tier).remove(flow);
      if (flow.catchesUp) {
        catchingUp.remove(flow);
      }
      flow.tier = null;
      count--;
    }
  }

  void tookItsShare(Flow<D> flow) {
    virtualTime = Math.max(virtualTime, flow.virtualTime);
  }

  void used(Flow<D> flow, long run) {
    flow.virtualTime += run / flow.demand.weight();
  }

  static int compare(Flow<?> a, Flow<?> b) {
    if (a.rank != b.rank) {
      return a.rank < b.rank ? -1 : 1;
    }
    int byTie = Double.compare(a.tieRank, b.tieRank);
    return byTie != 0 ? byTie : Long.compare(a.id, b.id);
  }

  private SortedSet<Flow<D>> flowsIn(Tier tier) {
    return tiers.computeIfAbsent(tier, _ -> new TreeSet<>(WaitingFlows::compare));
  }
}
