package io.tidewater.log.lead;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Status.State;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.LeaseToken;
import java.util.Objects;

/**
 * The rules for a job whose payload is replaced. The shard cannot know whether it has started, and
 * need not: a lease names the version that it runs, and however an older one ends, the job waits
 * again at its first attempt.
 */
final class Versions {
  private Versions() {}

  static boolean isOutdated(LeaseToken lease, JobRef job) {
    return job.version() != null && !job.version().equals(lease.version());
  }

  /** Gives the attempt back, and lets the job wait until then whatever happens. */
  static Status snoozed(Status status, int attempt, long untilMillis) {
    return status
        .next(State.WAITING, attempt - 1, untilMillis, Status.SNOOZED)
        .heldUntil(untilMillis);
  }

  /** Gives an unfinished job a later payload. */
  static void replace(ShardLeader leader, JobRef job, Job payload) {
    Status status = job.statusOrInitial().withExpiry(payload.expiresInMillis());
    leader.proposals.addVersion(
        job,
        payload,
        version ->
            status.state() == State.LEASED
                ? status.notBegun().withVersion(version, payload.dueAtMillis())
                : waitingWith(leader, job, status, payload).withVersion(version, 0));
  }

  private static Status waitingWith(ShardLeader leader, JobRef job, Status status, Job payload) {
    long heldUntil =
        Objects.requireNonNullElse(
            status.heldUntilMillis(), status.attempts() > 0 ? status.atMillis() : 0);
    long dueAt = Math.max(heldUntil, payload.dueAtMillis());
    // With no delay it keeps its place in line, or a job that is often replaced would never start.
    boolean isDelayed = Status.ifDelayed(payload.enqueuedAtMillis(), payload.dueAtMillis()) != null;
    long at = isDelayed ? dueAt : Math.min(status.atMillis(), dueAt);
    // Only a first attempt can expire.
    boolean mayExpire =
        payload.expiresInMillis() != null || leader.policies().expiresInMillis(job.name()) > 0;
    Status waiting =
        status
            .next(State.WAITING, mayExpire ? 0 : status.attempts(), at, status.leaseId())
            .expiringFrom(at < dueAt ? dueAt : null);
    return heldUntil > 0 ? waiting.heldUntil(heldUntil) : waiting;
  }

  /** Whether a job waits after a failure, and not just for its newest payload's delay. */
  static boolean backsOff(Status status, long nowMillis) {
    return status.hasFailed()
        && Objects.requireNonNullElse(status.heldUntilMillis(), status.atMillis()) > nowMillis;
  }

  /** Whether the job may have got a delayed payload after it failed. */
  static boolean mayBeDelayed(JobRef job) {
    return job.version() != null || job.statusOrInitial().heldUntilMillis() != null;
  }

  /** Ends a job's backoff, but not the delay of its payload. False if that changes nothing. */
  static boolean endBackoff(
      ShardLeader leader, JobRef job, long payloadDueAtMillis, boolean dryRun) {
    Status status = job.statusOrInitial();
    long now = leader.clock.wallMillis();
    if (payloadDueAtMillis >= status.atMillis() && status.heldUntilMillis() == null) {
      return false;
    }
    if (dryRun) {
      return true;
    }
    Status retried =
        status.next(
            State.WAITING, status.attempts(), Math.max(now, payloadDueAtMillis), status.leaseId());
    leader.proposals.setStatus(
        job.with(payloadDueAtMillis > now ? retried.heldUntil(now) : retried));
    return true;
  }

  /** The status with which a lease is recorded, given the one that the job has. */
  static Status beforeRecording(LeaseToken lease, JobRef job) {
    Status status = job.statusOrInitial();
    Long version = job.version();
    return version == null || status.state() == State.LEASED
        ? status
        : status.withVersion(version, isOutdated(lease, job) ? status.atMillis() : 0);
  }
}
