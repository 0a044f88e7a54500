package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.JOBS_AVERAGED;
import static io.tidewater.dispatch.policy.Conduct.STRIKES_MAX;
import static io.tidewater.dispatch.policy.Times.BEHIND;
import static io.tidewater.dispatch.policy.Times.LASTING;
import static io.tidewater.dispatch.policy.Times.LONG_RUN;

/** Judges each job as it ends, and from that says which {@link Tier} a type belongs in. */
final class Classifier {
  private final Shares shares;
  private final Slowdown slowdown;
  private final ConcurrencySearch search;

  Classifier(Shares shares, Slowdown slowdown, ConcurrencySearch search) {
    this.shares = shares;
    this.slowdown = slowdown;
    this.search = search;
  }

  Tier tierOf(Flow<?> flow, long now) {
    Conduct conduct = flow.conduct();
    long waited = flow.demand().waitedFor(now);
    boolean behind = waited > BEHIND;
    if (!behind && conduct.hasBeenIdleSince(slowdown.calmAt() - LASTING)) {
      // What was held against it ended with its slowdown.
      conduct.acquit();
      setSluggish(flow, false, now);
    }
    if (flow.isSluggish() && runsWell(conduct, now)) {
      setSluggish(flow, false, now);
    } else if (flow.isSluggish()
        && slowdown.isBystander(flow, now)
        && flow.parole().tryGrant(now)) {
      conduct.forgetRecentRuns(now);
      setSluggish(flow, false, now);
    }
    if (flow.isSluggish() && (search.hasFoundOverload() || (search.isLimiting() && behind))) {
      return Tier.LIMITED;
    }
    boolean runs = conduct.running() > 0;
    int strikes = conduct.strikes(now);
    // Long jobs would take too long to vouch for more.
    if ((behind || (conduct.isLong() && waited > LONG_RUN)) && conduct.isOrderly(now)) {
      strikes = 0;
    }
    // A healthy type has stragglers too, but they are few, and it has no old backlog.
    boolean wasSlowElsewhere =
        conduct.adoptedInDoubt()
            > (waited > LASTING ? 0 : Math.max(STRIKES_MAX - 1, shares.assured()));
    if (strikes == STRIKES_MAX && !runs && slowdown.dwarfs(conduct.lastRun(), now)) {
      // A stall has made its jobs late. Among the slow types it would wait a whole round for a try.
      return Tier.UNTRIED;
    } else if (strikes == STRIKES_MAX || wasSlowElsewhere) {
      return conduct.isHung(now) ? Tier.HUNG : Tier.SLOW;
    } else if (strikes > 0 && !slowdown.isOvertakenFrom(conduct.onTimeAt(), now)) {
      if (runs) {
        // Hundreds may be in its place. While it can afford to wait, its running job may clear it.
        boolean isAmongMany =
            slowdown.isClogged(now)
                && slowdown.isCrowded()
                && conduct.onTimeAt() < slowdown.calmAt();
        return conduct.isKnownQuick() && !behind && isAmongMany ? Tier.HUNG : Tier.TRIAL;
      }
      return slowdown.dwarfs(conduct.debt(now), now) ? Tier.UNTRIED : Tier.TRIAL;
    } else if (behind && (runs || conduct.startedAt() >= now - waited)) {
      return Tier.BACKLOG;
    } else if (conduct.isLong()) {
      return Tier.LONG;
    }
    boolean proven = conduct.onTimeAt() >= slowdown.onset(now) && !(runs && conduct.isOverdue(now));
    return proven ? Tier.PROVEN : Tier.UNTRIED;
  }

  /**
   * Whether its present runs show that it has no part in the sluggish types' trouble, however late
   * it is. A limit that cures an overload brings the culprits back to their habits too.
   */
  private boolean runsWell(Conduct conduct, long now) {
    boolean keepsHabit = conduct.hasHabit() && !conduct.hasSlowed() && !search.hasFoundOverload();
    return !conduct.isOverdue(now) && (keepsHabit || search.dwarfs(conduct.recentRun()));
  }

  /** In an overload even a steady type is held back, so its tier does not tell this. */
  static boolean hasSlowed(Flow<?> flow, long now) {
    Conduct conduct = flow.conduct();
    return flow.hasHabitAnywhere() && (conduct.isOverdue(now) || conduct.hasSlowed());
  }

  /** Call while the job still counts as running. Returns whether it was on time. */
  boolean finished(Run<?> run, boolean completed, long now) {
    Flow<?> flow = run.flow();
    Conduct conduct = flow.conduct();
    long took = run.took(now);
    // Overtaking is not enough, as a slow downstream's own calls may overtake each other.
    boolean onTime =
        !run.isOverdue(now)
            || (slowdown.overtook(took, now) && conduct.mayTakeByChance(took))
            || (slowdown.dwarfs(took, now) && conduct.isLittleKnown());
    boolean behind = run.wasBehind() || flow.demand().waitedFor(now) > BEHIND;
    if (behind) {
      watchForOverload(run, completed, onTime, now);
    } else if (onTime && !search.hasFoundOverload()) {
      setSluggish(flow, false, now);
    }
    boolean isBackedOff = flow.isSluggish() && search.hasFoundOverload();
    flow.parole().ran(completed && (isBackedOff ? search.isQuick(took) : onTime), now);
    if (isBackedOff) {
      // It will run no more jobs outside the limit than it did within it.
      setSluggish(flow, behind || !onTime || !flow.parole().isQuick(), now);
    }
    boolean besideSlowTypes = slowdown.isOn(now) && now - slowdown.calmAt() > LASTING;
    if (besideSlowTypes || (behind && !slowdown.isBystander(flow, now))) {
      slowdown.noteIncident(now);
    }
    // A late type has no chance to keep up, and a short job of the slow downstream may be on time.
    boolean ranWell =
        !behind
            || (flow.parole().isSteadilyQuick()
                && !search.hasFoundOverload()
                && slowdown.dwarfs(4 * Math.max(took, (long) conduct.recentRun()), now));
    if (completed && onTime && ranWell && besideSlowTypes && !flow.isSluggish()) {
      flow.parole().ranWellBesideSlowTypes(now);
    }
    // A run time becomes the habit only while it does no harm.
    boolean isFirst = !conduct.hasHabit() && !behind;
    boolean harmless = onTime || !(isFirst ? slowdown.harms() : slowdown.isOn(now));
    // A late type's habit can still fall, as its first job here may have met a hand-over.
    if (completed && harmless && (!behind || !conduct.hasHabit() || conduct.hasQuickened())) {
      conduct.learn(took, now);
    }
    conduct.finished(run.startedAt(), took, onTime, flow.demand().canStart(now), now);
    if (harmless && !behind && conduct.running() == 0) {
      conduct.acquit();
    }
    return onTime;
  }

  private void watchForOverload(Run<?> run, boolean completed, boolean onTime, long now) {
    Flow<?> flow = run.flow();
    Conduct conduct = flow.conduct();
    boolean allSlowed =
        conduct.running() >= JOBS_AVERAGED && conduct.hasHabit() && conduct.hasSlowed();
    // One late completion may be chance, but where there is an overload no type may escape.
    boolean telling =
        (!completed && run.tellsOfLoad())
            || (search.hasFoundOverload() && !slowdown.isBystander(flow, now))
            || flow.strikes(now) == STRIKES_MAX;
    boolean isOvertaken = conduct.onTimeAt() > run.startedAt();
    // A strained worker or network slows every type a little. A timeout speaks for itself.
    double took = (double) run.took(now);
    boolean callsAnother =
        !search.hasFoundOverload()
            && search.dwarfs(completed ? Math.min(took, conduct.recentRun()) : took);
    if ((allSlowed || (!onTime && !isOvertaken && telling)) && !callsAnother) {
      flow.parole().wasSlow(now);
      setSluggish(flow, true, now);
    }
    if (flow.isSluggishSince(run.startedAt()) && run.tellsOfLoad()) {
      double promptRun = conduct.hasHabit() ? conduct.slowedAfter() : Times.NOISE;
      boolean answered = completed || run.took(now) <= promptRun;
      search.finished(run.startedAt(), run.heldTimeAtStart(), answered, now);
    }
  }

  private void setSluggish(Flow<?> flow, boolean sluggish, long now) {
    if (flow.isSluggish() != sluggish) {
      flow.setSluggish(sluggish, now);
      search.hold(sluggish ? flow.conduct().running() : -flow.conduct().running(), now);
    }
  }
}
