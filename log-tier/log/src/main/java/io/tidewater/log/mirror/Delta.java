package io.tidewater.log.mirror;

import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.protocol.wire.Codec;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Changes to records that a standby has already. It stages them, as a part of the way from one
 * snapshot to the next would break the shard's rules.
 *
 * @param walked in place of {@code gone}, where the source no longer knows what was removed
 * @param tables only in the delta that reaches a snapshot
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Delta(
    List<JobRef> statuses, long[] gone, @Nullable Stretch walked, @Nullable Tables tables) {
  static final Codec<Delta> CODEC = Codec.of(Delta.class);

  /** {@code present} is a bitmap of the range's records that exist, counted from its start. */
  public record Stretch(long from, long to, byte[] present) {}

  /** The rows that mean something in another cluster, and the last tick of each schedule. */
  public record Tables(List<Note> rows, Map<String, Long> lastTicks) {}

  /** Up to so many of the store's records that the source no longer has. */
  long[] removalsFrom(ShardStore store, int count) {
    return walked == null
        ? LongStream.of(gone).filter(store::contains).limit(count).toArray()
        : new Sequences(store).notAmong(walked.present, walked.from, walked.to, count);
  }
}
