package io.tidewater.protocol.batch;

import io.tidewater.protocol.Selection;
import io.tidewater.protocol.wire.Extension;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one record has to do with batches, beside its job's state.
 *
 * @param state for a final job, or its stand-in
 * @param blocks In a status, a final job's first, or the one that the record exists for. In a
 *     backup, all of them
 * @param owed for a part, what its batch has yet to confirm
 * @param keptStep it has completed with follow-ups, and stays for a backup
 * @param purge what the purge selects that has cancelled this part. From cluster format 8
 */
public record BatchFacts(
    @Nullable BatchState state,
    List<PartBlock> blocks,
    @Nullable PartEnd owed,
    @Extension(6050) @Nullable Boolean keptStep,
    @Extension(7302) @Nullable Selection purge) {
  public static final BatchFacts NONE = new BatchFacts(null, List.of(), null);

  public BatchFacts(@Nullable BatchState state, List<PartBlock> blocks, @Nullable PartEnd owed) {
    this(state, blocks, owed, null, null);
  }

  public static BatchFacts ofBlock(PartBlock block) {
    return new BatchFacts(null, List.of(block), null);
  }

  public BatchFacts with(@Nullable BatchState changed, List<PartBlock> held) {
    return new BatchFacts(changed, held, owed, keptStep, purge);
  }

  public BatchFacts owing(@Nullable PartEnd end) {
    return new BatchFacts(state, blocks, end);
  }

  public BatchFacts purgedBy(@Nullable Selection selection) {
    return new BatchFacts(state, blocks, owed, keptStep, selection);
  }

  /** It stays as a debt, which only a part has anyone to tell of. */
  public BatchFacts asKeptStep() {
    return new BatchFacts(state, blocks, PartEnd.COMPLETED, true, null);
  }

  public boolean isKeptStep() {
    return keptStep != null;
  }

  public List<Long> blockRecords() {
    return state == null ? List.of() : state.blockRecords();
  }

  /** About what it takes when encoded, and no less. */
  public int bytes() {
    int bytes = state == null ? 12 : 100 + 10 * state.blockRecords().size();
    bytes += state == null || state.callMarks() == null ? 0 : 48;
    bytes += purge == null ? 0 : bytesOf(purge);
    for (PartBlock block : blocks) {
      bytes += 16 + block.bits().length;
    }
    return bytes;
  }

  private static int bytesOf(Selection jobs) {
    String names = jobs.queue() + jobs.type() + jobs.tenant() + jobs.batch();
    return 48 + 3 * names.length() + 20 * jobs.keys().size();
  }
}
