package io.tidewater.log.lead.bulk;

import io.tidewater.log.lead.OwnedNumbers;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.entry.Note.BulkCall;
import io.tidewater.protocol.message.ShardRequest.Attempt;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import org.jspecify.annotations.Nullable;

/** Makes the tries at a step of a bulk operation act, and count, as one. */
public record BulkCalls(Proposals proposals, OwnedNumbers numbers) {
  private static final long NO_END = Long.MAX_VALUE;

  public BulkCalls(Proposals proposals) {
    this(proposals, new OwnedNumbers());
  }

  /** An SQS purge names no end, so each gateway takes its own, and the earliest holds. */
  public Sweep withEarliestEnd(Sweep sweep) {
    Attempt attempt = sweep.attempt();
    if (attempt == null || attempt.isOneSweep() == null) {
      return sweep;
    }
    long earlier = recordOf(attempt).toMillis();
    if (sweep.selection().toMillis() < earlier) {
      proposals.note(new BulkCall(keysOf(attempt).owned(), 0, 0, 0, sweep.selection().toMillis()));
    }
    return sweep.before(earlier);
  }

  /** Whether no later try at the same call has been heard. From now on no earlier one will be. */
  boolean isLatest(Attempt attempt) {
    BulkCall call = recordOf(attempt);
    if (attempt.number() > Math.max(stepOf(attempt), call.latestTry())) {
      proposals.note(new BulkCall(keysOf(attempt).owned(), attempt.number(), 0, 0, NO_END));
    }
    return attempt.number() >= Math.max(call.latestTry(), call.step());
  }

  /** Adds to what a step has done, straight after the jobs' own change so as to commit with it. */
  void count(@Nullable Attempt attempt, int jobs) {
    // An SQS reply has no count, and its gateways number their steps alike.
    if (attempt != null && attempt.isOneSweep() == null && jobs > 0) {
      proposals.note(
          new BulkCall(
              keysOf(attempt).owned(), 0, stepOf(attempt), countOf(attempt) + jobs, NO_END));
    }
  }

  /** What all tries at the step have done so far. */
  int countOf(@Nullable Attempt attempt) {
    if (attempt == null) {
      return 0;
    }
    BulkCall call = recordOf(attempt);
    return call.step() == stepOf(attempt) ? call.jobs() : 0;
  }

  private BulkCall recordOf(Attempt attempt) {
    return keysOf(attempt)
        .all()
        .mapToObj(proposals.notes()::bulkCall)
        .reduce(BulkCall::and)
        .orElseThrow();
  }

  private OwnedNumbers.Keys keysOf(Attempt attempt) {
    return numbers.keysOf(attempt.owner(), attempt.call());
  }

  private static long stepOf(Attempt attempt) {
    return attempt.first() == null ? 1 : attempt.first();
  }
}
