package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * A job and where it stands.
 *
 * @param attempts how many have been charged, a recorded lease included
 * @param atMillis when it is due, its recorded lease ends, it died, or its ID is forgotten
 * @param heldUntilMillis only for a restore: the end of a snooze or a backoff, which the delay of a
 *     later payload may outlast
 * @param expiresFromMillis only for a restore: what its expiry counts from, if not {@code atMillis}
 * @param snoozed only for a restore: true if its wait is no backoff, though it may have failed
 */
public record JobView(
    JobKey key,
    Job job,
    State state,
    int attempts,
    long atMillis,
    String lastError,
    @Extension(value = 122, advisory = true) @Nullable Long heldUntilMillis,
    @Extension(value = 203, advisory = true) @Nullable Long expiresFromMillis,
    @Extension(value = 262, advisory = true) @Nullable Boolean snoozed) {
  public JobView(JobKey key, Job job, State state, int attempts, long atMillis, String lastError) {
    this(key, job, state, attempts, atMillis, lastError, null, null, null);
  }

  public JobView(
      JobKey key,
      Job job,
      State state,
      int attempts,
      long atMillis,
      String lastError,
      @Nullable Long heldUntilMillis) {
    this(key, job, state, attempts, atMillis, lastError, heldUntilMillis, null, null);
  }

  public JobView expiringFrom(@Nullable Long millis) {
    return new JobView(
        key, job, state, attempts, atMillis, lastError, heldUntilMillis, millis, snoozed);
  }

  /** A job in its first second of running still shows as {@code DISPATCHED}. */
  public enum State {
    WAITING,
    DELAYED,
    DISPATCHED,
    LEASED,
    DEAD,
    REMEMBERED
  }
}
