package io.tidewater.dispatch.policy;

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

  /** Averages go by about so many jobs, which evens out one outlier. */
  static final int JOBS_AVERAGED = 16;

  /** The mean of so many jobs is seldom half as much again as the habit by chance. */
  private static final int RECENT_JOBS = 256;

  private static final long NONE = Long.MAX_VALUE;

  private double habit;
  private double usualRunning;
  private int jobsLearnt;
  private long learntAt;
  private int jobsFinished;
  private double recentRun;
  private long startedAt = NEVER;

  private int running;

  /** It may wrap; only differences are used. */
  private long startTimesSum;

  /** How many jobs it may run on the strength of its completions. */
  private double window = 1;

  /** The first start since a job last came back on time. */
  private long unconfirmedSince = NONE;

  private int extraStarts;
  private int startsSinceFinish;
  private long onTimeAt = NEVER;
  private long heardOfAt = NEVER;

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
    return recentRun;
  }

  boolean hasHabit() {
    return jobsLearnt > 0;
  }

  double habit() {
    return habit;
  }

  double overdueAfter() {
    return OVERDUE_FACTOR * habit + NOISE;
  }

  /** How long a slot that it takes is likely to stay taken. A few stragglers prove nothing. */
  double cost(long now) {
    return Math.max(
        habit,
        running < Math.max(STRIKES_MAX, window / 2)
            ? 0
            : (double) (running * now - startTimesSum) / running);
  }

  boolean isOverdue(long now) {
    return unconfirmedSince != NONE && now - unconfirmedSince > overdueAfter();
  }

  int strikes(long now) {
    return isOverdue(now) || running + 1 > window ? Math.min(1 + extraStarts, STRIKES_MAX) : 0;
  }

  /** Whether its jobs come back on time, or are not yet expected to. */
  boolean isOrderly(long now) {
    return !isOverdue(now) && (habit > Times.LONG_RUN || now - onTimeAt < Times.SECOND);
  }

  /** Whether another slot would leave it with no more than twice what it held while it kept up. */
  boolean isWithinUsual() {
    return running + 1 <= 2 * usualRunning;
  }

  int overdueStrikes(long now) {
    return isOverdue(now) ? strikes(now) : 0;
  }

  boolean isQuick(long now) {
    return cost(now) <= Times.LONG_RUN && !isOverdue(now);
  }

  /** Whether its jobs should have come back long ago, and none has. */
  boolean isSilent(long now) {
    return hasHabit()
        && running > 0
        && isOverdue(now - Times.SECOND)
        && now - heardOfAt > Math.max(Times.SECOND, 2 * recentRun);
  }

  /** With no habit to go by, its jobs may simply be long. */
  boolean isHung() {
    return hasHabit() && running > 0 && startsSinceFinish >= STRIKES_MAX - 1;
  }

  void started(long now) {
    if (strikes(now) > 0) {
      extraStarts = Math.min(extraStarts + 1, STRIKES_MAX);
    }
    startsSinceFinish = Math.min(startsSinceFinish + 1, STRIKES_MAX);
    unconfirmedSince = Math.min(unconfirmedSince, now);
    startedAt = now;
    running++;
    startTimesSum += now;
  }

  void finished(long start, long took, boolean onTime, boolean wantsMore, long now) {
    if (onTime) {
      // As in TCP's slow start, each completion earns its own slot again and one more.
      window =
          Math.max(
              running + (wantsMore ? 1 : 0),
              window - window / JOBS_AVERAGED / Math.max(1, running));
      onTimeAt = Math.max(onTimeAt, start);
      acquit();
    }
    running--;
    startTimesSum -= start;
    jobsFinished = Math.min(jobsFinished + 1, RECENT_JOBS);
    recentRun +=
        (took - recentRun)
            * Math.max(1.0 / jobsFinished, weightByTime(now - heardOfAt, Times.SECOND));
    startsSinceFinish = 0;
    heardOfAt = now;
  }

  /** A busy type's habit moves by time and not by jobs, or it would follow a slowdown at once. */
  void learn(long run, long now) {
    double sample = hasHabit() ? Math.min((double) run, overdueAfter()) : run;
    jobsLearnt = Math.min(jobsLearnt + 1, Integer.MAX_VALUE - 1);
    double byTime = weightByTime(now - learntAt, MEMORY);
    habit += (sample - habit) * Math.max(1.0 / jobsLearnt, byTime);
    usualRunning += (running - usualRunning) * byTime;
    learntAt = now;
  }

  /** Takes over the strikes that it has had elsewhere, if they are more; none acquits it. */
  void hear(int strikes, long now) {
    heardOfAt = now;
    if (strikes > 0) {
      unconfirmedSince = NEVER;
      extraStarts = Math.max(extraStarts, strikes - 1);
    } else {
      acquit();
    }
  }

  /**
   * Call after a late job has finished. A single one that was not very long may be chance, so the
   * type is as if untried.
   */
  void excuse(long run, boolean harmless) {
    if (running == 0
        && unconfirmedSince != NONE
        && (harmless || (extraStarts == 0 && run < Times.SECOND))) {
      // The later it was, the less its last good job counts for.
      onTimeAt -= OVERDUE_FACTOR * (long) (run - overdueAfter());
      acquit();
    }
  }

  /**
   * An idle type starts afresh after a long silence, and a strike or two do not outlast an onset.
   */
  void forget(long longAgo, long onset) {
    if (running == 0 && heardOfAt < (extraStarts > 1 ? longAgo : Math.max(longAgo, onset))) {
      acquit();
    }
  }

  boolean hasBeenIdleSince(long time) {
    return running == 0 && heardOfAt < time;
  }

  private static double weightByTime(long elapsed, long span) {
    return Math.min(1.0 / JOBS_AVERAGED, (double) elapsed / span);
  }

  private void acquit() {
    unconfirmedSince = NONE;
    extraStarts = 0;
  }
}
