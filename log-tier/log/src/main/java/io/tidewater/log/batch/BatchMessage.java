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
   * @param parts ascending; none to ask only whether standbys have the earlier counts
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Ends(BatchHandle batch, PartEnd end, long[] parts) {}

  /** All of it was true at {@code asOfMillis}, by the clock of the shard {@code from}. */
  @Tag(5620)
  record Tell(int shard, int from, long id, long asOfMillis, List<Ends> ends)
      implements BatchMessage {}

  /**
   * The {@link Ends} at these places are in the log, or their batches no longer count.
   *
   * @param keepBeforeMillis a standby cluster lacks the counts, and answers for the parts that were
   *     enqueued before this time. Their debts must stay, or it could be promoted with neither. A
   *     further answer comes as each standby catches up, and has 0 once all have
   */
  @Tag(5621)
  record Counted(int shard, long id, List<Integer> places, long keepBeforeMillis)
      implements BatchMessage {}
}
