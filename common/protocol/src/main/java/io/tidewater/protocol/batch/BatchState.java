package io.tidewater.protocol.batch;

import io.tidewater.protocol.wire.Extension;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a batch stands.
 *
 * @param round how often the final job was redriven at cluster format 7, which forgot its failures
 * @param isReleased the final job has become due, and its progress no longer changes
 * @param failedAsOfMillis the time of the latest failure of a part, or at format 7 of word of one
 * @param revivedAsOfMillis at format 7, that of word that a part was pending again
 * @param blockRecords the numbers of the records that hold its blocks after the first
 */
public record BatchState(
    Batch batch,
    int round,
    boolean isReleased,
    long failedAsOfMillis,
    long revivedAsOfMillis,
    List<Long> blockRecords,
    @Extension(7301) @Nullable CallMarks callMarks) {
  public static BatchState of(Batch batch) {
    return new BatchState(batch, 0, false, 0, 0, List.of(), null);
  }

  public Progress progress() {
    return batch.progress();
  }

  /** A job that was redriven at format 7 lacks the failures from before that. */
  public CallMarks marks() {
    if (callMarks != null || round == 0) {
      return callMarks != null ? callMarks : CallMarks.NONE;
    }
    return new CallMarks(CallMarks.UNCALLED, revivedAsOfMillis, false, 0, CallMarks.Loss.NONE, 0);
  }

  /** With null, it is as format 7 can store it. */
  public BatchState with(@Nullable CallMarks marks) {
    return new BatchState(
        batch, round, isReleased, failedAsOfMillis, revivedAsOfMillis, blockRecords, marks);
  }

  public BatchState with(Progress latest, List<Long> records) {
    CallMarks marks =
        callMarks == null || latest.equals(progress()) ? callMarks : callMarks.missingSince(0);
    if (marks != null && progress().cancelled() > 0 && latest.cancelled() == 0) {
      // Whatever a purge took has been sent again.
      marks = marks.purgedAt(0);
    }
    return new BatchState(
        batch.with(latest), round, isReleased, failedAsOfMillis, revivedAsOfMillis, records, marks);
  }

  public BatchState heardAsOf(long failedMillis, long revivedMillis) {
    return new BatchState(
        batch, round, isReleased, failedMillis, revivedMillis, blockRecords, callMarks);
  }

  public BatchState released() {
    return new BatchState(batch, round, true, 0, 0, List.of(), null);
  }

  /** For a redrive at format 7. */
  public BatchState inNextRound(long nowMillis) {
    var kept = new Progress(progress().parts(), progress().completed(), 0, 0);
    return new BatchState(
        batch.with(kept), round + 1, false, failedAsOfMillis, nowMillis, blockRecords, null);
  }
}
