package io.tidewater.log.batch;

import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Tag;
import java.util.List;

/**
 * How a part's shard tells its batch's shard of its end. That is repeated until it is confirmed,
 * and a node that does not lead the shard ignores it.
 */
public sealed interface BatchMessage extends Message {
  /** The shard that is to receive it. */
  int shard();

  /**
   * Parts of one batch that have ended alike.
   *
   * @param parts ascending
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Ends(BatchHandle batch, PartEnd end, long[] parts) {}

  /**
   * All of it was true at {@code asOfMillis}, by the clock of the shard {@code from}.
   *
   * @param isUrgent the answer is not to wait until standby clusters have the counts. It otherwise
   *     does, or one could be promoted with neither the count nor the debt
   */
  @Tag(5620)
  record Tell(int shard, int from, long id, long asOfMillis, List<Ends> ends, boolean isUrgent)
      implements BatchMessage {}

  /** The {@link Ends} at these places are in the log, or their batches no longer count. */
  @Tag(5621)
  record Counted(int shard, long id, List<Integer> places) implements BatchMessage {}
}
