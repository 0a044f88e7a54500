package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.BEHIND;
import static io.tidewater.dispatch.policy.Times.LASTING;
import static io.tidewater.dispatch.policy.Times.LONG_RUN;
import static io.tidewater.dispatch.policy.Times.MEMORY;
import static io.tidewater.dispatch.policy.Times.NEVER;
import static io.tidewater.dispatch.policy.Times.NOISE;

/**
 * How one type's jobs compare with its habit. Every start beyond what its completions vouch for is
 * a strike, and any job that comes back on time clears them all: behind a slow downstream no job is
 * quick, so a type's long jobs are chance as long as others overtake them.
 */
final class Conduct {
  /** A healthy type has one job in ten overdue at worst, so four in a row are not chance. */
  static final int STRIKES_MAX = 4;

  /** A job is overdue at this many times the habit. Few run times have a longer tail. */
  private static final int OVERDUE_FACTOR = 4;

  /** Past this many times its habit, a collapsing downstream has lost a fifth of its throughput. */
  private static final double SLOWED_FACTOR = 1.5;

  /** Averages go by at least so many jobs, which evens out one outlier. */
  static final int JOBS_AVERAGED = 16;

  /** Hardly any healthy job lasts so many times as long as it takes to be overdue. */
  private static final int CHANCE_FACTOR = 8;

  private static final long NONE = Long.MAX_VALUE;

  private final Lag lag;
  private Average habit = new Average(MEMORY);
  private Average recentRun = new Average(LASTING);
  private int running;

  /** Outcomes come in batches, and few jobs are running by the end of one. */
  private int runningAtLastStart;

  /** Those of the running jobs that were started elsewhere, and since when there have been any. */
  private int adopted;

  private long adoptedSince;

  /** How many jobs it may run on the strength of its completions. */
  private double window = 1;

  /** The first start since a job last came back on time, on a clock that leaves out lag. */
  private long unconfirmedSince = NONE;

  private int extraStarts;

  /** The slot time that it has used since a job last came back on time, up to countedAt. */
  private long debt;

  private long countedAt;

  private long startedAt = NEVER;
  private long onTimeAt = NEVER;

  private long heardOfAt = NEVER;

  /** How long its last job took, unless it has had strikes from a peer since. */
  private long lastRun = NONE;

  Conduct(Lag lag) {
    this.lag = lag;
  }

  Lag lag() {
    return lag;
  }

  int running() {
    return running;
  }

  /** When the latest job to come back on time had started. */
  long onTimeAt() {
    return onTimeAt;
  }

  long startedAt() {
    return startedAt;
  }

  double recentRun() {
    return recentRun.value();
  }

  long lastRun() {
    return lastRun;
  }

  boolean hasHabit() {
    return !habit.isEmpty();
  }

  double habit() {
    return habit.value();
  }

  boolean isLong() {
    return habit() > LONG_RUN;
  }

  /** Only then does a late job stand out at once. */
  boolean isKnownQuick() {
    return hasHabit() && !isLong();
  }

  /** Whether its latest jobs have taken markedly longer than they used to. */
  boolean hasSlowed() {
    return recentRun() > slowedAfter();
  }

  /** Whether they have taken markedly less time. */
  boolean hasQuickened() {
    return SLOWED_FACTOR * recentRun() < habit();
  }

  double slowedAfter() {
    return SLOWED_FACTOR * habit();
  }

  double overdueAfter() {
    return overdueAfter(habit());
  }

  boolean mayTakeByChance(long took) {
    return took < CHANCE_FACTOR * overdueAfter();
  }

  /** A habit that rests on few jobs may be too short. */
  boolean isLittleKnown() {
    return habit.samples() < STRIKES_MAX;
  }

  boolean isOverdue(long now) {
    return unconfirmedSince != NONE && now - lag.total() - unconfirmedSince > overdueAfter();
  }

  int strikes(long now) {
    return isOverdue(now) || running + 1 > window ? Math.min(1 + extraStarts, STRIKES_MAX) : 0;
  }

  /** Whether its jobs come back on time, or are not yet expected to. */
  boolean isOrderly(long now) {
    return !isOverdue(now) && (isLong() || now - onTimeAt < LASTING);
  }

  /** Without a habit, its jobs may simply be long. */
  boolean isHung(long now) {
    return hasHabit() && isSilent(now);
  }

  /** Whether nothing has come back for far longer than its latest jobs took. */
  boolean isSilent(long now) {
    return running > 0 && isOverdue(now) && now - heardOfAt > overdueAfter(recentRun());
  }

  boolean hasBeenIdleSince(long time) {
    return running == 0 && heardOfAt < time;
  }

  long debt(long now) {
    return debt + (running - adopted) * (now - countedAt);
  }

  /**
   * How much speaks against it, in overdue jobs. A job that outlasts the slow downstream's line
   * proves no more than one that stood in it, and a habit that rests on few jobs may be too short.
   */
  double suspicion(long lineLength, long now) {
    if (extraStarts == 0 && isLittleKnown()) {
      // So little is known that it must have a second try.
      return 0;
    }
    double usualRun = habit() + (double) NOISE / (habit.samples() + 1);
    long used = Math.min(debt(now), (1 + extraStarts) * lineLength);
    return extraStarts + used / (OVERDUE_FACTOR * usualRun);
  }

  void started(long now) {
    debt = debt(now);
    countedAt = now;
    extraStarts = strikes(now) > 0 ? strikes(now) : extraStarts;
    unconfirmedSince = Math.min(unconfirmedSince, now - lag.total());
    startedAt = now;
    runningAtLastStart = ++running;
  }

  void countAdopted(int change, long now) {
    adoptedSince = adopted == 0 ? now : adoptedSince;
    adopted += change;
    running += change;
  }

  /** Its adopted jobs, unless a job that started after they came has been on time. */
  int adoptedInDoubt() {
    return onTimeAt < adoptedSince ? adopted : 0;
  }

  void finished(long start, long took, boolean onTime, boolean wantsMore, long now) {
    debt = debt(now);
    countedAt = now;
    if (onTime) {
      // As in TCP's slow start, each completion earns its own slot again and one more.
      double earned =
          wantsMore ? Math.min(Math.max(window, running) + 1, 2.0 * runningAtLastStart) : running;
      window = Math.max(earned, window - window / JOBS_AVERAGED / runningAtLastStart);
      onTimeAt = Math.max(onTimeAt, start);

      acquit();
    }
    running--;
    recentRun.add((double) took, now);
    lastRun = took;
    heardOfAt = now;
  }

  /** They count as usual ones, so that it takes several slow runs to tell otherwise. */
  void forgetRecentRuns(long now) {
    recentRun = new Average(LASTING);
    for (int i = 0; i < JOBS_AVERAGED; i++) {
      recentRun.add(habit(), now);
    }
  }

  void learn(long took, long now) {
    habit.add(hasHabit() ? Math.min((double) took, overdueAfter()) : (double) took, now);
  }

  /** A type that began with a backlog has only its first job to go by. */
  void forgetHabitOfOneJob() {
    habit = habit.samples() == 1 ? new Average(MEMORY) : habit;
  }

  /** Takes over the strikes that it has had elsewhere, if they are more; none acquits it. */
  void hear(int strikes, long now) {
    heardOfAt = now;
    if (strikes > 0) {
      unconfirmedSince = NEVER;
      lastRun = NONE;
      extraStarts = Math.max(extraStarts, strikes - 1);
      debt = Math.max(debt, strikes * BEHIND);
    } else {
      acquit();
    }
  }

  void acquit() {
    unconfirmedSince = NONE;
    extraStarts = 0;
    debt = 0;
  }

  static double overdueAfter(double usualRun) {
    return OVERDUE_FACTOR * usualRun + NOISE;
  }
}
