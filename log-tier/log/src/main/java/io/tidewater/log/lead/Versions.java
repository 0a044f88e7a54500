package io.tidewater.log.lead;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Status.State;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.LeaseToken;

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

  /** Whether the recorded lease is of an older version. */
  static boolean awaitsRerun(Status status) {
    return status.awaitsRerun();
  }

  /** Gives an unfinished job a later payload. */
  static void replace(ShardLeader leader, JobRef job, Job payload) {
    boolean mayExpire =
        payload.expiresInMillis() != null || leader.policies().expiresInMillis(job.name()) > 0;
    leader.proposals.addVersion(
        job,
        payload,
        version -> afterReplacing(job.statusOrInitial(), payload, version, mayExpire));
  }

  private static Status afterReplacing(
      Status status, Job payload, long version, boolean mayExpire) {
    Status replaced = status.withExpiry(payload.expiresInMillis());
    if (status.state() == State.LEASED) {
      return replaced.withVersion(version, payload.dueAtMillis());
    }
    // Otherwise it keeps its place in line, or a job that is often replaced would never start.
    boolean moves =
        mayExpire || Status.ifDelayed(payload.enqueuedAtMillis(), payload.dueAtMillis()) != null;
    long dueAt = moves ? Math.max(status.atMillis(), payload.dueAtMillis()) : status.atMillis();
    return replaced
        .next(State.WAITING, status.attempts(), dueAt, status.leaseId())
        .withVersion(version, 0);
  }

  /** The status with which a lease is recorded, given the one that the job has. */
  static Status beforeRecording(LeaseToken lease, JobRef job) {
    Status status = job.statusOrInitial();
    Long version = job.version();
    return version == null || status.state() == State.LEASED
        ? status
        : status.withVersion(version, isOutdated(lease, job) ? status.atMillis() : 0);
  }

  /** The status once a run of an older version has ended, with no start before the given time. */
  static Status afterOutdatedRun(Status status, long earliestMillis) {
    return status.afterOutdatedRun(earliestMillis);
  }
}
