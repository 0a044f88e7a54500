package io.tidewater.client;

import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import java.time.Duration;
import java.util.Objects;

/**
 * Thrown by a handler to say what should become of its job. Any other exception fails the attempt
 * and leaves the retry to the policy.
 */
public final class JobFailure extends RuntimeException {
  private final Outcome.Action action;
  private final long retryInMillis;

  private JobFailure(Outcome.Action action, String error, long retryInMillis) {
    super(Objects.requireNonNull(error, "error"), null, false, false);
    this.action = action;
    this.retryInMillis = retryInMillis;
  }

  /** Fails the attempt with exactly this text, and leaves the retry to the policy. */
  public static JobFailure retry(String error) {
    return new JobFailure(Outcome.Action.FAIL, error, Outcome.BY_POLICY);
  }

  /** Fails the attempt. If any is left, the next comes after this wait, not the policy's. */
  public static JobFailure retryIn(Duration wait, String error) {
    long millis = Math.max(0, Math.min(wait.toMillis(), Limits.DELAY_MILLIS_MAX));
    return new JobFailure(Outcome.Action.FAIL, error, millis);
  }

  /** Makes the job a dead letter now. */
  public static JobFailure permanent(String error) {
    return new JobFailure(Outcome.Action.FAIL_PERMANENTLY, error, Outcome.BY_POLICY);
  }

  /** Gives the job back for any worker to take, without using up an attempt. */
  public static JobFailure release() {
    return new JobFailure(Outcome.Action.RELEASE, "", Outcome.BY_POLICY);
  }

  Outcome.Action action() {
    return action;
  }

  long retryInMillis() {
    return retryInMillis;
  }
}
