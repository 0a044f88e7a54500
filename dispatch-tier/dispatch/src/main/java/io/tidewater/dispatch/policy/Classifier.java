package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.JOBS_AVERAGED;
import static io.tidewater.dispatch.policy.Conduct.STRIKES_MAX;
import static io.tidewater.dispatch.policy.Times.BEHIND;
import static io.tidewater.dispatch.policy.Times.LONG_RUN;
import static io.tidewater.dispatch.policy.Times.MEMORY;
import static io.tidewater.dispatch.policy.Times.NEVER;
import static io.tidewater.dispatch.policy.Times.NOISE;
import static io.tidewater.dispatch.policy.Times.SECOND;

/** Judges each job as it ends, and from that says which {@link Tier} a type belongs in. */
final class Classifier<D extends Demand> {
  /** Past this many times its habit, a collapsing downstream has lost a fifth of its throughput. */
  private static final double SLUGGISH_FACTOR = 1.5;

  private final Slots slots;
  private final RunningJobs<D> running;
  private final Headroom<D> headroom;
  private final ConcurrencySearch search;

  private long shortSince = NEVER;
  private long shortAt = NEVER;
  private long shortBefore = NEVER;

  Classifier(Slots slots, RunningJobs<D> running, Headroom<D> headroom, ConcurrencySearch search) {
    this.headroom = headroom;
    this.slots = slots;
    this.running = running;
    this.search = search;
  }

  Tier tierOf(Flow<D> flow, long now) {
    Conduct conduct = flow.conduct;
    long waited = flow.demand.waitedFor(now);
    boolean behind = waited > BEHIND;
    conduct.forget(Math.max(now - waited - MEMORY, lastShortageEnd(now)), shortSince(now));
    if (!behind && conduct.hasBeenIdleSince(lastShortageEnd(now))) {
      setSluggish(flow, false, now);
    }
    if (flow.sluggish && (search.hasFoundOverload() || (search.isLimiting() && behind))) {
      return Tier.LIMITED;
    }
    boolean overdue = conduct.isOverdue(now);
    int strikes = behind && conduct.isOrderly(now) ? 0 : conduct.strikes(now);
    if (strikes == STRIKES_MAX) {
      return conduct.isHung() ? Tier.HUNG : Tier.SLOW;
    }
    long onset = onset(now);
    boolean proven = conduct.onTimeAt() >= onset;
    if (strikes > 0
        && (onset == NEVER ? shortSince(now) != NEVER && isVouchedFor(flow, now) : proven)) {
      // It has overtaken the jobs that clog the pool, so its late one is probably chance.
      return conduct.running() == 0 || !overdue ? Tier.PROMPT : Tier.UNTRIED;
    } else if (strikes > 0) {
      // Hundreds may be in its place. It can afford a short wait, which leaves room for first
      // tries.
      return onset != NEVER && overdue && !behind && !isVouchedFor(flow, now)
          ? Tier.HUNG
          : Tier.TRIAL;
    } else if (behind && (conduct.running() > 0 || conduct.startedAt() >= now - waited)) {
      return Tier.BACKLOG;
    }
    boolean prompt = proven && (isVouchedFor(flow, now) || !headroom.isInReserve());
    if (conduct.cost(now) > LONG_RUN) {
      // A rare type's habit rests on few jobs, so its first in a clogged pool is a try like any.
      boolean isFirst = onset != NEVER && conduct.running() == 0 && headroom.keepsSlotsFromTrials();
      return isFirst ? Tier.UNTRIED : Tier.LONG;
    }
    return prompt ? Tier.PROMPT : Tier.UNTRIED;
  }

  /** Whether a job of it has come back on time in the present shortage. */
  boolean isVouchedFor(Flow<D> flow, long now) {
    return flow.conduct.onTimeAt() >= shortSince(now);
  }

  /** Call while the job still counts as running. Returns whether it was on time. */
  boolean finished(Run<D> run, boolean completed, long now) {
    Flow<D> flow = run.flow;
    Conduct conduct = flow.conduct;
    long took = run.took(now);
    boolean onTime = !run.isOverdue(now) || overtook(run, now);
    boolean behind = run.wasBehind || flow.demand.waitedFor(now) > BEHIND;
    double sluggishRun = SLUGGISH_FACTOR * conduct.habit();
    boolean allSlowed =
        conduct.running() >= JOBS_AVERAGED
            && conduct.hasHabit()
            && conduct.recentRun() > sluggishRun;
    // A healthy type must not be taken for sluggish, but where there is an overload none may
    // escape.
    int strikesNeeded = search.hasFoundOverload() ? 0 : completed ? STRIKES_MAX : 2;
    if (behind && (allSlowed || (!onTime && conduct.overdueStrikes(now) >= strikesNeeded))) {
      setSluggish(flow, true, now);
    } else if (!behind && onTime && !search.hasFoundOverload()) {
      setSluggish(flow, false, now);
    }
    if (flow.sluggish && behind && run.startedAt >= flow.sluggishSince) {
      search.finished(run.startedAt, run.heldTimeAtStart, completed || took <= sluggishRun, now);
    }
    // A run time becomes the habit only while it does no harm.
    if (completed && (!behind || !conduct.hasHabit()) && (onTime || shortSince(now) == NEVER)) {
      conduct.learn(took, now);
    }
    if (completed && !conduct.hasHabit() && search.hasFoundNoQueue(now)) {
      // Its jobs are simply this long.
      conduct.learn(took, now);
      setSluggish(flow, false, now);
    }
    conduct.finished(run.startedAt, took, onTime, flow.demand.canStart(now), now);
    if (!onTime && !behind) {
      conduct.excuse(took, shortSince(now) == NEVER);
    }
    return onTime;
  }

  /** A shortage lasts while the pool is clogged, or types are refused for their strikes. */
  void review(boolean struckTypesWait, long now) {
    if (struckTypesWait || onset(now) != NEVER) {
      if (shortSince(now) == NEVER) {
        shortBefore = shortAt;
        shortSince = running.mostStartedAt(now);
      }
      shortAt = now;
    }
  }

  private long lastShortageEnd(long now) {
    return shortSince(now) == NEVER ? shortAt : shortBefore;
  }

  private long shortSince(long now) {
    return now - shortAt > SECOND ? NEVER : shortSince;
  }

  /** When the jobs that clog the pool began; {@link Times#NEVER} if it is not clogged. */
  private long onset(long now) {
    return 2 * slots.free() <= slots.size() && !running.areFlowing(now)
        ? running.mostStartedAt(now)
        : NEVER;
  }

  /** A job that passes those that clog the pool is not waiting in their line. */
  private boolean overtook(Run<D> run, long now) {
    Run<D> median = running.median(now);
    long onset = onset(now);
    return median != null
        && onset != NEVER
        && run.startedAt > onset + NOISE
        && (now - run.startedAt < BEHIND
            || (median.flow.conduct.hasHabit() && median.isOverdue(now)));
  }

  private void setSluggish(Flow<D> flow, boolean sluggish, long now) {
    if (flow.sluggish != sluggish) {
      flow.sluggish = sluggish;
      flow.sluggishSince = now;
      search.hold(sluggish ? flow.conduct.running() : -flow.conduct.running(), now);
    }
  }
}
