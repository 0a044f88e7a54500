package io.tidewater.dispatch.state;

/**
 * How long a pool's jobs stand in line at their downstream. Slots that idle for part of that time
 * only shorten the line. A downstream that has merely become slower looks the same, so now and then
 * it tries the other assumption for a second, and compares how many jobs end. Dispatchers that
 * share a downstream must try it together, so it goes by cluster time.
 */
public final class DownstreamLine {
  private static final int JOBS_AVERAGED = 256;

  /** A few jobs that hang say nothing of the rest. */
  private static final long DELAY_MAX = 100 * Nanos.MILLI;

  private static final int SECONDS_PER_TRIAL = 8;

  /** A smaller loss may be chance. */
  private static final double RATE_KEPT_MIN = 0.94;

  /** No trial explains such a gain, so the downstream has changed. */
  private static final double RATE_OF_A_CHANGE = 1.5;

  private long delay;
  private long second;
  private int ends;
  private int endsBefore;
  private boolean idlingCosts;

  /** {@code jobsDelay} is by how much the job outlasted its type's habit. */
  public void jobEnded(long jobsDelay, long wallMillis) {
    if (wallMillis / 1_000 != second) {
      if (isTrial()) {
        idlingCosts =
            idlingCosts ? ends < RATE_KEPT_MIN * endsBefore : endsBefore < RATE_KEPT_MIN * ends;
      }
      idlingCosts &= ends < RATE_OF_A_CHANGE * endsBefore;
      second = wallMillis / 1_000;
      endsBefore = ends;
      ends = 0;
    }
    ends++;
    delay += (Math.min(jobsDelay, DELAY_MAX) - delay) / JOBS_AVERAGED;
  }

  /** Zero while it assumes that there is no line. */
  public long millis() {
    return idlingCosts == isTrial() ? delay / Nanos.MILLI : 0;
  }

  private boolean isTrial() {
    return second % SECONDS_PER_TRIAL == SECONDS_PER_TRIAL - 1;
  }
}
