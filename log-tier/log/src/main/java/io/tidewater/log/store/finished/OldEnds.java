package io.tidewater.log.store.finished;

import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.index.Keys;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.JobView;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of finished jobs in a set-aside index and log, but for those that damage could let
 * pass for the latest of their IDs. They are given oldest first, since a shard keeps one that has
 * expired only to hide those that it already has. Blocking.
 */
public final class OldEnds {
  private static final Logger LOG = LoggerFactory.getLogger(OldEnds.class);

  /** Reads something when its turn comes. */
  public interface Read<T> {
    T get() throws IOException;
  }

  private final int shard;
  private final KeptCount kept;
  private final List<Read<List<Finished>>> unread = new ArrayList<>();
  private final ArrayDeque<Read<List<Finished>>> whole = new ArrayDeque<>();
  private final ArrayDeque<Finished> ready = new ArrayDeque<>();

  /** The log and the index overlap, so only records under this number are new. */
  private long unmetBelow;

  private long unmet;
  private long visitedBelow;

  /** The first number that an index which is behind the log lacks, until that has been judged. */
  private @Nullable Long missedFrom;

  /** The log starts after {@code logBase}. */
  public OldEnds(SetAside aside, @Nullable Index index, int shard, long logBase)
      throws IOException {
    this.shard = shard;
    kept = KeptCount.in(aside, shard);
    unmetBelow = kept.below();
    unmet = kept.records();
    if (index == null) {
      return;
    }
    try {
      List<FinishedTable> tables = FinishedTable.all(index, new Keys(shard));
      for (FinishedTable table : tables) {
        unread.add(() -> {
          List<Finished> records = new ArrayList<>();
          table.visitFrom(0, records::add);
          return FinishedTable.sureAmong(records, tables);
        });
      }
      missedFrom = tables.isEmpty() ? null : firstMissed(index, tables, logBase);
    } catch (DamagedIndexException e) {
      stopAt(e.getMessage());
    }
  }

  /**
   * Expiry and splits leave gaps in the numbers too, so one counts only where entries are lost
   * between the index and the log.
   */
  private @Nullable Long firstMissed(Index index, List<FinishedTable> tables, long logBase)
      throws IOException {
    Rows.Shard row;
    try {
      row = new ShardIndex(index, shard).readShard();
    } catch (DamagedIndexException _) {
      return null;
    }
    if ((row == null ? 0 : row.checkpoint().index()) >= logBase) {
      return null;
    }
    long from = KeptCount.of(tables).below();
    for (Note.Ended ended : endsAmong(row == null ? null : row.notes())) {
      from = Math.max(from, ended.below());
    }
    return from;
  }

  /** Takes the log's entries in order. */
  public void add(byte[] entry, Read<byte[]> again) {
    List<Finished> records = recordsIn(entry);
    if (!records.isEmpty()) {
      dropIndexIfItMissesAnyBelow(records.getFirst().number());
      unread.add(() -> recordsIn(again.get()));
    }
  }

  private static List<Finished> recordsIn(byte[] entry) {
    return endsAmong(EntryBuilder.changesOf(entry).notes()).stream()
        .flatMap(ended -> ended.records().stream())
        .toList();
  }

  private static List<Note.Ended> endsAmong(@Nullable List<Note> notes) {
    return Objects.requireNonNullElse(notes, List.<Note>of()).stream()
        .filter(Note.Ended.class::isInstance)
        .map(Note.Ended.class::cast)
        .toList();
  }

  /** The log's first record decides this, or else the count. */
  private void dropIndexIfItMissesAnyBelow(long number) {
    if (missedFrom != null && missedFrom < number) {
      stopAt("its index lacks some that followed them");
    }
    missedFrom = null;
  }

  public boolean hasNext() {
    return !ready.isEmpty() || !whole.isEmpty() || !unread.isEmpty();
  }

  /** Visits one record at most, and returns about the bytes that it has dealt with. */
  public int next(Consumer<JobView> visitor) throws IOException {
    if (missedFrom != null) {
      dropIndexIfItMissesAnyBelow(kept.below());
      return 0;
    }
    if (!unread.isEmpty()) {
      return checkNewestUnread();
    }
    if (ready.isEmpty()) {
      ready.addAll(whole.removeFirst().get());
      return 0;
    }
    Finished record = ready.removeFirst();
    if (record.number() >= visitedBelow) {
      visitedBelow = record.number() + 1;
      visitor.accept(record.toView());
    }
    return record.heapBytes();
  }

  private int checkNewestUnread() throws IOException {
    Read<List<Finished>> part = unread.removeLast();
    int bytes = 0;
    try {
      for (Finished record : part.get().reversed()) {
        bytes += record.heapBytes();
        if (record.number() < unmetBelow) {
          unmetBelow = record.number();
          unmet--;
        }
      }
      whole.addFirst(part);
    } catch (DamagedIndexException e) {
      stopAt(e.getMessage());
    }
    return bytes;
  }

  /** After the last: how many the index had that were not visited. */
  public long lostCount() {
    return Math.max(0, unmet);
  }

  private void stopAt(@Nullable String damage) {
    LOG.warn("Shard {} loses any older records of finished jobs: {}", shard, damage);
    unread.clear();
  }
}
