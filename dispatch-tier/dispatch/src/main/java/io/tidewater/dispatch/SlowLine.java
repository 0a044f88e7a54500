package io.tidewater.dispatch;

/**
 * The run times of a shortage's long jobs. Those that wait in one line take much the same time, so
 * a job that is well short of it, or well over, owes its length to something else. Where the times
 * vary widely, nothing follows.
 */
final class SlowLine {
  private static final int RUNS_AVERAGED = 16;
  private static final int SPREADS_APART = 4;

  private int runs;
  private double meanRun;
  private double spread;

  void add(long run) {
    runs = Math.min(runs + 1, RUNS_AVERAGED);
    spread += ((runs == 1 ? 0 : Math.abs(run - meanRun)) - spread) / runs;
    meanRun += (run - meanRun) / runs;
  }

  void clear() {
    runs = 0;
  }

  boolean isOutlastedBy(double run) {
    return runs == RUNS_AVERAGED && run > meanRun + SPREADS_APART * spread;
  }

  boolean wasOvertakenBy(long run) {
    return runs == RUNS_AVERAGED && run < meanRun - SPREADS_APART * spread;
  }
}
