package io.tidewater.protocol;

/**
 * What became of a lease.
 *
 * @param millis the new lease length for {@code EXTEND}, or the wait that replaces the policy's for
 *     {@code FAIL}; {@link #BY_POLICY} leaves it to the policy
 */
public record Outcome(LeaseToken lease, Action action, String error, long millis) {
  public static final long BY_POLICY = -1;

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
