package io.tidewater.log.lead;

import io.tidewater.log.store.entry.Note.BulkCall;
import io.tidewater.protocol.message.ShardRequest.Attempt;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import org.jspecify.annotations.Nullable;

/** Makes the tries at a step of a bulk operation act, and count, as one. */
record BulkCalls(Proposals proposals) {
  private static final long NO_END = Long.MAX_VALUE;

  /** An SQS purge names no end, so each gateway takes its own, and the earliest holds. */
  Sweep withEarliestEnd(Sweep sweep) {
    Attempt attempt = sweep.attempt();
    if (attempt == null || attempt.isOneSweep() == null) {
      return sweep;
    }
    long earlier = proposals.notes().bulkCall(attempt.call()).toMillis();
    if (sweep.selection().toMillis() < earlier) {
      proposals.note(new BulkCall(attempt.call(), 0, 0, 0, sweep.selection().toMillis()));
    }
    return sweep.before(earlier);
  }

  /** Whether no later try at the same call has been heard. From now on no earlier one will be. */
  boolean isLatest(Attempt attempt) {
    BulkCall call = proposals.notes().bulkCall(attempt.call());
    if (attempt.number() > Math.max(stepOf(attempt), call.latestTry())) {
      proposals.note(new BulkCall(attempt.call(), attempt.number(), 0, 0, NO_END));
    }
    return attempt.number() >= Math.max(call.latestTry(), call.step());
  }

  /** Adds to what a step has done, straight after the jobs' own change so as to commit with it. */
  void count(@Nullable Attempt attempt, int jobs) {
    // An SQS reply has no count, and its gateways number their steps alike.
    if (attempt != null && attempt.isOneSweep() == null && jobs > 0) {
      proposals.note(
          new BulkCall(attempt.call(), 0, stepOf(attempt), countOf(attempt) + jobs, NO_END));
    }
  }

  /** What all tries at the step have done so far. */
  int countOf(@Nullable Attempt attempt) {
    if (attempt == null) {
      return 0;
    }
    BulkCall call = proposals.notes().bulkCall(attempt.call());
    return call.step() == stepOf(attempt) ? call.jobs() : 0;
  }

  private static long stepOf(Attempt attempt) {
    return attempt.first() == null ? 1 : attempt.first();
  }
}
