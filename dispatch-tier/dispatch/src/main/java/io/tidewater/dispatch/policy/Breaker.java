package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.JOBS_AVERAGED;
import static io.tidewater.dispatch.policy.Times.NEVER;

/**
 * A circuit breaker for one type. It opens when the first attempts of many jobs fail in a row, and
 * then paces first attempts until any attempt succeeds.
 */
public final class Breaker {
  /** If half of all attempts fail, this many in a row happen once in a million jobs. */
  private static final int FAILURES_TO_OPEN = 20;

  private int failuresInRow;
  private int deathsInRow;
  private long openedAt;
  private boolean probesNewest;
  private long probedAt = NEVER;

  public boolean isOpen() {
    return failuresInRow >= FAILURES_TO_OPEN;
  }

  /**
   * Probes thin out from the moment it opens, so that a run of bad jobs is soon passed. They stay
   * close enough that a job with none ahead of it starts within the second that is promised.
   */
  public boolean admitsFirstAttempt(long now) {
    long gap = Math.min((now - openedAt + Times.LONG_RUN) / JOBS_AVERAGED, Times.BEHIND);
    return !isOpen() || now - probedAt >= gap;
  }

  public void firstAttemptStarted(long now) {
    probedAt = now;
    probesNewest = isOpen() && !probesNewest;
  }

  /** Every other probe is of the newest job, in case the older ones fail for their own reasons. */
  public boolean probesNewest(long now) {
    return probesNewest && isOpen() && admitsFirstAttempt(now);
  }

  public void firstAttemptFailed(long now) {
    if (!isOpen()) {
      failuresInRow++;
      openedAt = now;
    }
  }

  /** Such failures say nothing of the downstream, so they never open it. */
  public void failedPermanently() {
    deathsInRow = Math.min(deathsInRow + 1, FAILURES_TO_OPEN);
  }

  public boolean onlyFails() {
    return failuresInRow + deathsInRow >= FAILURES_TO_OPEN;
  }

  public void completed() {
    deathsInRow = 0;
    failuresInRow = 0;
  }
}
