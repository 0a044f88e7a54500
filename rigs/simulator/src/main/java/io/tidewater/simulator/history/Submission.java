package io.tidewater.simulator.history;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.TypeName;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One call of enqueue for one job. Its payload starts with its serial, so it is unique. */
public final class Submission {
  final int serial;
  final Kind kind;
  final long calledAt;

  /** An empty ID is filled in once the client has generated one. */
  NewJob job;

  /** The jobs that carry this payload, by sequence: one, and another for each redrive. */
  final TreeMap<Long, JobStory> jobs = new TreeMap<>();

  /** When a node first heard a copy. A resend may get the answer of any earlier one. */
  long heardAt = History.NEVER;

  /** When a shard first said that it was saved. */
  long savedAt = History.NEVER;

  /** What the caller was told. */
  EnqueueResult.@Nullable Status answer;

  Submission(int serial, NewJob job, long calledAt) {
    this.serial = serial;
    this.job = job;
    this.kind = Kind.valueOf(job.type());
    this.calledAt = calledAt;
  }

  public NewJob job() {
    return job;
  }

  TypeName name() {
    return new TypeName(job.queue(), job.type());
  }

  /** Zero if it never expires. */
  long expiresInMillis() {
    return job.expiresInMillis() == 0 && kind.expires()
        ? Kind.EXPIRY_MILLIS
        : job.expiresInMillis();
  }

  boolean isKnownSaved() {
    return savedAt != History.NEVER || !jobs.isEmpty();
  }

  @Override
  public String toString() {
    return "submission %d (ID %s, %s/%s, called at %s, saved at %s, answered %s)"
        .formatted(
            serial, job.id(), job.queue(), kind, History.at(calledAt), History.at(savedAt), answer);
  }
}
