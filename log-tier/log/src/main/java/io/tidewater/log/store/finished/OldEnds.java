package io.tidewater.log.store.finished;

import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.JobView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of finished jobs in a set-aside index and log, from the newest back to any damage.
 * One from before that could pass for the latest of its ID. Blocking.
 */
public final class OldEnds {
  private static final Logger LOG = LoggerFactory.getLogger(OldEnds.class);

  /** Reads something when its turn comes. */
  public interface Read<T> {
    T get() throws IOException;
  }

  private final int shard;
  private final List<Read<List<Finished>>> unread = new ArrayList<>();
  private final List<Finished> ready = new ArrayList<>();

  /** The log and the index overlap, so only records under this number are new. */
  private long unmetBelow;

  private long unmet;

  public OldEnds(SetAside aside, @Nullable Index index, int shard) throws IOException {
    this.shard = shard;
    KeptCount kept = KeptCount.in(aside, shard);
    unmetBelow = kept.below();
    unmet = kept.records();
    if (index == null) {
      return;
    }
    try {
      for (FinishedTable table : FinishedTable.all(index, new Keys(shard))) {
        unread.add(() -> {
          List<Finished> records = new ArrayList<>();
          table.visitFrom(0, records::add);
          return records;
        });
      }
    } catch (DamagedIndexException e) {
      stopAt(e);
    }
  }

  /** Takes the log's entries in order. */
  public void add(byte[] entry, Read<byte[]> again) {
    if (!recordsIn(entry).isEmpty()) {
      unread.add(() -> recordsIn(again.get()));
    }
  }

  private static List<Finished> recordsIn(byte[] entry) {
    List<Finished> records = new ArrayList<>();
    for (Note note : EntryBuilder.changesOf(entry).notesOrNone()) {
      if (note instanceof Note.Ended ended) {
        records.addAll(ended.records());
      }
    }
    return records;
  }

  public boolean hasNext() {
    return !ready.isEmpty() || !unread.isEmpty();
  }

  /** Visits one record at most, and returns about its bytes. */
  public int next(Consumer<JobView> visitor) throws IOException {
    if (ready.isEmpty()) {
      try {
        ready.addAll(unread.removeLast().get());
      } catch (DamagedIndexException e) {
        stopAt(e);
      }
      return 0;
    }
    Finished record = ready.removeLast();
    if (record.number() < unmetBelow) {
      unmetBelow = record.number();
      unmet--;
    }
    visitor.accept(record.toView());
    return record.heapBytes();
  }

  /** After the last: how many the index had that were not visited. */
  public long lostCount() {
    return Math.max(0, unmet);
  }

  private void stopAt(DamagedIndexException damage) {
    LOG.warn("Shard {} loses any older records of finished jobs: {}", shard, damage.getMessage());
    unread.clear();
  }
}
