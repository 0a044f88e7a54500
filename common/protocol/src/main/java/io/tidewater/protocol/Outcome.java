package io.tidewater.protocol;

/**
 * What became of a lease.
 *
 * @param error is shortened to {@link Limits#ERROR_CHARS_MAX}
 * @param millis the new lease length for {@code EXTEND}, the wait that replaces the policy's for
 *     {@code FAIL}, or a snooze for {@code RELEASE}; {@link #BY_POLICY} leaves it to the policy.
 *     For {@code COMPLETE}, how long the worker has held this outcome back
 */
public record Outcome(LeaseToken lease, Action action, String error, long millis) {
  public static final long BY_POLICY = -1;

  public Outcome {
    error = Excerpt.of(error, Limits.ERROR_CHARS_MAX);
  }

  /** {@code EXPIRE} comes only from a dispatcher. */
  public enum Action {
    COMPLETE,
    FAIL,
    FAIL_PERMANENTLY,
    EXTEND,
    RELEASE,
    EXPIRE
  }

  /** {@code ELSEWHERE}: the dispatcher no longer holds the lease, so ask the job's shard. */
  public enum Status {
    OK,
    STALE,
    UNKNOWN,
    ELSEWHERE
  }

  public static Outcome of(LeaseToken lease, Action action) {
    return new Outcome(lease, action, "", BY_POLICY);
  }
}
