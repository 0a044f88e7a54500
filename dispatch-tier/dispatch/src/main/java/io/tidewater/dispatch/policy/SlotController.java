package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.STRIKES_MAX;
import static io.tidewater.dispatch.policy.Times.BEHIND;
import static io.tidewater.dispatch.policy.Times.LONG_RUN;
import static io.tidewater.dispatch.policy.Times.NEVER;
import static io.tidewater.dispatch.policy.Times.NOISE;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Shares one pool's slots among its types. The {@link Classifier} puts each waiting type in a tier,
 * the {@link Headroom} says how many slots that tier must leave free, and a {@link
 * ConcurrencySearch} holds back the types that overload their downstream.
 */
public final class SlotController<D extends Demand> {
  /**
   * A review visits every waiting flow, and among very many one step could outlast a start lease.
   */
  private static final int FLOWS_PER_STEP = 4_096;

  private final Slots slots;
  private final Lag lag;
  private final Shares shares;
  private final WaitingFlows<D> waiting;
  private final RunningJobs<D> running = new RunningJobs<>();
  private final ConcurrencySearch search;
  private final Classifier classifier;
  private final Slowdown slowdown;
  private final Headroom<D> headroom;

  /** The types on trial as of the last review, less those that have been looked at since. */
  private final ArrayDeque<Flow<D>> trialsToTry = new ArrayDeque<>(0);

  private long flowsMade;
  private long places;
  private int adopted;

  /** The running jobs that started under the limit while their types were quick. */
  private int quickRuns;

  private boolean leftWaiting;

  /** The most jobs that the shared tiers have run since the last review. */
  private int sharedPeak;

  // The review that is under way, and what it has found so far.
  private ArrayDeque<Flow<D>> unreviewed = new ArrayDeque<>(0);
  private boolean sluggishWait;
  private int lateOnTrial;

  private long reviewedAt = NEVER;
  private @Nullable Flow<D> chosenToCatchUp;

  public SlotController(Slots slots, Lag lag) {
    this.slots = slots;
    this.lag = lag;
    search = new ConcurrencySearch(slots);
    shares = new Shares(slots);
    slowdown = new Slowdown(shares, running);
    waiting = new WaitingFlows<>(shares, slowdown);
    headroom = new Headroom<>(shares, running, waiting, slowdown);
    classifier = new Classifier(shares, slowdown, search);
  }

  public Flow<D> open(D demand) {
    headroom.flowsChanged(1);
    return new Flow<>(demand, flowsMade++, lag);
  }

  /** Only for one that runs nothing. */
  public void close(Flow<D> flow) {
    waiting.remove(flow);
    headroom.flowsChanged(-1);
  }

  /** Follows a change in the flow's demand. It waits for a slot if it can use one. */
  public void offer(Flow<D> flow, long now) {
    Tier tier = tierIfReady(flow, now);
    if (!waiting.holds(flow, tier, now)) {
      place(flow, tier, now);
    }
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
    if (lag.stallEndedAt() > reviewedAt) {
      search.stalled(now);
    }
    reviewedAt = now;
    if (unreviewed.isEmpty()) {
      beginReview(now);
    }
    for (int left = FLOWS_PER_STEP; left > 0 && !unreviewed.isEmpty(); left--) {
      Flow<D> flow = unreviewed.remove();
      if (flow.isWaiting()) {
        review(flow, now);
      }
    }
    if (unreviewed.isEmpty()) {
      endReview(now);
    }
  }

  private void beginReview(long now) {
    running.visitStartedBefore(now - LONG_RUN, run -> tellPeers(run.flow(), now));
    waiting.divide(sharedPeak, running.in(Tier.CATCHING_UP));
    sharedPeak = running.shared();
    sluggishWait = false;
    lateOnTrial = 0;
    unreviewed = new ArrayDeque<>(waiting.all());
  }

  private void review(Flow<D> flow, long now) {
    if (flow.place().tier() == Tier.TRIAL) {
      // Its suspicion grows with time.
      place(flow, tierIfReady(flow, now), now);
    } else {
      offer(flow, now);
    }
    lateOnTrial += flow.place().tier() == Tier.TRIAL && flow.strikes(now) > 0 ? 1 : 0;
    sluggishWait |= flow.isSluggish() && flow.isWaiting();
  }

  private void endReview(long now) {
    unreviewed = new ArrayDeque<>(0);
    trialsToTry.clear();
    trialsToTry.addAll(waiting.in(Tier.TRIAL));
    // A few types have a late job by chance in any busy pool.
    boolean slowWait =
        waiting.countShared() > waiting.countIn(Tier.BACKLOG) || lateOnTrial > shares.floor();
    slowdown.review(slowWait && leftWaiting, now);
    headroom.review(now);
    search.review(sluggishWait && leftWaiting, running.count() - running.orderly(), now);
    leftWaiting = false;
  }

  /** Leads or workers are about to move. See {@link Headroom#expectStall}. */
  public void expectStall() {
    headroom.expectStall();
  }

  /** Follows a round of starts that has left some flow without a slot. */
  public void leftWaiting() {
    leftWaiting = true;
    sharedPeak = Math.max(sharedPeak, running.shared());
  }

  /** Whether the flow may have a free slot, where no other waits for one. */
  public boolean admits(Flow<D> flow, long now) {
    return admits(flow, classifier.tierOf(flow, now), now);
  }

  /** The flow that should have the next free slot; null if the slot should stay free. */
  public @Nullable Flow<D> next(long now) {
    Flow<D> flow;
    long placesBefore;
    // A flow that was found out of place may have moved to a tier that was already passed.
    do {
      placesBefore = places;
      flow = choose(now);
    } while (places != placesBefore);
    return flow;
  }

  private @Nullable Flow<D> choose(long now) {
    chosenToCatchUp = null;
    for (Tier tier : Tier.ALL) {
      Flow<D> flow =
          waiting.countIn(tier) > 0 && headroom.isOwed(tier, now) ? first(tier, now) : null;
      if (flow != null) {
        return flow;
      }
    }
    Flow<D> fairest = null;
    for (Tier tier : Tier.ALL) {
      Flow<D> flow = first(tier, now);
      if (flow == null) {
        continue;
      }
      Flow<D> bystander = tier == Tier.UNTRIED ? admittedBystander(now) : null;
      if (bystander != null) {
        chosenToCatchUp = bystander;
        return bystander;
      }
      if (!admits(flow, tier, now)) {
        if (tier == Tier.UNTRIED) {
          // Slots must add up for it, and not go to the tiers behind.
          return null;
        }
        Flow<D> other = tier == Tier.TRIAL ? anyAdmittedTrial(now) : null;
        if (other != null) {
          return other;
        }
      } else if (!tier.isShared()) {
        chosenToCatchUp = tier == Tier.CATCHING_UP ? flow : null;
        return flow;
      } else if (fairest == null || WaitingFlows.byRank(flow, fairest) < 0) {
        fairest = flow;
      }
    }
    Flow<D> quick = waiting.firstQuick();
    if (quick != null
        && fairest != null
        && fairest.place().tier() == Tier.LIMITED
        && quickRuns < search.held() / 2) {
      offer(quick, now);
      return quick;
    }
    return fairest;
  }

  /**
   * A late type that is known to be healthy and quick goes before the untried ones. At a dispatcher
   * that has just started, those are mostly slow, and their tries would fill the pool for long.
   */
  private @Nullable Flow<D> admittedBystander(long now) {
    Flow<D> flow = first(Tier.CATCHING_UP, now);
    return flow != null
            && flow.conduct().isKnownQuick()
            && slowdown.isBystander(flow, now)
            && admits(flow, Tier.CATCHING_UP, now)
        ? flow
        : null;
  }

  /** Types on trial leave room by their suspicion, so one that must wait holds up no other. */
  private @Nullable Flow<D> anyAdmittedTrial(long now) {
    while (!trialsToTry.isEmpty() && slots.free() > shares.reserve()) {
      Flow<D> flow = trialsToTry.remove();
      if (flow.place().tier() == Tier.TRIAL
          && tierIfReady(flow, now) == Tier.TRIAL
          && admits(flow, Tier.TRIAL, now)) {
        return flow;
      }
    }
    return null;
  }

  /** Call before the job leaves the flow's demand, and {@link #offer} the flow afterwards. */
  public Run<D> start(Flow<D> flow, long now) {
    Tier placed = flow == chosenToCatchUp ? Tier.CATCHING_UP : flow.place().tier();
    Tier tier = placed != null ? placed : classifier.tierOf(flow, now);
    boolean behind = flow.demand().waitedFor(now) > BEHIND;
    var run = new Run<>(flow, tier, now, behind, search.heldTime(now));
    if (tier == Tier.LIMITED && flow.goesFirstInLimit(now)) {
      run.markQuick();
      quickRuns++;
    }
    chosenToCatchUp = null;
    waiting.remove(flow);
    if (tier.isShared()) {
      waiting.tookItsShare(flow);
    }
    tellPeers(flow, now);
    flow.conduct().started(now);
    running.add(run);
    if (flow.isSluggish()) {
      search.started(now);
    }
    return run;
  }

  public void finish(Run<D> run, boolean completed, long now) {
    Flow<D> flow = run.flow();
    if (classifier.finished(run, completed, now)) {
      headroom.jobWasOnTime(now);
    }
    quickRuns -= run.isQuick() ? 1 : 0;
    running.remove(run);
    if (flow.isSluggish()) {
      search.ended(run.startedAt(), now);
    }
    waiting.used(flow, now - run.startedAt());
    tellPeers(flow, now);
    if (flow.isWaiting()) {
      place(flow, tierIfReady(flow, now), now);
    }
  }

  /** Counts a long job that another dispatcher started, or this one in an earlier life. */
  public Run<D> adopt(Flow<D> flow, long now) {
    var run = new Run<>(flow, Tier.SLOW, now, false, 0);
    countAdopted(flow, 1, now);
    running.add(run);
    return run;
  }

  /** Ends an adopted run. Nothing is learnt from it, as its length and outcome are unknown. */
  public void disown(Run<D> run, long now) {
    countAdopted(run.flow(), -1, now);
    running.remove(run);
  }

  /** Those that were started or adopted, and have not ended. */
  public int runs() {
    return running.count();
  }

  /** How long half of those have lasted. */
  public long medianRunAge(long now) {
    return running.medianAge(now);
  }

  /** How long jobs like the running ones have lately taken; 0 if none has come back. */
  public double typicalRun() {
    Conduct typical = running.typicalConduct();
    return typical == null ? 0 : typical.recentRun();
  }

  /** How many jobs would be in the same overload as this one: its type's, or all sluggish ones. */
  public int runsLike(Run<D> run) {
    return run.flow().isSluggish() ? search.held() : run.flow().conduct().running();
  }

  /** How many slots the adopted runs hold. */
  public int adopted() {
    return adopted;
  }

  private void countAdopted(Flow<D> flow, int change, long now) {
    adopted += change;
    headroom.adoptedJobsChangedTo(adopted);
    flow.conduct().countAdopted(change, now);
    search.hold(flow.isSluggish() ? change : 0, now);
  }

  /** Takes in how many strikes the flow's type has at another dispatcher. */
  public void hear(Flow<D> flow, int strikes, long now) {
    flow.hear(strikes, now);
    if (flow.isWaiting()) {
      place(flow, tierIfReady(flow, now), now);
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

  /** The flow has come with an old backlog, of which nothing else is known here. */
  public void inherited(Flow<D> flow, long now) {
    if (flow.conduct().startedAt() == NEVER) {
      hear(flow, STRIKES_MAX - 1, now);
    }
  }

  /** Whether the types that are not healthy hold the part of the pool that they can count on. */
  public boolean hasAssuredShare() {
    return headroom.hasAssuredShare();
  }

  /** Whether so many slots are being left free that more would only be left free too. */
  public boolean isHoldingBack() {
    return slots.isExact() && slots.free() > Math.max(shares.assured(), 1);
  }

  /** Whether the flow's backlog is no part of the one that slow types have, or have left. */
  public boolean isBystander(Flow<D> flow, long now) {
    return slowdown.isBystander(flow, now);
  }

  /** For a flow that has nothing waiting. It holds up nobody, so it is judged later. */
  public boolean hasLongHung(Flow<D> flow, long now) {
    return flow.conduct().isHung(now - 5 * Times.LASTING);
  }

  /** Why the flow is kept waiting. */
  public Reason reasonOf(Flow<D> flow, long now) {
    Conduct conduct = flow.conduct();
    Tier tier = classifier.tierOf(flow, now);
    if (tier == Tier.LIMITED) {
      return search.hasFoundOverload()
          ? Reason.BACKED_OFF
          : Classifier.hasSlowed(flow, now) ? Reason.SLOW : Reason.SLOTS_BUSY;
    } else if (conduct.isOverdue(now) && flow.hasHabitAnywhere()) {
      return conduct.isHung(now - BEHIND)
          ? Reason.HUNG
          : tier.isShared() ? Reason.SLOW : Reason.ON_TRIAL;
    }
    Conduct typical = running.typicalConduct();
    return typical != null && typical.isHung(now - BEHIND) ? Reason.SLOTS_HUNG : Reason.SLOTS_BUSY;
  }

  private boolean admits(Flow<D> flow, Tier tier, long now) {
    if (flow.conduct().adoptedInDoubt() > 0 && !slots.isExact() && !hasSparePoll(now)) {
      return false;
    }
    return (tier != Tier.LIMITED || search.admits(now)) && headroom.admits(flow, tier, now);
  }

  /**
   * Pollers that hang on adopted jobs send no poll, so those that do come may be the whole reserve.
   * They are given time to show that they are several, as a lone one is never refused for long.
   */
  private boolean hasSparePoll(long now) {
    return !slots.isGathering(now)
        && slots.free() > Math.min(Shares.reserveOf(slots.size() + adopted), slots.size() - 1);
  }

  private void tellPeers(Flow<D> flow, long now) {
    flow.tellPeers(areSlotsGettingShort(), now);
  }

  private boolean areSlotsGettingShort() {
    return shares.busy() > shares.assured();
  }

  /** Moves those ahead of it that no longer belong there. */
  private @Nullable Flow<D> first(Tier tier, long now) {
    Flow<D> flow = null;
    while (flow != waiting.first(tier)) {
      flow = waiting.first(tier);
      if (flow != null) {
        offer(flow, now);
      }
    }
    return flow;
  }

  private @Nullable Tier tierIfReady(Flow<D> flow, long now) {
    return flow.demand().canStart(now) ? classifier.tierOf(flow, now) : null;
  }

  private void place(Flow<D> flow, @Nullable Tier tier, long now) {
    places++;
    waiting.remove(flow);
    if (tier != null) {
      waiting.add(flow, tier, now);
    }
  }
}
