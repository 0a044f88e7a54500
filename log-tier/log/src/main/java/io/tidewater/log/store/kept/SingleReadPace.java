package io.tidewater.log.store.kept;

/**
 * Rests a drain's single reads while passes feed the workers. On a quick disk single reads would
 * otherwise take half of the jobs, at ten times the operations, and passes would read them again.
 */
final class SingleReadPace {
  /** Single reads still get one job for every so many that passes supply. */
  private static final int PASSED_PER_SINGLE = 8;

  /** They do not rest for passes that supply jobs so many times more slowly than they would. */
  private static final int SLOWER_MAX = 4;

  private long turnStartNanos;
  private long turnNanos;
  private int turnJobs;
  private long passedJobs;

  void beginTurn(int jobs, long nowNanos) {
    turnStartNanos = nowNanos;
    turnJobs = jobs;
    passedJobs = 0;
  }

  void endTurn(long nowNanos) {
    turnNanos = nowNanos - turnStartNanos;
  }

  /** A job that a pass had read has been taken. */
  void countPassed() {
    passedJobs++;
  }

  boolean allowsTurn(long nowNanos) {
    return passedJobs >= (long) PASSED_PER_SINGLE * turnJobs
        || nowNanos - turnStartNanos >= SLOWER_MAX * passedJobs * turnNanos / turnJobs;
  }
}
