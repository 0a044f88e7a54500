package io.tidewater.simulator.history;

import io.tidewater.protocol.JobKey;
import org.jspecify.annotations.Nullable;

/** One copy of a cancel that a node heard, and which job it may have removed. */
final class Cancel {
  final long heardAt;

  /** Null while it may be any job of its ID. */
  private @Nullable JobKey key;

  private boolean foundNothing;

  Cancel(long heardAt, @Nullable JobKey key) {
    this.heardAt = heardAt;
    this.key = key;
  }

  void answered(@Nullable JobKey removed) {
    key = removed;
    foundNothing = removed == null;
  }

  boolean mayRemove(Submission submission) {
    return !foundNothing
        && (key == null || submission.jobs.values().stream().anyMatch(job -> job.key.equals(key)));
  }
}
