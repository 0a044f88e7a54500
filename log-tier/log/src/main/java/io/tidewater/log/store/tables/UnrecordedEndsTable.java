package io.tidewater.log.store.tables;

import io.tidewater.log.store.entry.Note.UnrecordedEnds;
import io.tidewater.log.store.entry.ShardTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * When each queue's jobs last ended with no trace. A merged record from before then may be of an ID
 * that a later job has had. Queues that share a hash only keep out each other's merged records.
 */
public final class UnrecordedEndsTable implements ShardTable<UnrecordedEnds> {
  private static final int HASHES = 1 << 12;

  /** A row reaches this far ahead, so that a busy queue logs few. */
  private static final long AHEAD_MILLIS = 10_000;

  private final Long2LongHashMap untilMillis = new Long2LongHashMap(0);

  /** What to log for such an end. Null if a row covers it. */
  public @Nullable UnrecordedEnds rowFor(String queue, long nowMillis) {
    return mayFollow(queue, nowMillis)
        ? null
        : new UnrecordedEnds(hashOf(queue), nowMillis + AHEAD_MILLIS);
  }

  /** Whether one may have come at or after this time. */
  public boolean mayFollow(String queue, long millis) {
    return millis < untilMillis.get(hashOf(queue));
  }

  private static int hashOf(String queue) {
    return Math.floorMod(queue.hashCode(), HASHES);
  }

  @Override
  public void apply(UnrecordedEnds row, long nowMillis) {
    untilMillis.put(row.queueHash(), Math.max(row.untilMillis(), untilMillis.get(row.queueHash())));
  }

  @Override
  public List<UnrecordedEnds> rows() {
    List<UnrecordedEnds> rows = new ArrayList<>();
    untilMillis.forEachLong((hash, until) -> rows.add(new UnrecordedEnds((int) hash, until)));
    rows.sort(Comparator.comparingInt(UnrecordedEnds::queueHash));
    return rows;
  }
}
