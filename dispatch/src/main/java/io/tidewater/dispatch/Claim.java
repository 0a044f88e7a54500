package io.tidewater.dispatch;

import org.jspecify.annotations.Nullable;

/** One type's use of one pool's slots, now and in the past. */
final class Claim {
  static final int BYTES = 144;

  private static final double USUAL_SPAN = 20.0 * Nanos.SECOND;
  private static final int RUNS_AVERAGED = 8;

  final JobType type;
  final Pool pool;
  final long id;
  int running;

  /** Where it waits; null if it does not. */
  @Nullable Lane lane;

  /** Slot time used over weight, on the pool's virtual clock. */
  double virtualTime;

  /** Its place in the fair lane, which must not change while it is there. */
  double rankBySlots;

  double rankByTime;

  private int finished;
  private double meanRun;

  /** It may wrap; only differences are used. */
  private long startTimesSum;

  private double usualRun;
  private double usualRunning;
  private long changedAt;

  Claim(JobType type, Pool pool, long id) {
    this.type = type;
    this.pool = pool;
    this.id = id;
  }

  /** Counts running jobs too, so that it rises while a stalled type completes nothing. */
  double runTime(long now) {
    long ages = running * now - startTimesSum;
    return meanRun + (double) ages / Math.max(running, Math.min(finished + 1, 4));
  }

  double meanRun() {
    return meanRun;
  }

  /** Whether its jobs take several times as long as they used to, or very long by any measure. */
  boolean hasSlowed(long now) {
    return runTime(now) > (usualRun > 0 ? 4 * usualRun + 50 * Nanos.MILLI : Nanos.SECOND);
  }

  /** Whether enough of its jobs have finished to trust {@link #runTime} with one more slot. */
  boolean isProven() {
    return running <= finished;
  }

  /** The mean number of slots that it held while the pool had enough for all. */
  double usualRunning() {
    return usualRunning;
  }

  void started(long now, boolean calm) {
    learn(now, calm);
    running++;
    startTimesSum += now;
  }

  void finished(long startedAt, long now, boolean calm) {
    learn(now, calm);
    running--;
    startTimesSum -= startedAt;
    finished = Math.min(finished + 1, 1 << 30);
    meanRun += (now - startedAt - meanRun) / Math.min(finished, Math.max(RUNS_AVERAGED, running));
    if (calm) {
      usualRun = usualRun == 0 ? meanRun : Math.min(meanRun, usualRun * 1.001);
    }
    virtualTime += (now - startedAt) / type.policy.weight();
  }

  private void learn(long now, boolean calm) {
    if (calm) {
      double elapsed = (double) (now - changedAt);
      usualRunning += (running - usualRunning) * elapsed / (elapsed + USUAL_SPAN);
    }
    changedAt = now;
  }
}
