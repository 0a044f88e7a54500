package io.tidewater.relay;

import io.tidewater.log.store.JobRef;
import org.jspecify.annotations.Nullable;

/** A job that a dispatcher holds, or is about to be sent. */
final class Dispatched {
  final Session session;
  final String type;

  /** Null for a job taken over from an earlier leader, until its status changes. */
  @Nullable JobRef job;

  /** The dispatcher reported the completion itself, so it need not be told to drop the job. */
  boolean completing;

  Dispatched(Session session, String type, @Nullable JobRef job) {
    this.session = session;
    this.type = type;
    this.job = job;
  }
}
