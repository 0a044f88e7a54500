package io.tidewater.log.lead.batches;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note.EndsOwed;
import io.tidewater.log.store.tables.ShardTables;
import io.tidewater.protocol.MadeId;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the hot parts that one entry completes into one {@link EndsOwed}, so that their records
 * can go at once like any job's. That table is in memory, so past a bound the parts keep their
 * debts in their statuses instead, as those do that end otherwise. So do all while there is a
 * standby, for which a debt may have to stay long, and go with its part's range in a split.
 */
public final class CompletedParts {
  /** About what each takes in memory. */
  private static final int PART_BYTES = Long.BYTES;

  private static final int BATCH_BYTES = 256;

  private final ShardStore store;
  private final ShardTables notes;
  private final Map<String, BatchHandle> handles = new HashMap<>();
  private final Map<BatchHandle, LongArrayList> gathered = new LinkedHashMap<>();
  private long bytes;

  /** {@code notes} are the leader's own. */
  public CompletedParts(ShardStore store, ShardTables notes) {
    this.store = store;
    this.notes = notes;
    notes.endsOwed().forEach(row -> bytes += bytesOf(row));
  }

  /**
   * Whether a part's ID is to be read before it completes, so that it can be gathered though it is
   * cold. A status would be written to the index and deleted again, which uses up the ballast.
   */
  public static boolean wantsIdOf(JobRef job, ShardStore store) {
    return MadeId.mayBePart(job.hash())
        && store.storage().space().isPinched()
        && !store.hot().contains(job.sequence());
  }

  /** Returns about how many bytes it adds to the entry, or 0 if it cannot take the part. */
  public int tryAdd(JobRef part, @Nullable String knownId) {
    if (bytes >= store.storage().fileBytesMax() / 32
        || notes.holdsEnds()
        || notes.hasStandby()
        || (knownId == null && !store.hot().contains(part.sequence()))) {
      return 0;
    }
    String id =
        knownId != null ? knownId : new String(store.hot().get(part.sequence()).id(), UTF_8);
    PartId name = PartId.parse(id, text -> handles.computeIfAbsent(text, BatchHandle::parse));
    if (name == null) {
      return 0;
    }
    LongArrayList parts = gathered.computeIfAbsent(name.batch(), _ -> new LongArrayList());
    int added = parts.isEmpty() ? BATCH_BYTES + PART_BYTES : PART_BYTES;
    parts.addLong(name.part());
    bytes += added;
    return added;
  }

  /** For the entry that is being sealed. Null if it has completed none. */
  public @Nullable EndsOwed take() {
    if (gathered.isEmpty()) {
      return null;
    }
    List<EndsOwed.Parts> batches = new ArrayList<>();
    gathered.forEach((batch, parts) -> batches.add(new EndsOwed.Parts(batch, parts.toLongArray())));
    gathered.clear();
    handles.clear();
    return new EndsOwed(store.storage().platform().random().nextLong(), batches);
  }

  /** The row has left the table. */
  public void forget(EndsOwed row) {
    bytes -= bytesOf(row);
  }

  private static long bytesOf(EndsOwed row) {
    return row.batches().stream()
        .mapToLong(each -> BATCH_BYTES + (long) PART_BYTES * each.parts().length)
        .sum();
  }

  public boolean hasAny() {
    return bytes > 0;
  }
}
