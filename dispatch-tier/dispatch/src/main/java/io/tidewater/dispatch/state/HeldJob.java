package io.tidewater.dispatch.state;

import io.tidewater.protocol.JobKey;

/** A job that its shard counts as being here, and so will not relay again. */
public abstract sealed class HeldJob permits BufferedJob, Lease {
  private final Session session;
  private final JobType type;
  private final Lane lane;
  private final JobKey key;

  HeldJob(Session session, Lane lane, JobKey key) {
    this.session = session;
    this.lane = lane;
    type = lane.type();
    this.key = key;
  }

  public Session session() {
    return session;
  }

  public JobType type() {
    return type;
  }

  public Lane lane() {
    return lane;
  }

  public JobKey key() {
    return key;
  }
}
