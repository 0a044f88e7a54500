package io.tidewater.protocol.batch;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.MadeId;
import io.tidewater.protocol.Schedule;

/** Tells a backup's jobs from those that came after it began, for its shards and for its reader. */
public final class Beginnings {
  private Beginnings() {}

  /** A redriven job or a tick's belongs in a backup whatever its number. */
  public static boolean isOlderThanItsRecord(Job job) {
    return job.redrivenFromMillis() != null || Schedule.tickOf(job.id()) != null;
  }

  /** A backup that began before the shard gave out this number has no need of the job. */
  public static long numberOf(Job job, long sequence) {
    if (isOlderThanItsRecord(job)) {
      return 0;
    }
    long step = MadeId.stepOf(job.id());
    return step < 0 ? sequence : Math.min(sequence, step);
  }
}
