package io.tidewater.simulator.history;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that was seen of one job. Times are simulated nanoseconds, or {@link History#NEVER}. */
final class JobStory {
  /** One lease, from when its dispatcher sent it. */
  static final class Run {
    final LeaseToken lease;
    final long sentAt;

    /** The earliest that the lease may expire. */
    long endsAt;

    /** When a node first heard its worker fail or release it. */
    long givenBackAt = History.NEVER;

    boolean releaseConfirmed;

    /** The copies of renewals that nodes have heard, and not called stale. */
    int renewals;

    boolean renewalConfirmed;

    /** When its handler started. */
    long startedAt = History.NEVER;

    /** Whether its job was delivered again with no fault, so that it must never start. */
    boolean superseded;

    Run(LeaseToken lease, long sentAt, long endsAt) {
      this.lease = lease;
      this.sentAt = sentAt;
      this.endsAt = endsAt;
    }

    boolean started() {
      return startedAt != History.NEVER;
    }

    /** An extension before the start only has a limited job's lease recorded. */
    boolean isRenewedBy(Outcome outcome, long heardAt) {
      return outcome.action() == Outcome.Action.EXTEND && startedAt < heardAt;
    }

    @Override
    public String toString() {
      return "attempt %d from n%d at %s"
          .formatted(lease.attempt(), lease.dispatcher(), History.at(sentAt));
    }
  }

  final JobKey key;
  final Submission submission;
  final long firstSeenAt;
  final List<Run> runs = new ArrayList<>();

  /** When a node first heard a worker complete it. */
  long completableAt = History.NEVER;

  /** When it failed permanently, began its last attempt, or could first have expired. */
  long mortalAt = History.NEVER;

  /** When it was first confirmed as completed, cancelled or dead. */
  long finishedBy = History.NEVER;

  /** When its cancellation was first confirmed, which frees even a remembered ID. */
  long cancelledBy = History.NEVER;

  long redrivableAt = History.NEVER;
  boolean deletable;

  JobStory(JobKey key, Submission submission, long firstSeenAt) {
    this.key = key;
    this.submission = submission;
    this.firstSeenAt = firstSeenAt;
    if (submission.expiresInMillis() > 0) {
      mortalAt = submission.calledAt;
    }
  }

  @Nullable Run runOf(LeaseToken lease) {
    return runs.stream().filter(run -> run.lease.equals(lease)).findAny().orElse(null);
  }

  @Override
  public String toString() {
    return "job %s of %s, runs %s, completable at %s, mortal at %s, finished by %s"
        .formatted(
            key,
            submission,
            runs,
            History.at(completableAt),
            History.at(mortalAt),
            History.at(finishedBy));
  }
}
