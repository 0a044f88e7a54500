package io.tidewater.client;

import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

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
    return new JobFailure(Outcome.Action.FAIL, error, millisOf(wait));
  }

  /** Makes the job a dead letter now. */
  public static JobFailure permanent(String error) {
    return new JobFailure(Outcome.Action.FAIL_PERMANENTLY, error, Outcome.BY_POLICY);
  }

  /** Gives the job back for any worker to take, without using up an attempt. */
  public static JobFailure release() {
    return new JobFailure(Outcome.Action.RELEASE, "", Outcome.BY_POLICY);
  }

  /** Gives the job back to wait this long, without using up an attempt. */
  public static JobFailure snooze(Duration wait) {
    return new JobFailure(Outcome.Action.RELEASE, "", millisOf(wait));
  }

  private static long millisOf(Duration wait) {
    return Math.max(0, Math.min(TimeUnit.MILLISECONDS.convert(wait), Limits.DELAY_MILLIS_MAX));
  }

  Outcome.Action action() {
    return action;
  }

  /** Whether the job is given back or snoozed, which is no failure and uses no attempt. */
  public boolean isRelease() {
    return action == Outcome.Action.RELEASE;
  }

  long retryInMillis() {
    return retryInMillis;
  }
}
