package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.BEHIND;
import static io.tidewater.dispatch.policy.Times.LASTING;
import static io.tidewater.dispatch.policy.Times.LONG_RUN;
import static io.tidewater.dispatch.policy.Times.MEMORY;
import static io.tidewater.dispatch.policy.Times.NEVER;
import static io.tidewater.dispatch.policy.Times.NOISE;

/** How many of a pool's slots each {@link Tier} must leave free, and how many it can count on. */
final class Headroom<D extends Demand> {
  /** For up to so many idle types, a slot each matters more than a quick second try. */
  private static final int FEW_TYPES = 32;

  /** A healthy type's late jobs hardly ever add up to this much suspicion. */
  private static final int SUSPICION_MAX = 32;

  /** A backlog that is older than this was not left by a failover or a pause. */
  private static final long STALL_MAX = 3 * LASTING;

  private final Slots slots;
  private final Shares shares;
  private final RunningJobs<D> running;
  private final WaitingFlows<D> waiting;
  private final Slowdown slowdown;

  private int flows;
  private int adopted;

  /** What the reserve has gained because healthy types had to wait. */
  private double extra;

  private long reviewedAt = NEVER;
  private long onTimeAt = NEVER;

  Headroom(Shares shares, RunningJobs<D> running, WaitingFlows<D> waiting, Slowdown slowdown) {
    slots = shares.slots();
    this.shares = shares;
    this.running = running;
    this.waiting = waiting;
    this.slowdown = slowdown;
  }

  void flowsChanged(int change) {
    flows += change;
  }

  /** They stand for the types that the other dispatcher knew, and that have yet to show up here. */
  void adoptedJobsChangedTo(int jobs) {
    flows += Integer.signum(jobs) - Integer.signum(adopted);
    adopted = jobs;
  }

  void jobWasOnTime(long now) {
    onTimeAt = now;
  }

  boolean admits(Flow<D> flow, Tier tier, long now) {
    if (tier == Tier.PROVEN
        || (slots.isBatchOpen() && flow.isQuick(now) && running.areFlowing(now))) {
      return true;
    }
    int free = slots.free();
    // A type that has only just come may not be alone for long.
    boolean isNew = !flow.conduct().hasHabit() && flow.demand().waitedFor(now) < LONG_RUN;
    boolean hasCompany = flows > Math.max(1, waiting.countShared()) || isNew;
    int floor = hasCompany ? shares.floor() : 0;
    int least = hasCompany ? shares.reserve() : 0;
    int reserve = hasCompany ? Math.min(least + (int) extra, shares.half()) : 0;
    boolean assured = heldInDoubt() + heldByBacklogs() < Math.max(1, shares.assured());
    return switch (tier) {
      case PROVEN -> true;
      case UNTRIED -> free > floor && (free > 1 || flows == 1 || mayTakeLastSlot(flow, now));
      case CATCHING_UP -> {
        // The reserve has grown for the healthy types that a stall held up, and this may be one.
        boolean mayUseIt =
            flow.demand().waitedFor(now) < STALL_MAX || slowdown.isBystander(flow, now);
        int beyondAssured = mayUseIt ? least : reserve;
        int kept = held(tier) < shares.assured() ? floor : beyondAssured;
        yield free > (flow.conduct().isLong() ? reserve : kept) && running.in(tier) < shares.half();
      }
      case LONG -> free > least;
      case TRIAL ->
          free > least
              && ((assured && flow.conduct().running() == 0) || leavesRoom(flow, tier, now));
      case BACKLOG, LIMITED -> free > (assured ? least : reserve);
      case SLOW -> assured ? free > least : free > reserve && leavesRoom(flow, tier, now);
      case HUNG -> free > reserve && leavesRoom(flow, tier, now);
    };
  }

  /** Whether the tier holds less than it can count on, and so goes ahead of the others. */
  boolean isOwed(Tier tier, long now) {
    if (tier == Tier.SLOW && heldInDoubt() < shares.assured() && slots.free() > shares.reserve()) {
      return true;
    }
    return tier.hasFloor()
        && held(tier) < shares.floor()
        && (slots.free() > shares.floor() || running.areFlowing(now));
  }

  /** Whether the tiers behind the healthy ones run more of the jobs than they are assured. */
  boolean hasAssuredShare() {
    return running.count() - running.in(Tier.PROVEN) - running.in(Tier.UNTRIED)
        > Shares.assuredOf(running.count());
  }

  /**
   * The feedback comes too late where slow jobs hold their slots for seconds. Through a stall each
   * healthy job holds its slot several times as long, and those slots must be free beforehand.
   */
  void expectStall() {
    if (slowdown.harms()) {
      extra = Math.max(extra, slots.size() / 4.0);
    }
  }

  /** The feedback: the reserve grows quickly while healthy types wait, and shrinks slowly. */
  void review(long now) {
    extra = Math.max(0, extra - (double) slots.size() * (now - reviewedAt) / MEMORY);
    reviewedAt = now;
    if ((hasWaited(Tier.PROVEN, now) || hasWaited(Tier.UNTRIED, now))
        && slots.free() <= shares.reserve()
        && running.shared() > Shares.assuredOf(running.count())) {
      extra = Math.min(extra + (double) slots.size() * NOISE / LASTING, shares.half());
    }
  }

  private boolean leavesRoom(Flow<D> flow, Tier tier, long now) {
    // Slots that will soon come back are as good as free. Its own are the ones in doubt.
    int spare = slots.free() + heldByBacklogs();
    if (tier == Tier.TRIAL && running.areFlowing(now)) {
      spare += Math.max(0, held(Tier.PROVEN) + held(Tier.LONG) - inSlots(flow.conduct().running()));
    }
    return spare > roomForTries(flow, tier, now);
  }

  /**
   * A slot for each idle type, since any may be the next to come. A type on trial leaves less if
   * little speaks against it, or few first tries are under way. Once the slowdown has lasted, the
   * others have had their tries, and only a hung type still leaves room.
   */
  private double roomForTries(Flow<D> flow, Tier tier, long now) {
    Conduct conduct = flow.conduct();
    int idleTypes = flows - running.flows() - (conduct.running() == 0 ? 1 : 0);
    if (adopted > 0 && !slots.isExact() && Shares.reserveOf(slots.size() + adopted) == 0) {
      // So few polls may be one poller's, which is not refused for a type that may not exist.
      idleTypes--;
    }
    boolean slowed = conduct.isKnownQuick() && slowdown.isClogged(now);
    // Without a habit its jobs may simply be long, so it is held back less.
    double most =
        slowed
            ? slots.size() - shares.assured()
            : shares.half() / (conduct.hasHabit() || slots.size() < FEW_TYPES ? 1.0 : 2);
    double lasted = conduct.isHung(now) ? 0 : (double) (now - slowdown.calmAt()) / MEMORY;
    double room = Math.min(idleTypes, Math.ceil(most * (1 - lasted)));
    if (tier != Tier.TRIAL) {
      return room;
    }
    double byDoubt = most * conduct.suspicion(slowdown.lineLength(now), now) / SUSPICION_MAX;
    int byTries = conduct.strikes(now) * (held(Tier.PROVEN) + held(Tier.UNTRIED));
    return Math.min(room, Math.max(Math.min(byDoubt, byTries), Math.min(shares.half(), FEW_TYPES)));
  }

  /**
   * If the other slots are about to hang, a type that has completed a job since then needs the last
   * one. An untried type gets it after a wait, unless by then more types want slots than there are.
   */
  private boolean mayTakeLastSlot(Flow<D> flow, long now) {
    Conduct typical = running.typicalConduct();
    if (typical == null || !slots.isExact() || !typical.isKnownQuick()) {
      return true;
    }
    boolean crowded =
        running.flows() > shares.half()
            && running.flows() + waiting.countIn(Tier.UNTRIED) > slots.size();
    boolean inUse = onTimeAt >= Math.max(running.mostStartedAt(now), now - MEMORY);
    return flow.demand().waitedFor(now) > BEHIND && !(crowded && inUse);
  }

  private boolean hasWaited(Tier tier, long now) {
    Flow<D> first = waiting.first(tier);
    return first != null && first.demand().waitedFor(now) > NOISE;
  }

  private int heldByBacklogs() {
    return held(Tier.BACKLOG) + held(Tier.CATCHING_UP);
  }

  /** By the jobs that are, or may be, waiting for a slow downstream. */
  private int heldInDoubt() {
    return inSlots(running.count() - running.orderly());
  }

  private int held(Tier tier) {
    return inSlots(running.in(tier));
  }

  /** For pollers the slots are polls, each of which may have brought several jobs. */
  private int inSlots(int jobs) {
    int busy = shares.busy();
    return running.count() <= busy ? jobs : (int) ((long) jobs * busy / running.count());
  }
}
