package io.tidewater.log.batch;

import io.tidewater.protocol.Selection;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a part's shard tells its batch's shard of its end. That is repeated until it is confirmed,
 * and a node that does not lead the shard ignores it. The same goes for a roll call's questions.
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

  /**
   * From cluster format 8, any end but a completion only prompts an {@link Ask}. Before, all of it
   * was true at {@code asOfMillis}, by the clock of the shard {@code from}.
   */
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

  /** Some parts of one batch, under a number that no other question has. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Question(long number, BatchHandle batch, long[] parts) {}

  /** The shard {@code from} asks how these parts stand now. From cluster format 8. */
  @Tag(7303)
  record Ask(int shard, int from, List<Question> questions) implements BatchMessage {}

  /**
   * How one part stood, after the question had come.
   *
   * @param end null if it has left no trace
   * @param isFirm false if what shows it may be outdated, so that it overrules no counted failure
   * @param record the number of what shows a failure, which differs for each run of the part
   * @param failedAtMillis no later than that failure, and later than any earlier one of the part
   * @param purge see {@link io.tidewater.protocol.batch.BatchFacts#purge}
   */
  record Seen(
      long question,
      int part,
      @Nullable PartEnd end,
      boolean isFirm,
      long record,
      long failedAtMillis,
      @Nullable Selection purge) {}

  /** It leaves out the parts that the shard cannot tell of yet. */
  @Tag(7304)
  record Answer(int shard, List<Seen> parts) implements BatchMessage {}

  /** Some shard went on after an accepted loss at this time. */
  @Tag(7305)
  record LossAccepted(int shard, long atMillis) implements BatchMessage {}
}
