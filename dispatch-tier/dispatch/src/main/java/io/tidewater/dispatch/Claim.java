package io.tidewater.dispatch;

import org.jspecify.annotations.Nullable;

/** One type's use of one pool's slots, now and in the past. */
final class Claim {
  static final int BYTES = 240;
  static final long LONG_RUN = 500 * Nanos.MILLI;

  private static final double USUAL_SPAN = 20.0 * Nanos.SECOND;
  private static final long USUAL_SPAN_MIN = 2 * Nanos.SECOND;
  private static final long STALE_AFTER = 5 * Nanos.SECOND;
  private static final long HEARSAY_LASTS = 30 * Nanos.SECOND;
  private static final int RUNS_MANY = 50;
  private static final int RUNS_AVERAGED = 8;

  final JobType type;
  final Pool pool;
  final long id;
  int running;
  int countedAsSlowed;

  /** Whether the {@link SlowLine} does not explain its last job, however long that was. */
  boolean lastWasOutOfLine;

  final QuickJobs quickJobs = new QuickJobs();

  /** Where it waits; null if it does not. */
  @Nullable Lane lane;

  /** Slot time used over weight, on the pool's virtual clock. */
  double virtualTime;

  /** Its place in a sorted lane, which must not change while it is there. */
  double rank;

  double tieRank;

  private int finished;
  private double meanRun;
  private long lastRun;
  private long runBeforeLast;
  private long finishedAt = Nanos.NEVER;

  /** It may wrap; only differences are used. */
  private long startTimesSum;

  // What it was like while the pool had slots for all. All four decay alike.
  private double usualRunning;
  private double usualFinishesPerNano;
  private double usualRunSquaresPerNano;
  private double usualWeight;
  private long calmFor;
  private long changedAt = Nanos.NEVER;

  Claim(JobType type, Pool pool, long id) {
    this.type = type;
    this.pool = pool;
    this.id = id;
  }

  /** Counts running jobs too, so that it rises while a stalled type completes nothing. */
  double runTime(long now) {
    // Two short jobs in a row show that long ones in the mean are over.
    double recentRun = Math.min(meanRun, (double) Math.max(lastRun, runBeforeLast));
    return recentRun + meanAge(now) * running / Math.max(running, Math.min(finished + 1, 4));
  }

  /** Whether its slots come back too seldom for others to wait for them. */
  boolean isLong(long now) {
    return runTime(now) > LONG_RUN;
  }

  /** Of its running jobs. */
  double meanAge(long now) {
    return running == 0 ? 0 : (double) (running * now - startTimesSum) / running;
  }

  double meanRun() {
    return meanRun;
  }

  /** Whether {@link #runTime} rests on enough jobs, and late enough ones, to risk another slot. */
  boolean isProven(long since, long now) {
    boolean justFinished = now - finishedAt < 2 * meanRun + 20 * Nanos.MILLI;
    return running <= finished && (justFinished || (running == 0 && finishedAt - lastRun >= since));
  }

  /** Its running jobs, plus its last two if they were long and ended since the given time. */
  int strikes(double longRun, long since) {
    boolean lastWasLong = lastRun > longRun && finishedAt >= since && !lastWasOutOfLine;
    return running + (!lastWasLong ? 0 : runBeforeLast <= longRun ? 1 : 2);
  }

  /** Whether its type is said to be slow, and nothing has been seen of it here since. */
  boolean isSuspectedByHearsay(long now) {
    return type.suspectedAt > Math.max(finishedAt, now - HEARSAY_LASTS);
  }

  /** How many times longer than its usual job its running ones are, or else its last one was. */
  double surprise(long now) {
    double usualRun = usualFinishesPerNano > 0 ? usualRunning / usualFinishesPerNano : 0;
    double run = running > 0 ? meanAge(now) : isSuspectedByHearsay(now) ? LONG_RUN : lastRun;
    return run / (usualRun + 50 * Nanos.MILLI);
  }

  /** The mean number of slots that it held. */
  double usualRunning() {
    // The mean starts from zero, and would take a minute to get near the truth.
    return hasPast() ? usualRunning / usualWeight : usualRunning;
  }

  boolean hasPast() {
    // A short time will do for many jobs, each far shorter than it.
    boolean ample = finished >= RUNS_MANY && 20 * usualRunning / usualFinishesPerNano < calmFor;
    return calmFor >= (ample ? USUAL_SPAN_MIN / 4 : USUAL_SPAN_MIN) && usualFinishesPerNano > 0;
  }

  /** Whether its jobs take several times as long as they used to, by Little's law. */
  boolean hasSlowed(long now) {
    return hasPast() && runTime(now) > slowRun();
  }

  /** Whether its last job, and those that it runs, are no slower than they used to be. */
  boolean isAsQuickAsEver(long now) {
    return Math.max((double) lastRun, runTime(now)) <= slowRun();
  }

  void started(long now, boolean calm) {
    learn(0, now, calm);
    running++;
    startTimesSum += now;
  }

  void finished(long startedAt, long now, boolean calm, long shortFor) {
    learn(now - startedAt + 1.0, now, calm);
    running--;
    startTimesSum -= startedAt;
    finished = Math.min(finished + 1, 1 << 30);
    // A job from well before this shortage says nothing about it.
    boolean stale = now - shortFor - finishedAt > STALE_AFTER;
    finishedAt = now;
    runBeforeLast = stale ? 0 : lastRun;
    lastRun = now - startedAt;
    meanRun += (lastRun - meanRun) / Math.min(finished, Math.max(RUNS_AVERAGED, running));
    virtualTime += lastRun / type.policy.weight();
  }

  /** The {@link #runTime} that is more than chance. */
  double slowRun() {
    double usualRun = usualRunning / usualFinishesPerNano;
    // Where a few jobs are much longer than the rest, those that run are mostly the long ones.
    double usualAge = usualRunSquaresPerNano / 2 / usualRunning;
    return Math.min(Math.max(4 * usualRun, 3 * (usualRun + usualAge)), 10 * usualRun)
        + 50 * Nanos.MILLI;
  }

  /** {@code run} is the length of the job that has just ended; zero if one has started. */
  private void learn(double run, long now, boolean calm) {
    if (calm && changedAt != Nanos.NEVER) {
      long elapsed = now - changedAt;
      // A slowdown becomes the usual only if it lasts for minutes without causing a shortage.
      // A short past must not be outweighed any sooner, nor while the slowdown is setting in.
      boolean slowing = hasPast() && runTime(now) > slowRun() / 2;
      double span = elapsed + (slowing ? 16 * USUAL_SPAN / usualWeight : USUAL_SPAN);
      usualRunning += (running - usualRunning) * elapsed / span;
      usualFinishesPerNano += ((run > 0 ? 1 : 0) - usualFinishesPerNano * elapsed) / span;
      usualRunSquaresPerNano += (run * run - usualRunSquaresPerNano * elapsed) / span;
      usualWeight += (1 - usualWeight) * elapsed / span;
      calmFor += elapsed;
    }
    changedAt = now;
  }
}
