package io.tidewater.protocol.batch;

import java.util.List;

/**
 * Where a batch stands.
 *
 * @param round how often the final job has been redriven. Each time, failed parts are awaited anew
 * @param isReleased the final job has become due, and its progress no longer changes
 * @param failedAsOfMillis the time of the latest word that a part had died or was cancelled
 * @param revivedAsOfMillis the same for word that one was pending again. Each of the two must be
 *     later than the other, so that a late copy of a message undoes nothing
 * @param blockRecords the numbers of the records that hold its blocks after the first
 */
public record BatchState(
    Batch batch,
    int round,
    boolean isReleased,
    long failedAsOfMillis,
    long revivedAsOfMillis,
    List<Long> blockRecords) {
  public static BatchState of(Batch batch) {
    return new BatchState(batch, 0, false, 0, 0, List.of());
  }

  public Progress progress() {
    return batch.progress();
  }

  public BatchState with(Progress latest, List<Long> records) {
    return new BatchState(
        batch.with(latest), round, isReleased, failedAsOfMillis, revivedAsOfMillis, records);
  }

  public BatchState heardAsOf(long failedMillis, long revivedMillis) {
    return new BatchState(batch, round, isReleased, failedMillis, revivedMillis, blockRecords);
  }

  public BatchState released() {
    return new BatchState(batch, round, true, 0, 0, List.of());
  }

  public BatchState redrivenAt(long nowMillis) {
    var kept = new Progress(progress().parts(), progress().completed(), 0, 0);
    return new BatchState(
        batch.with(kept), round + 1, false, failedAsOfMillis, nowMillis, blockRecords);
  }
}
