package io.tidewater.log.lead.batches;

import io.tidewater.log.life.JobState;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.CallMarks;

/** What a final job needs a roll call for. */
enum CallNeed {
  NONE,
  /** To make up for what it may not have heard: all parts that have not completed. */
  CATCH_UP,
  /** To be sure that its failed parts still are so, before it runs or dies. */
  CHECK_FAILED,
  /** To see whether it awaits only parts that have left no trace. */
  FIND_MISSING,
  /** None yet, but time alone will change that. */
  LATER;

  /** A purge may take so long, after the last of a batch's parts, to come to its final job. */
  private static final long PURGE_MILLIS = 3_600_000;

  /** For the redrive of the parts to follow that of their final job. */
  private static final long REDRIVE_MILLIS = 10_000;

  static CallNeed of(JobRef job, Note.Recovered recovered, long nowMillis) {
    BatchState state = job.facts().state();
    if (state == null || !(job.state() instanceof JobState.Awaiting) || state.progress().isOpen()) {
      return NONE;
    }
    CallMarks marks = state.marks();
    if (marks.calledAsOfMillis() == CallMarks.UNCALLED
        || Math.max(marks.calledAsOfMillis(), job.enqueuedAtMillis()) < recovered.atMillis()) {
      return CATCH_UP;
    }
    if (state.progress().hasEnded()) {
      return toEndWait(job, state, nowMillis);
    }
    return marks.loss() == CallMarks.Loss.NONE ? NONE : FIND_MISSING;
  }

  /** Given that no part is pending. It is {@link #CHECK_FAILED} if the job may now run or die. */
  static CallNeed toEndWait(JobRef job, BatchState state, long nowMillis) {
    CallMarks marks = state.marks();
    if (marks.purgedAtMillis() != 0) {
      return nowMillis < marks.purgedAtMillis() + PURGE_MILLIS ? LATER : CHECK_FAILED;
    }
    Long excusedMillis = marks.excusedMillis();
    if (excusedMillis == null || !diesOfFailures(state)) {
      return CHECK_FAILED;
    }
    if (state.failedAsOfMillis() <= excusedMillis) {
      return NONE;
    }
    long redrivenAtMillis = job.enqueuedAtMillis();
    return state.failedAsOfMillis() < redrivenAtMillis
            && nowMillis < redrivenAtMillis + REDRIVE_MILLIS
        ? LATER
        : CHECK_FAILED;
  }

  static boolean diesOfFailures(BatchState state) {
    return state.progress().failed() > 0
        && state.batch().awaits().after() == Awaits.After.COMPLETED;
  }
}
