package io.tidewater.dispatch;

import io.tidewater.protocol.JobKey;

/** A job that its shard counts as being here, and so will not relay again. */
abstract sealed class HeldJob permits BufferedJob, Lease {
  final Session session;
  final JobType type;
  final JobKey key;

  HeldJob(Session session, JobType type, JobKey key) {
    this.session = session;
    this.type = type;
    this.key = key;
  }
}
