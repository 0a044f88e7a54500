package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.BEHIND;
import static io.tidewater.dispatch.policy.Times.LASTING;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The types that wait for a pool's slots, in order within each tier. */
final class WaitingFlows<D extends Demand> {
  /** The part of its share that a type keeps, however many others are starved. */
  private static final double FIRM_PART = 0.75;

  // These ranks go before all that count slots.
  private static final double FAR_BELOW_SHARE = -2;
  private static final double STARVED = -1;

  /** A flow's place. Its ranks must not change while it is there. */
  static final class Place extends FlowLine.Seat {
    /** A backlog's or a quick type's second seat, in the line of those that catch up. */
    private FlowLine.@Nullable Seat catchingUp;

    private @Nullable Tier tier;
    private double rank;
    private double tieRank;
    private boolean starved;

    /** Slot time used over weight, on the pool's virtual clock. */
    private double virtualTime;

    /** Null if it is not waiting. */
    @Nullable Tier tier() {
      return tier;
    }
  }

  private final Map<Tier, FlowLine<D>> tiers = new EnumMap<>(Tier.class);
  private final Shares shares;
  private final Slowdown slowdown;

  /** The quick ones of {@link Tier#LIMITED}, in their second seats. */
  private final FlowLine<D> quick = new FlowLine<>();

  private int count;
  private int countShared;
  private double virtualTime;

  /** Zero while the weights are equal, as the fewest slots first is then enough. */
  private double slotsPerWeight;

  private double firmSlotsPerWeight;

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
    FlowLine<D> flows = tiers.get(tier);
    return flows == null ? 0 : flows.size();
  }

  @Nullable Flow<D> first(Tier tier) {
    return countIn(tier) == 0 ? null : flowsIn(tier).first();
  }

  @Nullable Flow<D> firstQuick() {
    return quick.size() == 0 ? null : quick.first();
  }

  /** By rank. */
  List<Flow<D>> in(Tier tier) {
    return countIn(tier) == 0 ? List.of() : flowsIn(tier).inOrder();
  }

  List<Flow<D>> all() {
    List<Flow<D>> all = new ArrayList<>(count);
    tiers.forEach(
        (tier, flows) -> all.addAll(tier == Tier.CATCHING_UP ? List.of() : flows.members()));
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
        : !tier.isShared()
            || (place.starved == isStarved(flow, now) && place.rank == sharedRankOf(flow, now));
  }

  void add(Flow<D> flow, Tier tier, long now) {
    Conduct conduct = flow.conduct();
    Place place = flow.place();
    double weight = flow.demand().weight();
    double cost = (conduct.running() + 1) * conduct.habit() / weight;
    place.rank = cost;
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
      // It owes one turn at most, since what it used while there was plenty cost nobody anything.
      double debtMax = Math.max(1, weight * slotsPerWeight) * conduct.recentRun() / weight;
      place.virtualTime = Math.clamp(place.virtualTime, virtualTime, virtualTime + debtMax);
      place.starved = isStarved(flow, now);
      place.rank = sharedRankOf(flow, now);
      place.tieRank = place.virtualTime;
      countShared++;
    }
    place.tier = tier;
    flowsIn(tier).add(flow, place, 0, place.rank, place.tieRank);
    // Among a few, its fair share is enough.
    if (tier == Tier.BACKLOG && (isModest(flow) || Shares.assuredOf(count) > 0)) {
      place.catchingUp = new FlowLine.Seat();
      flowsIn(Tier.CATCHING_UP).add(flow, place.catchingUp, cost, place.rank, place.tieRank);
    } else if (tier == Tier.LIMITED && flow.goesFirstInLimit(now)) {
      place.catchingUp = new FlowLine.Seat();
      quick.add(flow, place.catchingUp, 0, place.rank, place.tieRank);
    }
    count++;
  }

  /** Divides the slots that the shared tiers get by the weights of the types that wait there. */
  void divide(int slots, int catchingUp) {
    var weights = new DoubleSummaryStatistics();
    tiers.forEach((tier, flows) -> {
      if (tier.isShared()) {
        flows.members().forEach(flow -> weights.accept(flow.demand().weight()));
      }
    });
    double perWeight = weights.getMin() < weights.getMax() ? 1 / weights.getSum() : 0;
    slotsPerWeight = slots * perWeight;
    // Those that catch up are served first, and the starved need a part of what they leave.
    firmSlotsPerWeight = FIRM_PART * (slots - catchingUp) * perWeight;
  }

  /**
   * Fewest slots first. With more types than slots most hold none, and past use decides. A heavy
   * type would then never get a second slot, so all that hold less than their share rank as those.
   */
  private double sharedRankOf(Flow<D> flow, long now) {
    int running = flow.conduct().running();
    double weight = flow.demand().weight();
    double share = weight * slotsPerWeight;
    if (running + 1 <= weight * firmSlotsPerWeight) {
      return FAR_BELOW_SHARE;
    } else if (flow.place().starved && (running == 0 || isModest(flow))) {
      return share > 0 || (running > 0 && outlastsMost(flow, now)) ? STARVED : 0;
    }
    // The share of a type whose slots do not come back is rounded down.
    boolean isBelow = flow.conduct().isSilent(now) ? running + 1 <= share : running < share;
    return isBelow ? 0 : running / weight;
  }

  /** Where all jobs take seconds, the types that run one would otherwise keep every slot. */
  private boolean outlastsMost(Flow<D> flow, long now) {
    return now - flow.conduct().startedAt() > 2 * slowdown.lineLength(now);
  }

  private boolean isModest(Flow<D> flow) {
    return flow.conduct().running() < shares.assured();
  }

  void remove(Flow<D> flow) {
    Place place = flow.place();
    Tier tier = place.tier;
    if (tier != null) {
      flowsIn(tier).remove(place);
      if (place.catchingUp != null) {
        (tier == Tier.LIMITED ? quick : flowsIn(Tier.CATCHING_UP)).remove(place.catchingUp);
        place.catchingUp = null;
      }
      place.tier = null;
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

  /** Such a type goes next, however many slots its long jobs hold. */
  private static boolean isStarved(Flow<?> flow, long now) {
    return now - flow.conduct().startedAt() > LASTING;
  }

  private FlowLine<D> flowsIn(Tier tier) {
    return tiers.computeIfAbsent(tier, _ -> new FlowLine<>());
  }
}
