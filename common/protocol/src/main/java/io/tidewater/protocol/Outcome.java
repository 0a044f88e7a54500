package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * What became of a lease.
 *
 * @param error is shortened to {@link Limits#ERROR_CHARS_MAX}
 * @param millis the new lease length for {@code EXTEND}, the wait that replaces the policy's for
 *     {@code FAIL}, or a snooze for {@code RELEASE}; {@link #BY_POLICY} leaves it to the policy.
 *     For {@code COMPLETE}, how long the worker has held this outcome back
 * @param precedesStart set on the extension that records a limited lease or checks a late one, as
 *     it would pass for a renewal, and on the release of a job that no handler has seen
 * @param replacesRevision set on an extension that may arrive after a later one. It gets {@code
 *     UNKNOWN} unless its lease's revision {@linkplain Revision#admits admits} it
 * @param result what a completion leaves for look-ups. It is kept only under {@code
 *     keep_finished_ms}
 */
public record Outcome(
    LeaseToken lease,
    Action action,
    String error,
    long millis,
    @Extension(value = 279, advisory = true) @Nullable Boolean precedesStart,
    @Extension(4200) @Nullable Long replacesRevision,
    @Extension(value = 852, advisory = true) byte @Nullable [] result) {
  public static final long BY_POLICY = -1;

  public Outcome {
    error = Excerpt.of(error, Limits.ERROR_CHARS_MAX);
  }

  public Outcome(LeaseToken lease, Action action, String error, long millis) {
    this(lease, action, error, millis, null);
  }

  public Outcome(
      LeaseToken lease, Action action, String error, long millis, @Nullable Boolean precedesStart) {
    this(lease, action, error, millis, precedesStart, null, null);
  }

  public Outcome with(LeaseToken other) {
    return new Outcome(other, action, error, millis, precedesStart, replacesRevision, result);
  }

  public Outcome replacing(long revision) {
    return new Outcome(lease, action, error, millis, precedesStart, revision, result);
  }

  public Outcome withResult(byte @Nullable [] bytes) {
    return bytes == null && result == null
        ? this
        : new Outcome(lease, action, error, millis, precedesStart, replacesRevision, bytes);
  }

  public int resultBytes() {
    return result == null ? 0 : result.length;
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

  /** The release of a job that no handler has seen. */
  public static Outcome givingBack(LeaseToken lease) {
    return new Outcome(lease, Action.RELEASE, "", BY_POLICY, /* precedesStart= */ true);
  }

  /**
   * Its answer where it is forbidden and others of its batch are not. To SQS a stale deletion is a
   * success, whereas one that is unknown comes again, and alone is refused.
   */
  public Status statusIfForbidden() {
    return action == Action.COMPLETE && LeaseToken.isVisibilityTimeout(lease.leaseId())
        ? Status.UNKNOWN
        : Status.STALE;
  }

  /** Whether it is like {@link #givingBack}, and so takes back any word of the job's start. */
  public boolean isGivingBack() {
    return action == Action.RELEASE && precedesStart != null;
  }

  /** Whether its job may not start again at once, if it ever may. */
  public boolean holdsJobBack() {
    return switch (action) {
      case COMPLETE, FAIL, FAIL_PERMANENTLY -> true;
      case RELEASE -> millis > 0;
      case EXTEND, EXPIRE -> false;
    };
  }
}
