package io.tidewater.log.life;

import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.protocol.LeaseToken;
import org.jspecify.annotations.Nullable;

/**
 * The run that a report is about, and what the shard knows of it besides the job's state.
 *
 * @param fromHolder the report comes from the dispatcher that holds the job, which alone can vouch
 *     for a lease that is not on record, or has run out there
 * @param mayRepeat an earlier copy of the report may have taken effect
 * @param hasEnded the log has the end of this lease
 * @param begun the job's handler may have begun it
 */
public record Run(
    LeaseToken lease, boolean fromHolder, boolean mayRepeat, boolean hasEnded, boolean begun) {
  /** For word that comes straight from a worker, and is no extension or failure. */
  public static Run byWorker(LeaseToken lease, boolean hasEnded) {
    return new Run(lease, false, false, hasEnded, false);
  }

  /** Its lease is on record, or the log shows neither its attempt nor its end. */
  public boolean mayBeOpen(JobState job) {
    return job instanceof Waiting waiting
        ? waiting.past().attempts() < lease.attempt() && !hasEnded
        : job instanceof Leased leased && is(leased.lease());
  }

  /**
   * A lease with no cluster's mark may be another's, unless its dispatcher or the log knows its ID.
   */
  public boolean isOfThisCluster(JobState job) {
    Lease recorded =
        job instanceof Leased leased
            ? leased.lease()
            : job instanceof JobState.Ending ending ? ending.lease() : null;
    return lease.cluster() != null || fromHolder || hasEnded || (recorded != null && is(recorded));
  }

  /** Whether the job has got a newer payload than this run had. */
  public boolean isOutdated(JobState job) {
    return job instanceof Whole whole
        && whole.payload().version() != null
        && !whole.payload().version().equals(lease.version());
  }

  boolean is(@Nullable Lease recorded) {
    return recorded != null && recorded.id() == lease.leaseId();
  }
}
