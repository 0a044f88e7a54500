package io.tidewater.protocol;

import io.tidewater.protocol.batch.BatchHandle;
import java.util.List;
import java.util.Map;

/**
 * What a backup needs to know of one shard at its cut, besides the records.
 *
 * @param atMillis the cluster's time then
 * @param orderSequenceBelow every job that has had an order key has a lower {@link Job#sequence}
 * @param jobs the cursor from which {@link Operation#EXPORT} gives the records as they were
 * @param finished likewise, for {@link Operation#EXPORT_FINISHED}
 * @param ticksMadeThroughMillis by schedule, the time after which its ticks had made no job here
 * @param uncounted parts that had left no record, and that their batches had yet to confirm
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record CutMark(
    long atMillis,
    long orderSequenceBelow,
    byte[] jobs,
    byte[] finished,
    Map<String, Long> ticksMadeThroughMillis,
    List<CompletedParts> uncounted) {

  /** The numbers of some of a batch's parts. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record CompletedParts(BatchHandle batch, long[] parts) {}
}
