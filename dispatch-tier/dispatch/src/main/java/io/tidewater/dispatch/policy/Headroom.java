package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.STRIKES_MAX;
import static io.tidewater.dispatch.policy.Times.BEHIND;
import static io.tidewater.dispatch.policy.Times.LONG_RUN;
import static io.tidewater.dispatch.policy.Times.MEMORY;
import static io.tidewater.dispatch.policy.Times.NEVER;
import static io.tidewater.dispatch.policy.Times.NOISE;
import static io.tidewater.dispatch.policy.Times.SECOND;

/** How many of a pool's slots each {@link Tier} must leave free. */
final class Headroom<D extends Demand> {
  /** The least reserve is this part of the pool. It absorbs the chance swings of healthy types. */
  private static final int RESERVE_SHARE = 16;

  /** The shared tiers together, and each type that is catching up, can count on this part. */
  private static final int ASSURED_SHARE = 8;

  /** In a pool this small, a slot for each idle type matters more than a quick second try. */
  private static final int FEW_SLOTS = 32;

  private final Slots slots;
  private final RunningJobs<D> running;
  private final WaitingFlows<D> waiting;

  private int flows;

  /** What the reserve has gained because healthy types had to wait. */
  private double extra;

  /** How long slow types have been asking for more. By then the others have had their trials. */
  private long slowFor;

  private long slowAt = NEVER;
  private long reviewedAt = NEVER;
  private long onTimeAt = NEVER;

  Headroom(Slots slots, RunningJobs<D> running, WaitingFlows<D> waiting) {
    this.slots = slots;
    this.running = running;
    this.waiting = waiting;
  }

  void flowsChanged(int change) {
    flows += change;
  }

  void jobWasOnTime(long now) {
    onTimeAt = now;
  }

  int assuredSlots() {
    return slots.size() / ASSURED_SHARE;
  }

  boolean admits(Flow<D> flow, Tier tier, long now) {
    if (tier == Tier.PROMPT || flows == 1) {
      return true;
    }
    boolean flowing = running.areFlowing(now);
    // A quick job in a pool whose slots keep coming back takes nothing that others will miss.
    boolean harmless = flowing && flow.conduct.isQuick(now);
    if (harmless && slots.isBatchOpen()) {
      return true;
    }
    int free = slots.free();
    boolean hasCompany = flows > Math.max(1, waiting.countShared());
    int least = hasCompany ? leastReserve() : 0;
    int reserve = hasCompany ? Math.min(least + (int) extra, slots.size() / 2) : 0;
    boolean assured = inSlots(running.shared() + running.in(Tier.TRIAL)) < assuredSlots();
    // Slots that will soon come back are as good as free.
    int available = free + held(Tier.BACKLOG);
    // A type's own jobs do not count, since they are the ones in doubt.
    int onTime =
        flowing
            ? Math.max(0, held(Tier.PROMPT) + held(Tier.LONG) - inSlots(flow.conduct.running()))
            : 0;
    return switch (tier) {
      case PROMPT -> true;
      case UNTRIED ->
          (free > least / 2 || isOwedTrials(tier)) && (free > 1 || mayTakeLastSlot(flow, now));
      case LONG -> free > least;
      case BACKLOG, LIMITED -> free > (!assured ? reserve : harmless ? 0 : least);
      case TRIAL ->
          (harmless || free > least)
              && (available + onTime > trialRoom(flow, flow.conduct.strikes(now), slowFor)
                  || (flow.conduct.running() == 0
                      && inSlots(running.shared() + running.in(Tier.TRIAL)) <= assuredSlots()));
      case SLOW ->
          assured
              ? free > least
              : free > reserve && available > trialRoom(flow, STRIKES_MAX, slowFor);
      case HUNG ->
          free > reserve
              && available + held(Tier.SLOW) + held(Tier.LIMITED) > trialRoom(flow, STRIKES_MAX, 0);
    };
  }

  /** Whether the types with strikes hold so little that the others must be keeping them out. */
  boolean isOwedTurn(Flow<D> flow, long now) {
    int struck = running.shared() - running.in(Tier.BACKLOG) + running.in(Tier.TRIAL);
    return inSlots(struck) < assuredSlots() && admits(flow, Tier.LONG, now);
  }

  /** Whether untried types leave any slot free, which in a small pool they cannot. */
  boolean keepsSlotsFromTrials() {
    return leastReserve() / 2 > 0;
  }

  /** Trials have a few slots of their own, or types that keep up could crowd them out. */
  boolean isOwedTrials(Tier tier) {
    return held(tier) < leastReserve() / 2;
  }

  /**
   * Half of the shared slots go to the cheapest backlogs, or a healthy type that a pause has left
   * behind would never catch up on one share among hundreds.
   */
  boolean admitsCatchingUp(Flow<D> flow, long now) {
    return (flow.conduct.isWithinUsual()
            || running.catchingUp() < Math.max(running.shared() / 2, assuredSlots()))
        && (admits(flow, Tier.BACKLOG, now)
            || (flow.conduct.cost(now) <= LONG_RUN && 2 * (slots.free() - 1) >= leastReserve()));
  }

  /**
   * Whether the tiers behind the healthy ones hold more of the running jobs than they are assured.
   */
  boolean hasAssuredShare() {
    return running.count() - running.in(Tier.PROMPT) - running.in(Tier.UNTRIED)
        > running.count() / ASSURED_SHARE;
  }

  /** The feedback: the reserve grows while healthy types wait beside a backlog, and else decays. */
  void review(long now) {
    long elapsed = now - reviewedAt;
    reviewedAt = now;
    extra *= Math.max(0, 1 - 4.0 * elapsed / MEMORY);
    if (isInReserve()
        && (hasWaited(Tier.PROMPT, now) || hasWaited(Tier.UNTRIED, now))
        && running.shared() > running.count() / ASSURED_SHARE) {
      extra = Math.min(extra + slots.size() / 4.0 / RESERVE_SHARE, slots.size() / 2.0);
    }
    boolean slowWait = waiting.countIn(Tier.SLOW) + waiting.countIn(Tier.LIMITED) > 0;
    slowFor = now - slowAt > SECOND ? 0 : Math.min(slowFor + (slowWait ? elapsed : 0), MEMORY);
    slowAt = slowWait ? now : slowAt;
  }

  boolean isInReserve() {
    return slots.free() <= leastReserve();
  }

  private int leastReserve() {
    return (slots.size() + RESERVE_SHARE / 2) / RESERVE_SHARE;
  }

  /**
   * A slot for each idle type, since any may be the next to come, up to half of the pool. With
   * fewer strikes a type leaves less, and so it does once the slowdown has lasted.
   */
  private int trialRoom(Flow<D> flow, int strikes, long lasted) {
    int idleTypes = flows - running.flows() - (flow.conduct.running() == 0 ? 1 : 0);
    // Without a habit its jobs may simply be long, so it is held back less.
    int half = slots.size() / 2;
    int most = flow.conduct.hasHabit() || slots.size() > 4 * FEW_SLOTS ? half : half / 2;
    int byStrikes = Math.max(FEW_SLOTS, half >> (STRIKES_MAX - strikes));
    return (int)
        Math.min(Math.min(Math.min(idleTypes, most), byStrikes), half * (MEMORY - lasted) / MEMORY);
  }

  /**
   * If the other slots are about to hang, a type that has completed a job since then needs the last
   * one. An untried type gets it after a wait, unless by then more types want slots than there are.
   */
  private boolean mayTakeLastSlot(Flow<D> flow, long now) {
    Run<D> median = running.median(now);
    return median == null
        || !slots.isExact()
        || !median.flow.conduct.hasHabit()
        || median.flow.conduct.overdueAfter() > SECOND
        || (flow.demand.waitedFor(now) > BEHIND
            && (running.flows() + waiting.countIn(Tier.UNTRIED) <= slots.size()
                || onTimeAt < Math.max(running.mostStartedAt(now), now - MEMORY)));
  }

  private boolean hasWaited(Tier tier, long now) {
    Flow<D> first = waiting.first(tier);
    return first != null && first.demand.waitedFor(now) > NOISE / 2;
  }

  private int held(Tier tier) {
    return inSlots(running.in(tier));
  }

  /** For pollers the slots are polls, each of which may have brought several jobs. */
  private int inSlots(int jobs) {
    int busy = Math.max(0, slots.size() - slots.free());
    return running.count() <= busy ? jobs : (int) ((long) jobs * busy / running.count());
  }
}
