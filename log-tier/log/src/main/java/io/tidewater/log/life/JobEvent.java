package io.tidewater.log.life;

import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.Progress;
import org.jspecify.annotations.Nullable;

/**
 * All that can happen to a saved job. Where one has {@code dispatched}, that says whether a
 * dispatcher may hold the job, and so may have started it without the log's knowledge.
 */
public sealed interface JobEvent {
  /** Word of a run, from its worker or its dispatcher. */
  sealed interface OfRun extends JobEvent {
    Run run();
  }

  /** Word that counts only while the run's lease is open. */
  sealed interface OfLease extends OfRun {}

  /** The work is done, however late. */
  record Complete(Run run, boolean dispatched) implements OfRun {}

  /** Like a completion, and the copy carries on in another queue. */
  record Move(Run run, boolean dispatched, Job copy) implements OfRun {}

  /**
   * Puts the lease on record, or renews it.
   *
   * @param millis from now; null for the length with which it began
   * @param lengthMillis that length, if the sender knows it
   * @param replacesRevision from a worker, see {@link Revision#admits}
   * @param reachedRevision from a dispatcher, the revision that the lease has there
   */
  record Extend(
      Run run,
      @Nullable Long millis,
      @Nullable Long lengthMillis,
      @Nullable Long replacesRevision,
      @Nullable Revision reachedRevision)
      implements OfLease {
    /** Whether it is for this lease, and may have been overtaken by another extension of it. */
    public boolean isOutOfOrder(Leased job) {
      Revision last = job.renewals().revision();
      if (!run.is(job.lease())) {
        return false;
      }
      if (reachedRevision != null) {
        return reachedRevision.number() < last.number();
      }
      return replacesRevision != null
          && !last.admits(replacesRevision, askedMillisOf(job.lease()), firstMillisOf(job.lease()));
    }

    long askedMillisOf(Lease lease) {
      return millis != null ? millis : firstMillisOf(lease);
    }

    /** Where that is not on record, no length that a worker can name is as long. */
    private static long firstMillisOf(Lease lease) {
      return lease.lengthMillis() != null ? lease.lengthMillis() : Long.MAX_VALUE;
    }
  }

  /** With no {@code waitMillis}, the policy says when it is retried. */
  record Fail(Run run, String error, @Nullable Long waitMillis, boolean permanently)
      implements OfLease {}

  /**
   * The worker gives the job back, at no cost in attempts.
   *
   * @param unseen no handler has seen the job under this lease
   */
  record Release(Run run, long snoozeMillis, boolean unseen) implements OfLease {}

  /**
   * The dispatcher saw the lease run out.
   *
   * @param inCompany any of its worker's jobs may have been the cause
   * @param losses those with which the lease began, if its record may show fewer
   */
  record Lose(Run run, boolean inCompany, @Nullable Integer losses) implements OfLease {}

  /** Time has passed, and no dispatcher holds the job. */
  record TimeUp() implements JobEvent {}

  /** Its order key has no turn for it. See {@link JobState.Blocked#isOvertaken}. */
  record Block(boolean isOvertaken) implements JobEvent {}

  /** It is the job's turn among those of its order key. */
  record Unblock() implements JobEvent {}

  /** An enqueue brings a later payload, whose record is to have this number. */
  record Replace(Job payload, long sequence, @Nullable Edits edits) implements JobEvent {}

  /** No part of a final job is pending. With an {@code objection}, it dies of that. */
  record PartsEnded(Progress progress, Awaits.After after, @Nullable String objection)
      implements JobEvent {
    public PartsEnded(Progress progress, Awaits.After after) {
      this(progress, after, null);
    }
  }

  /** Ends a backoff, but not the delay of the job's payload. */
  record RetryNow(long payloadDueAtMillis) implements JobEvent {}

  /** Its FIFO queue's delay has changed, so that it would have been due at this time. */
  record Redelay(long dueAtMillis) implements JobEvent {}

  /**
   * A cancellation or a purge. Dead letters would hold the job's ID until the given time.
   *
   * @param freesKey the next job of its order key need not wait for its run to end
   */
  record Cancel(boolean dispatched, long idHeldUntilMillis, boolean freesKey) implements JobEvent {}

  /** Deletes a dead letter, which alone holds its ID until the given time. */
  record Delete(long idHeldUntilMillis) implements JobEvent {}

  /** Enqueues a dead letter's newest payload again. */
  record Redrive(Job payload) implements JobEvent {}

  /** A later job or payload takes a dead letter's ID. */
  record Follow(Sequel sequel) implements JobEvent {}

  /** A restore brings a later job with its ID, or no copy of an ordered job can be read. */
  record Displace(String error) implements JobEvent {}

  /** An import brings a whole copy of the damaged job, which takes its place. */
  record Supersede(boolean dispatched) implements JobEvent {}

  /** An import brings a whole copy of its newest payload, which is damaged. */
  record Mend(Job payload, long sequence, Whole state) implements JobEvent {}

  /** The record is of no more use: another shard has it, or a new job has taken its ID. */
  record Discard() implements JobEvent {}
}
