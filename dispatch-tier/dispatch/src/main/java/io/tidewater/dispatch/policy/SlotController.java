package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.STRIKES_MAX;
import static io.tidewater.dispatch.policy.Times.BEHIND;
import static io.tidewater.dispatch.policy.Times.LONG_RUN;
import static io.tidewater.dispatch.policy.Times.NEVER;
import static io.tidewater.dispatch.policy.Times.NOISE;
import static io.tidewater.dispatch.policy.Times.SECOND;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares one pool's slots among its types. The {@link Classifier} puts each waiting type in a tier,
 * the {@link Headroom} says how many slots that tier must leave free, and a {@link
 * ConcurrencySearch} holds back the types that overload their downstream.
 */
public final class SlotController<D extends Demand> {
  /** A type with no start for this long goes next, however many slots its long jobs hold. */
  private static final long STARVED_AFTER = 2 * SECOND;

  /** A type that is further behind than this has a lasting backlog, and not just a hiccup. */
  private static final long CATCH_UP_WITHIN = 5 * SECOND;

  private static final List<Tier> TRIALS = List.of(Tier.UNTRIED, Tier.TRIAL);
  private static final List<Tier> HEALTHY = List.of(Tier.PROMPT, Tier.UNTRIED);

  private final Slots slots;
  private final WaitingFlows<D> waiting = new WaitingFlows<>();
  private final RunningJobs<D> running = new RunningJobs<>();
  private final ConcurrencySearch search;
  private final Classifier<D> classifier;
  private final Headroom<D> headroom;

  private long flowsMade;
  private boolean leftWaiting;
  private long reviewedAt = NEVER;
  private @Nullable Flow<D> chosenToCatchUp;

  public SlotController(Slots slots) {
    this.slots = slots;
    search = new ConcurrencySearch(slots);
    headroom = new Headroom<>(slots, running, waiting);
    classifier = new Classifier<>(slots, running, headroom, search);
  }

  public Flow<D> open(D demand) {
    headroom.flowsChanged(1);
    return new Flow<>(demand, flowsMade++);
  }

  /** Only for one that runs nothing. */
  public void close(Flow<D> flow) {
    waiting.remove(flow);
    headroom.flowsChanged(-1);
  }

  /** Follows a change in the flow's demand. It waits for a slot if it can use one. */
  public void offer(Flow<D> flow, long now) {
    isInPlace(flow, now);
  }

  public void withdraw(Flow<D> flow) {
    waiting.remove(flow);
  }

  public boolean hasWaiters() {
    return waiting.count() > 0;
  }

  /** Precedes each round of starts. Time alone makes jobs overdue, and types behind. */
  public void review(long now) {
    if (now - reviewedAt < NOISE) {
      return;
    }
    reviewedAt = now;
    running.visitStartedBefore(now - LONG_RUN, run -> tellPeers(run.flow, now));
    boolean struckWait = false;
    boolean sluggishWait = false;
    for (Flow<D> flow : waiting.all()) {
      offer(flow, now);
      struckWait |= flow.isWaiting() && flow.strikes(now) == STRIKES_MAX;
      sluggishWait |= flow.sluggish && flow.isWaiting();
    }
    classifier.review(struckWait || (sluggishWait && search.hasFoundOverload()), now);
    headroom.review(now);
    int orderly = running.in(Tier.PROMPT) + running.in(Tier.LONG) + running.in(Tier.BACKLOG);
    search.review(sluggishWait && leftWaiting, running.count() - orderly, now);
    leftWaiting = false;
  }

  /** Follows a round of starts that has left some flow without a slot. */
  public void leftWaiting() {
    leftWaiting = true;
  }

  /** Whether the flow may have a free slot, where no other waits for one. */
  public boolean admits(Flow<D> flow, long now) {
    return admits(flow, classifier.tierOf(flow, now), now);
  }

  /** The flow that should have the next free slot; null if the slot should stay free. */
  public @Nullable Flow<D> next(long now) {
    while (!areFirstInPlace(now)) {
      // Each pass has moved a flow to where it belongs.
    }
    chosenToCatchUp = null;
    for (Tier tier : TRIALS) {
      if (waiting.countIn(tier) > 0 && headroom.isOwedTrials(tier) && running.areFlowing(now)) {
        return waiting.first(tier);
      }
    }
    for (Tier tier : HEALTHY) {
      Flow<D> flow = admitted(tier, now);
      if (flow != null
          || (tier == Tier.UNTRIED && waiting.countIn(tier) > 0 && slots.free() == 1)) {
        return flow;
      }
    }
    Flow<D> slow = waiting.first(Tier.SLOW);
    if (slow != null && slow.starved && headroom.isOwedTurn(slow, now)) {
      return slow;
    }
    Flow<D> cheapest = waiting.firstToCatchUp();
    if (cheapest != null && headroom.admitsCatchingUp(cheapest, now)) {
      chosenToCatchUp = cheapest;
      return cheapest;
    }
    Flow<D> onTrial = admitted(Tier.TRIAL, now);
    Flow<D> longJobs = admitted(Tier.LONG, now);
    if (onTrial != null && longJobs != null) {
      return onTrial.demand.waitedFor(now) > longJobs.demand.waitedFor(now) + BEHIND
          ? onTrial
          : longJobs;
    }
    return onTrial != null ? onTrial : longJobs != null ? longJobs : fairest(now);
  }

  /** Call before the job leaves the flow's demand, and {@link #offer} the flow afterwards. */
  public Run<D> start(Flow<D> flow, long now) {
    Tier tier = flow.tier != null ? flow.tier : classifier.tierOf(flow, now);
    boolean behind = flow.demand.waitedFor(now) > BEHIND;
    var run = new Run<>(flow, tier, now, behind, flow == chosenToCatchUp, search.heldTime(now));
    chosenToCatchUp = null;
    waiting.remove(flow);
    if (tier.isShared() && !run.caughtUp) {
      waiting.tookItsShare(flow);
    }
    tellPeers(flow, now);
    flow.conduct.started(now);
    running.add(run);
    search.hold(flow.sluggish ? 1 : 0, now);
    return run;
  }

  public void finish(Run<D> run, boolean completed, long now) {
    Flow<D> flow = run.flow;
    if (classifier.finished(run, completed, now)) {
      headroom.jobWasOnTime(now);
    }
    running.remove(run);
    search.hold(flow.sluggish ? -1 : 0, now);
    waiting.used(flow, now - run.startedAt);
    tellPeers(flow, now);
    if (flow.isWaiting()) {
      place(flow, now);
    }
  }

  /** Takes in how many strikes the flow's type has at another dispatcher. */
  public void hear(Flow<D> flow, int strikes, long now) {
    flow.conduct.hear(Math.min(strikes, STRIKES_MAX), now);
    flow.strikesShared = strikes == 0 ? 0 : Math.max(flow.strikesShared, strikes);
    if (flow.isWaiting()) {
      place(flow, now);
    }
  }

  /** The limit that this pool's own search has set, if any. Its peers are to follow it. */
  public @Nullable Backoff backoff() {
    return search.backoff();
  }

  /** Holds for a moment, so the peer that leads must keep repeating it. */
  public void follow(Backoff backoff, long now) {
    search.follow(backoff, now);
  }

  /** Repeats the flow's strikes, for a dispatcher that has just joined. */
  public void tellAgain(Flow<D> flow, long now) {
    if (flow.strikes(now) > 0) {
      flow.strikesShared = 0;
      tellPeers(flow, now);
    }
  }

  /** The flow has come with an old backlog, of which nothing else is known here. */
  public void inherited(Flow<D> flow, long now) {
    hear(flow, STRIKES_MAX - 1, now);
  }

  /** Whether the types that are not healthy hold the part of the pool that they can count on. */
  public boolean hasAssuredShare() {
    return headroom.hasAssuredShare();
  }

  /** Whether so many slots are being left free that more would only be left free too. */
  public boolean isHoldingBack() {
    return slots.isExact() && slots.free() > Math.max(2 * headroom.assuredSlots(), 1);
  }

  /** Why the flow is kept waiting. */
  public Reason reasonOf(Flow<D> flow, long now) {
    Conduct conduct = flow.conduct;
    Tier tier = classifier.tierOf(flow, now);
    if (tier == Tier.LIMITED) {
      return search.hasFoundOverload()
          ? Reason.BACKED_OFF
          : conduct.hasHabit() ? Reason.SLOW : Reason.SLOTS_BUSY;
    } else if (conduct.isOverdue(now) && conduct.hasHabit()) {
      return conduct.isSilent(now)
          ? Reason.HUNG
          : tier == Tier.SLOW ? Reason.SLOW : Reason.ON_TRIAL;
    }
    Run<D> median = running.median(now);
    return median != null && median.flow.conduct.isSilent(now)
        ? Reason.SLOTS_HUNG
        : Reason.SLOTS_BUSY;
  }

  private @Nullable Flow<D> fairest(long now) {
    Flow<D> fairest = null;
    for (Tier tier : Tier.SHARED) {
      Flow<D> flow = admitted(tier, now);
      if (flow != null && (fairest == null || WaitingFlows.compare(flow, fairest) < 0)) {
        fairest = flow;
      }
    }
    return fairest;
  }

  private @Nullable Flow<D> admitted(Tier tier, long now) {
    Flow<D> flow = waiting.first(tier);
    return flow != null && admits(flow, tier, now) ? flow : null;
  }

  private boolean admits(Flow<D> flow, Tier tier, long now) {
    return (tier != Tier.LIMITED || search.admits()) && headroom.admits(flow, tier, now);
  }

  /** Peers hear of strikes only once slots are getting short, and of an acquittal always. */
  private void tellPeers(Flow<D> flow, long now) {
    int strikes = flow.strikes(now);
    boolean gettingShort = slots.size() - slots.free() > 2 * headroom.assuredSlots();
    if (strikes == 0 ? flow.strikesShared > 0 : strikes > flow.strikesShared && gettingShort) {
      flow.strikesShared = strikes;
      flow.demand.strikesChanged(strikes);
    }
  }

  private boolean areFirstInPlace(long now) {
    for (Tier tier : Tier.ALL) {
      Flow<D> first = waiting.first(tier);
      if (first != null && !isInPlace(first, now)) {
        return false;
      }
    }
    Flow<D> cheapest = waiting.firstToCatchUp();
    return cheapest == null || isInPlace(cheapest, now);
  }

  /** Moves the flow if it is not where it belongs. */
  private boolean isInPlace(Flow<D> flow, long now) {
    Tier tier = flow.demand.canStart(now) ? classifier.tierOf(flow, now) : null;
    boolean stays =
        tier == flow.tier
            && (tier == null || !tier.isShared() || flow.starved == isStarved(flow, now));
    if (!stays) {
      place(flow, now);
    }
    return stays;
  }

  private void place(Flow<D> flow, long now) {
    waiting.remove(flow);
    if (flow.demand.canStart(now)) {
      Tier tier = classifier.tierOf(flow, now);
      flow.catchesUp =
          tier == Tier.BACKLOG
              && (flow.conduct.isWithinUsual()
                  || flow.conduct.running() < headroom.assuredSlots()
                  || flow.demand.waitedFor(now) < CATCH_UP_WITHIN);
      flow.starved = isStarved(flow, now);
      waiting.add(flow, tier, classifier.isVouchedFor(flow, now), now);
    }
  }

  private boolean isStarved(Flow<D> flow, long now) {
    return now - flow.conduct.startedAt() > STARVED_AFTER
        && flow.conduct.running() < headroom.assuredSlots();
  }
}
