package io.tidewater.simulator.history;

import java.util.function.Supplier;

/**
 * Each thing that a run must show. docs/reference/guarantees.md maps the promises to these names.
 */
public enum Check {
  NO_SAVED_JOB_LOST,
  EVERY_JOB_FINISHES,
  DRAINS_ON_A_FULL_DISK,
  DEDUP_LINEARIZABLE,
  RESEND_MAKES_ONE_JOB,
  REFUSED_JOB_NOT_SAVED,
  REFUSED_ONLY_AT_QUOTA,
  PAYLOAD_INTACT,
  POWER_CUT_DAMAGES_NOTHING,
  NOTHING_EARLY,
  COMPLETED_STAYS_COMPLETED,
  CANCELLED_STAYS_CANCELLED,
  ATTEMPTS_EXACT,
  LONG_LEASE_SURVIVES,
  STALE_IS_FINAL,
  RESEND_GETS_SAME_ANSWER,
  NO_NEEDLESS_RERUN,
  CONCURRENCY_WITHIN_LIMIT,
  ONE_JOB_A_TICK,
  EXPIRES_ON_TIME,
  NEWEST_PAYLOAD_RUNS,
  DEAD_LETTERS_EXACT,
  OFFERED_WITHIN_A_SECOND,
  ONE_LEADER_A_TERM,
  NO_NEEDLESS_ELECTION,
  MEMORY_WITHIN_BOUND,
  DISK_WITHIN_QUOTA,
  DISK_FREED,
  STATS_EXACT,
  MODEL_ALLOWS,
  BATCHES_EXACT,
  FOLLOW_UPS_EXACT,
  WORKFLOWS_END,
  EVERY_CALL_ANSWERED,
  CLUSTER_RECOVERS;

  public void require(boolean holds, Supplier<String> evidence) {
    if (!holds) {
      throw new Violation(this, evidence.get());
    }
  }
}
