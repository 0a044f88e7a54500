package io.tidewater.log.store.files;

import io.tidewater.consensus.StateMachine;
import io.tidewater.consensus.WalReader;
import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.OwedPlace;
import io.tidewater.log.store.hot.HotJobs;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.platform.Disk;
import io.tidewater.platform.ReadableFile;
import io.tidewater.platform.Sectors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and verifies job records, joining nearby ones into one read. For background tasks. */
public final class RecordReader {
  static final long IN_WAL = 0;

  private static final int GAP_BYTES_MAX = 16 << 10;
  private static final int SPAN_BYTES_MAX = 1 << 20;
  private static final int FETCHED_GAP_BYTES_MAX = 48 << 10;

  /** Linux may cut longer advice short. */
  private static final int FETCHED_SPAN_BYTES_MAX = 256 << 10;

  private static final int FETCHES_MAX = 16;
  private static final int FETCHING_BYTES_MAX = 2 << 20;
  private static final ThreadLocal<byte[]> SPANS =
      ThreadLocal.withInitial(() -> new byte[64 << 10]);
  private static final Logger LOG = LoggerFactory.getLogger(RecordReader.class);

  /** Where a record lies: in a spill file, a kept segment (negative), or {@link #IN_WAL}. */
  public record Extent(long sequence, long file, long position, int length) {
    public static final Comparator<Extent> BY_PLACE =
        (a, b) ->
            a.file != b.file ? Long.compare(a.file, b.file) : Long.compare(a.position, b.position);

    public static Extent of(Rows.Stored stored) {
      Rows.Slot slot = stored.slot();
      return new Extent(slot.sequence(), stored.file(), slot.offset(), slot.length());
    }

    public static Extent of(HotJobs.HotJob job) {
      return new Extent(job.ref().sequence(), IN_WAL, job.walPosition(), job.ref().length());
    }

    public boolean isOwed() {
      return OwedPlace.is(position);
    }

    long end() {
      return position + length;
    }
  }

  /** Gets each intact record. The bytes are reused afterwards. */
  public interface Visitor {
    void visit(Extent extent, byte[] bytes, int offset);
  }

  private final Disk disk;
  private final WalReader wal;
  private final int shard;
  private final LooseRecords loose;
  private final boolean sharesFiles;

  /** One that {@code sharesFiles} is quicker, and may not notice that a file has been lost. */
  public RecordReader(
      Disk disk, WalReader wal, int shard, LooseRecords loose, boolean sharesFiles) {
    this.sharesFiles = sharesFiles;
    this.disk = disk;
    this.wal = wal;
    this.shard = shard;
    this.loose = loose;
  }

  /** Returns the numbers of the records that are damaged, owed or cannot be read. */
  public List<Long> read(List<Extent> extents, Visitor visitor) {
    return read(extents, visitor, /* forGood= */ false, _ -> {});
  }

  /**
   * For the only copy of records that are about to leave their place. A disk that fails for a while
   * stops the node, where {@link #read} would report damage.
   */
  public List<Long> readForGood(List<Extent> extents, Visitor visitor) {
    return readForGood(extents, visitor, _ -> {});
  }

  /** Also tells which of the damaged records were in a read that met an unreadable block. */
  public List<Long> readForGood(List<Extent> extents, Visitor visitor, LongConsumer unreadable) {
    return read(extents, visitor, /* forGood= */ true, unreadable);
  }

  private List<Long> read(
      List<Extent> extents, Visitor visitor, boolean forGood, LongConsumer unreadable) {
    List<Extent> stored = new ArrayList<>(extents.size());
    List<Long> damaged = new ArrayList<>();
    for (Extent extent : extents) {
      byte[] record = loose.get(extent.sequence());
      if (record != null && JobRecords.isIntact(record, 0, record.length, extent.sequence())) {
        visitor.visit(extent, record, 0);
      } else if (record != null || extent.isOwed()) {
        damaged.add(extent.sequence());
      } else if (extent.position() >= 0) {
        stored.add(extent);
      } else if (extent.position() >= StateMachine.UNWRITTEN) {
        readUnwritten(extent, visitor, damaged);
      }
    }
    stored.sort(Extent.BY_PLACE);

    for (int from = 0; from < stored.size(); ) {
      from = readFile(stored, from, visitor, damaged, forGood, unreadable);
    }
    return damaged;
  }

  private void readUnwritten(Extent extent, Visitor visitor, List<Long> damaged) {
    byte[] entry = Objects.requireNonNull(loose.unwritten().with(extent.sequence()));
    int offset = (int) (extent.position() - StateMachine.UNWRITTEN);
    if (JobRecords.isIntact(entry, offset, extent.length(), extent.sequence())) {
      visitor.visit(extent, entry, offset);
    } else {
      damaged.add(extent.sequence());
    }
  }

  /**
   * Brings records into the page cache. A busy disk is slow to answer, so several reads are kept
   * going, but so few that the log's next sync does not wait long behind them.
   */
  public void fetch(List<Extent> unordered) throws IOException {
    List<Extent> extents =
        unordered.stream()
            .filter(extent -> extent.position() >= 0 && !extent.isOwed())
            .sorted(Extent.BY_PLACE)
            .toList();
    ArrayDeque<Extent> begun = new ArrayDeque<>();
    long begunBytes = 0;
    for (int from = 0, to; from < extents.size(); from = to) {
      to = endOfSpan(extents, from, FETCHED_GAP_BYTES_MAX, FETCHED_SPAN_BYTES_MAX);
      Extent first = extents.get(from);
      Extent span =
          new Extent(
              0,
              first.file(),
              first.position(),
              (int) (extents.get(to - 1).end() - first.position()));
      while (begun.size() >= FETCHES_MAX || begunBytes > FETCHING_BYTES_MAX) {
        begunBytes -= awaitFetch(begun.remove());
      }
      beginFetch(span);
      begun.add(span);
      begunBytes += span.length();
    }
    for (Extent span : begun) {
      awaitFetch(span);
    }
  }

  private void beginFetch(Extent span) throws IOException {
    if (span.file() == IN_WAL) {
      wal.prefetch(span.position(), span.length());
      return;
    }
    try (ReadableFile file = open(SpillNames.of(shard, span.file()))) {
      file.prefetch(span.position(), span.length());
    }
  }

  private int awaitFetch(Extent span) throws IOException {
    try (ReadableFile file =
        span.file() == IN_WAL ? null : open(SpillNames.of(shard, span.file()))) {
      fill(file, span.file(), span.end() - 1, ByteBuffer.allocate(1), /* forGood= */ false);
    }
    return span.length();
  }

  /** Whether the page cache has all but an eighth of these cold records. */
  public boolean areCached(List<Extent> extents) throws IOException {
    int missing = 0;
    for (Extent extent : extents) {
      String name = SpillNames.of(shard, extent.file());
      if (!disk.isCached(name, extent.position(), extent.length())
          && ++missing > extents.size() / 8) {
        return false;
      }
    }
    return true;
  }

  /** Reads those that lie in the same file as the first, and returns where they end. */
  private int readFile(
      List<Extent> extents,
      int first,
      Visitor visitor,
      List<Long> damaged,
      boolean forGood,
      LongConsumer unreadable) {
    long id = extents.get(first).file();
    try (ReadableFile file = id == IN_WAL ? null : open(SpillNames.of(shard, id))) {
      byte[] span = SPANS.get();
      int from = first;
      for (int to; from < extents.size() && extents.get(from).file() == id; from = to) {
        to = endOfSpan(extents, from, GAP_BYTES_MAX, SPAN_BYTES_MAX);
        long start = extents.get(from).position();
        int length = (int) (extents.get(to - 1).end() - start);
        span = span.length < length ? new byte[length] : span;
        ByteBuffer into = ByteBuffer.wrap(span, 0, length);
        boolean gaveUp = !fill(file, id, start, into, forGood);
        int filled = into.position();
        for (Extent extent : extents.subList(from, to)) {
          int offset = (int) (extent.position() - start);
          if (offset + extent.length() <= filled
              && JobRecords.isIntact(span, offset, extent.length(), extent.sequence())) {
            visitor.visit(extent, span, offset);
          } else {
            damaged.add(extent.sequence());
            if (gaveUp) {
              unreadable.accept(extent.sequence());
            }
          }
        }
      }
      return from;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ReadableFile open(String name) throws IOException {
    return sharesFiles ? disk.openShared(name) : disk.open(name);
  }

  /**
   * An unreadable sector is damage like any other, which a peer can mend. Returns false if a read
   * for good gave one up.
   */
  private boolean fill(
      @Nullable ReadableFile open, long id, long position, ByteBuffer into, boolean forGood)
      throws IOException {
    ReadableFile file = open != null ? open : wal.fileOf(position);
    long offset = open != null ? position : WalSegments.offsetOf(position);
    if (forGood) {
      String name = open != null ? SpillNames.of(shard, id) : "the write-ahead log";
      return Sectors.readForGood(disk, name, file, offset, into);
    }
    try {
      Sectors.read(file, offset, into);
    } catch (IOException e) {
      LOG.warn("cannot read jobs of shard {}: {}", shard, e.toString());
    }
    return true;
  }

  private static int endOfSpan(List<Extent> extents, int from, int gapBytesMax, int spanBytesMax) {
    int to = from + 1;
    while (to < extents.size()
        && extents.get(to).file() == extents.get(from).file()
        && extents.get(to).position() - extents.get(to - 1).end() <= gapBytesMax
        && extents.get(to).end() - extents.get(from).position() <= spanBytesMax) {
      to++;
    }
    return to;
  }
}
