package io.tidewater.server.net;

/**
 * How many more jobs a node may take in. Without a shortage of CPU there is no limit. In one, each
 * job that finishes earns the credit for another, and the backlog grows only as fast as the CPU
 * that is left allows. See journal/past-capacity.md.
 */
final class IntakeCredit {
  /** The jobs that may be taken in beyond those that finish, as the time in which so many do. */
  private static final double BURST_SECONDS = 0.1;

  /** What a finished job earns while more than that have piled up in this shortage. */
  private static final double PILED_UP_SHARE = 0.8;

  private static final double MEMORY_SECONDS = 0.5;
  private static final double GROWTH_HALVES_IN_SECONDS = 0.1;
  private static final double GROWTH_DOUBLES_IN_SECONDS = 0.25;

  /** Of the jobs that finish. It is where the search for spare CPU starts from. */
  private static final double GROWTH_SHARE_MIN = 0.02;

  private static final double GROWTH_PER_SECOND_MIN = 20;

  private long reviewedAtNanos;
  private long unfinishedBefore;
  private long unfinishedInCalm;
  private long taken;
  private long answered;
  private double takenPerSecond;
  private double finishedPerSecond;
  private boolean limited;
  private double growthPerSecond;
  private double credit;

  IntakeCredit(long nowNanos) {
    reviewedAtNanos = nowNanos;
  }

  boolean hasRoom() {
    return !limited || credit > 0;
  }

  /** A request is taken whole, and what it overdraws is paid back before the next. */
  void take(int jobs) {
    taken += jobs;
    credit -= jobs;
  }

  void answered(int jobs) {
    answered += jobs;
  }

  /** {@code unfinished} counts the jobs of the shards that this node leads. */
  void review(boolean isShortOfCpu, long unfinished, long nowNanos) {
    double seconds = Math.max(1e-6, (nowNanos - reviewedAtNanos) / 1e9);
    // A job that was not saved counts as finished. A shard that comes or goes counts for little.
    long finished = Math.clamp(answered - (unfinished - unfinishedBefore), 0, Integer.MAX_VALUE);
    double weight = Math.min(1, seconds / MEMORY_SECONDS);
    takenPerSecond += weight * (taken / seconds - takenPerSecond);
    finishedPerSecond += weight * (finished / seconds - finishedPerSecond);
    reviewedAtNanos = nowNanos;
    unfinishedBefore = unfinished;
    taken = 0;
    answered = 0;

    unfinishedInCalm = isShortOfCpu ? Math.min(unfinishedInCalm, unfinished) : unfinished;
    if (isShortOfCpu && !limited) {
      limited = true;
      growthPerSecond = takenPerSecond - finishedPerSecond;
      credit = finishedPerSecond * BURST_SECONDS;
    }
    if (limited) {
      double doublings =
          seconds / (isShortOfCpu ? -GROWTH_HALVES_IN_SECONDS : GROWTH_DOUBLES_IN_SECONDS);
      growthPerSecond =
          Math.max(
              growthPerSecond * Math.pow(2, Math.min(1, doublings)),
              Math.max(GROWTH_PER_SECOND_MIN, finishedPerSecond * GROWTH_SHARE_MIN));
      boolean piledUp = unfinished - unfinishedInCalm > finishedPerSecond * BURST_SECONDS;
      double earned = finished * (piledUp ? PILED_UP_SHARE : 1) + growthPerSecond * seconds;
      credit = Math.min(credit + earned, (finishedPerSecond + growthPerSecond) * BURST_SECONDS);
      limited = isShortOfCpu || credit <= 0 || growthPerSecond < 4 * takenPerSecond;
    }
  }
}
