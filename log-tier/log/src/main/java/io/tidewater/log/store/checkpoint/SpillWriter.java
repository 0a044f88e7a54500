package io.tidewater.log.store.checkpoint;

import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.OwedPlace;
import io.tidewater.log.store.files.RecordReader;
import io.tidewater.log.store.files.RecordReader.Extent;
import io.tidewater.log.store.index.Bitmaps;
import io.tidewater.log.store.index.Columns;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.index.SpillNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes one spill file: a header, then records grouped by type, so that a type drains in runs. The
 * runs that should finish first come last, for {@link Trimmer}.
 */
final class SpillWriter {
  private static final int MAGIC = 0x54575350; // "TWSP"
  private static final int VERSION = 1;
  private static final int SMALL_JOB_BYTES = 1_024;

  /** Jobs with a status are delayed, retried or dead, and may stay for long. */
  private static final Comparator<Run> LAST_TO_FINISH_FIRST =
      Comparator.comparing((Run run) -> run.plain).thenComparingLong(run -> -run.jobsToFinish);

  /** A type's jobs with a status, or those without. */
  private static final class Run {
    boolean plain;
    long jobsToFinish;
    int bytes;
    int offset;
  }

  private final ShardStore store;
  private final SpillFile file;
  private final boolean onlyCopy;
  private final List<Extent> sources = new ArrayList<>();
  private final List<Rows.Slot> unplaced = new ArrayList<>();
  private final List<Long> unreadable = new ArrayList<>();

  SpillWriter(ShardStore store, SpillFile file, boolean onlyCopy) {
    this.onlyCopy = onlyCopy;
    this.store = store;
    this.file = file;
  }

  /**
   * An empty spill for these records, which lists the owed ones. Those that have been fetched are
   * no longer owed once they are copied.
   */
  static SpillFile fileFor(
      ShardStore store,
      long id,
      long first,
      long last,
      List<Extent> records,
      Rows.@Nullable Kept kept) {
    RoaringBitmap owed = new RoaringBitmap();
    long bytes = 0;
    long owedBytes = 0;
    for (Extent record : records) {
      if (record.isOwed() && (kept != null || store.loose().get(record.sequence()) == null)) {
        owed.add((int) (record.sequence() - first));
        owedBytes += record.length();
      } else {
        bytes += record.length();
      }
    }
    Rows.Owed row = owed.isEmpty() ? null : new Rows.Owed(Bitmaps.toBytes(owed), owedBytes);
    return SpillFile.empty(id, first, last, bytes, kept, row, 0);
  }

  /** Jobs are added in order of sequence number. */
  void add(
      Extent source,
      long hash,
      int lane,
      long enqueuedAtMillis,
      boolean plain,
      @Nullable Long tenant) {
    sources.add(source);
    unplaced.add(
        new Rows.Slot(
            source.sequence(), hash, lane, 0, source.length(), enqueuedAtMillis, plain, tenant));
  }

  /**
   * Returns the slots in the order added. A damaged record keeps its place, as zeros, until mended.
   */
  List<Rows.Slot> write(List<Long> damaged) throws IOException {
    Int2ObjectHashMap<Run> runs = new Int2ObjectHashMap<>();
    for (Rows.Slot slot : unplaced) {
      Run run = runs.computeIfAbsent(runOf(slot), (int _) -> startRun(slot));
      run.bytes += isOwed(slot.sequence()) ? 0 : slot.length();
      run.jobsToFinish++;
    }
    int size = SpillFile.HEADER_BYTES;
    for (Run run : runs.values().stream().sorted(LAST_TO_FINISH_FIRST).toList()) {
      run.offset = size;
      size += run.bytes;
    }
    List<Rows.Slot> slots = new ArrayList<>(unplaced.size());
    for (Rows.Slot slot : unplaced) {
      Run run = Objects.requireNonNull(runs.get(runOf(slot)));
      if (isOwed(slot.sequence())) {
        slots.add(slot.at(OwedPlace.OFFSET));
      } else {
        slots.add(slot.at(run.offset));
        run.offset += slot.length();
      }
    }
    // Only a leader reads its files. But small jobs are cheap to cache, and slow for the next one
    // to read.
    boolean cached =
        store.listener() != null || (size + file.owedBytes()) / slots.size() < SMALL_JOB_BYTES;
    // The log writes new files past the cache, and reading them back span by span falls behind.
    List<Extent> records = sources.stream().filter(each -> !isOwed(each.sequence())).toList();
    store.reader().fetch(records);
    String name = SpillNames.of(store.shard(), file.id());
    store
        .storage()
        .writer()
        .write(name, size, image -> fill(image, records, slots, damaged), cached);
    return slots;
  }

  /** Of an only copy: the damaged records that {@link #write} met where a read had failed. */
  List<Long> unreadable() {
    return unreadable;
  }

  private boolean isOwed(long sequence) {
    return file.owed().contains(file.bit(sequence));
  }

  /** In place of {@link #write}: the slots of the jobs as they lie in the log's segments. */
  List<Rows.Slot> leaveInLog() {
    List<Rows.Slot> slots = new ArrayList<>(unplaced.size());
    for (int i = 0; i < unplaced.size(); i++) {
      slots.add(unplaced.get(i).at(WalSegments.offsetOf(sources.get(i).position())));
    }
    return slots;
  }

  /** As a slot's file, of the job that was added in this place. */
  long keptSegmentOf(int index) {
    return -WalSegments.segmentOf(sources.get(index).position());
  }

  private static int runOf(Rows.Slot slot) {
    return slot.plain() ? slot.lane() : -slot.lane();
  }

  /** Types share the workers, so one with a longer line ahead of its jobs gets to them later. */
  private Run startRun(Rows.Slot slot) {
    Rows.Lane lane = store.cold().lanes().cached(slot.lane());
    Run run = new Run();
    run.plain = slot.plain();
    run.jobsToFinish = lane == null ? 0 : lane.tally().unfinished();
    return run;
  }

  private static int offsetOf(long sequence, List<Rows.Slot> slots) {
    return slots
        .get(Columns.searchNumbers(slots.size(), i -> slots.get(i).sequence(), sequence))
        .offset();
  }

  private void fill(byte[] image, List<Extent> records, List<Rows.Slot> slots, List<Long> damaged) {
    ByteBuffer header =
        ByteBuffer.wrap(image)
            .putInt(MAGIC)
            .putInt(VERSION)
            .putInt(store.shard())
            .putLong(file.id());
    CRC32C crc = new CRC32C();
    crc.update(image, 0, header.position());
    header.putInt((int) crc.getValue());
    RecordReader.Visitor copy =
        (extent, bytes, offset) ->
            System.arraycopy(
                bytes, offset, image, offsetOf(extent.sequence(), slots), extent.length());
    RecordReader reader = store.reader();
    damaged.addAll(
        onlyCopy ? reader.readForGood(records, copy, unreadable::add) : reader.read(records, copy));
  }
}
