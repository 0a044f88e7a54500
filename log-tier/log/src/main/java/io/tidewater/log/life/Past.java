package io.tidewater.log.life;

import org.jspecify.annotations.Nullable;

/**
 * What a job's runs have shown.
 *
 * @param attempts how many it has been charged, a recorded lease included
 * @param losses how often its lease was lost along with others, which costs no attempt, since a
 *     worker last reported on it
 * @param error the last one, which is only for people to read; empty for none
 * @param failedLeaseId the lease that reported that failure, until the job has another
 * @param placeMillis where it stood in its lane when it was leased. It goes back there if that run
 *     is given up or lost
 */
public record Past(
    int attempts,
    int losses,
    String error,
    @Nullable Long failedLeaseId,
    @Nullable Long placeMillis) {
  public static final Past NONE = new Past(0, 0, "", null, null);

  /** Once the job has had another lease. */
  Past charged(int attemptsInAll) {
    return new Past(attemptsInAll, losses, error, null, placeMillis);
  }

  Past withLosses(int changed) {
    return new Past(attempts, changed, error, failedLeaseId, placeMillis);
  }

  /** For an error that no worker reported. */
  Past withError(String text) {
    return new Past(attempts, losses, text, null, placeMillis);
  }

  Past withoutAttempts() {
    return new Past(0, losses, error, failedLeaseId, placeMillis);
  }

  public Past withPlace(@Nullable Long millis) {
    return new Past(attempts, losses, error, failedLeaseId, millis);
  }

  boolean hasFailure() {
    return attempts > 0 || failedLeaseId != null || !error.isEmpty();
  }
}
