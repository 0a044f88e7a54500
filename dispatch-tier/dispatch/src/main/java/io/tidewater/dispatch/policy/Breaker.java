package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.JOBS_AVERAGED;
import static io.tidewater.dispatch.policy.Times.NEVER;
import static io.tidewater.dispatch.policy.Times.SECOND;

/**
 * A circuit breaker for one type. It opens when the first attempts of many jobs fail in a row, and
 * then paces first attempts until any attempt succeeds.
 */
public final class Breaker {
  /** If half of all attempts fail, this many in a row happen once in a million jobs. */
  private static final int FAILURES_TO_OPEN = 20;

  private int failuresInRow;
  private long openedAt;
  private long probedAt = NEVER;

  public boolean isOpen() {
    return failuresInRow >= FAILURES_TO_OPEN;
  }

  /**
   * Probes thin out from the moment it opens, so that a run of bad jobs is soon passed, until they
   * are a second apart, so that an outage's end is soon seen.
   */
  public boolean admitsFirstAttempt(long now) {
    return !isOpen()
        || now - probedAt >= Math.clamp((now - openedAt) / JOBS_AVERAGED, Times.NOISE / 4, SECOND);
  }

  public void firstAttemptStarted(long now) {
    probedAt = now;
  }

  public void firstAttemptFailed(long now) {
    if (!isOpen()) {
      failuresInRow++;
      openedAt = now;
    }
  }

  public void completed() {
    failuresInRow = 0;
  }
}
