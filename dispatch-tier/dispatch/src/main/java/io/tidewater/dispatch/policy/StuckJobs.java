package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.LONG_RUN;
import static io.tidewater.dispatch.policy.Times.NEVER;

/**
 * Finds the jobs that fill a {@link ConcurrencySearch}'s limit and do not end. A probe that passes
 * them all shows that they are not standing in a downstream's line, and so need not count.
 */
final class StuckJobs {
  private static final long NONE = Long.MAX_VALUE;

  private final Average usualRun = new Average(LONG_RUN);
  private int count;
  private long startedBefore = NEVER;
  private long startedAt = NEVER;
  private long endedAt = NEVER;

  /** The first since a job last ended. */
  private long probedAt = NONE;

  /** One goes when all are overdue, and another each time that the silence has doubled. */
  boolean admitsProbe(long now) {
    return now - Math.max(startedAt, endedAt)
        > Math.max(Conduct.overdueAfter(usualRun.value()), (double) (startedAt - endedAt));
  }

  void started(boolean isProbe, long now) {
    startedAt = now;
    probedAt = isProbe ? Math.min(probedAt, now) : probedAt;
  }

  /** Returns how many of the jobs that were {@code counted} no longer are. */
  int ended(long start, int counted, long now) {
    boolean passedAll = start >= probedAt;
    probedAt = NONE;
    endedAt = now;
    if (start <= startedBefore && count > 0) {
      count--;
      return 0;
    }
    usualRun.add((double) (now - start), now);
    if (!passedAll) {
      return 1;
    }
    count += counted - 1;
    startedBefore = startedAt;
    return counted;
  }

  /** Returns how many there were. */
  int forget() {
    int were = count;
    count = 0;
    return were;
  }
}
