package io.tidewater.consensus.wal;

import io.tidewater.platform.Disk;
import io.tidewater.platform.WriteMark;
import io.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One reading of a write-ahead log's files. A batch was synced before the next was begun or the
 * mark was moved, so a bad one that either follows is damage, and any other is a torn tail. A
 * single flipped bit in a record or a header is neither: it is put right on the disk.
 */
final class LogScan {
  private static final Logger LOG = LoggerFactory.getLogger(LogScan.class);

  /** Positions whose batches were synced, and cannot be read. */
  record Gap(long from, long to) {}

  /** The positions that a file's latest use has filled. */
  record Extent(SegmentFile file, long from, long to) {}

  private enum Reach {
    NEEDED,
    WHOLE,
    /** Also the whole entries of batches that are not whole. */
    REMAINS
  }

  private record Found(WalRecord record, long position, int bytes) {}

  private final List<Segment> segments = new ArrayList<>();
  private final List<SegmentFile> unusedFiles = new ArrayList<>();
  private final NavigableMap<Integer, Replay> replays = new TreeMap<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final List<Extent> extents = new ArrayList<>();
  private final List<Extent> damagedData = new ArrayList<>();
  private final boolean readsRemains;
  private final int skipped;
  private @Nullable BatchHeader last;
  private long end;
  private long damagedBefore;

  /** Reads all of the log. It leaves the files open. */
  LogScan(Disk disk, String folder) throws IOException {
    this(disk, folder, Reach.WHOLE);
  }

  /** For a log that was set aside, and will not be written again. */
  static LogScan ofRemains(Disk disk, String folder) throws IOException {
    return new LogScan(disk, folder, Reach.REMAINS);
  }

  private LogScan(Disk disk, String folder, Reach reach) throws IOException {
    readsRemains = reach == Reach.REMAINS;
    long largest = 0;
    for (String name : disk.list(folder)) {
      if (name.matches("[1-9][0-9]{0,8}")) {
        SegmentFile file = new SegmentFile(disk, folder, Integer.parseInt(name));
        identify(file);
        largest = Math.max(largest, file.size());
      }
    }
    segments.sort(Comparator.comparingLong(Segment::sequence));

    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(largest, BatchHeader.BLOCK_BYTES).asByteBuffer();
      skipped = reach != Reach.NEEDED ? 0 : NeededSegments.countSkippable(segments);
      for (Segment segment : segments.subList(skipped, segments.size())) {
        scan(segment, load(segment.file(), buffer));
      }
      for (SegmentFile file : unusedFiles) {
        lookForLostSegment(file, load(file, buffer));
      }
    } catch (MalformedException e) {
      throw new IOException("the write-ahead log holds a record that cannot be read", e);
    }
    try (WriteMark mark = new WriteMark(disk.open(folder + WriteMark.SUFFIX))) {
      long synced = mark.read();
      if (synced > end) {
        damage(folder, new Gap(end, synced), synced);
        end = Segment.sequenceOf(synced) == Segment.sequenceOf(end) ? synced : end;
      }
    }
  }

  /**
   * Leaves out the oldest segments, if the rest are sound and hold all that is not checkpointed.
   */
  static LogScan ofWhatIsNeeded(Disk disk, String folder) throws IOException {
    LogScan scan = new LogScan(disk, folder, Reach.NEEDED);
    if (scan.skipped == 0 || scan.isEnough()) {
      return scan;
    }
    scan.closeFiles();
    return new LogScan(disk, folder);
  }

  private boolean isEnough() {
    return last != null
        && damagedBefore == 0
        && replays.values().stream().noneMatch(replay -> replay.losesEntries(0));
  }

  void closeFiles() throws IOException {
    for (Segment segment : segments) {
      segment.file().close();
    }
    for (SegmentFile file : unusedFiles) {
      file.close();
    }
  }

  /** Oldest first. */
  List<Segment> segments() {
    return List.copyOf(segments);
  }

  List<SegmentFile> unusedFiles() {
    return List.copyOf(unusedFiles);
  }

  NavigableMap<Integer, Replay> replays() {
    return replays;
  }

  List<Gap> gaps() {
    return gaps;
  }

  List<Extent> extents() {
    return extents;
  }

  /** The bodies of damaged records, where it is known at which position they start. */
  List<Extent> damagedData() {
    return damagedData;
  }

  /** The last whole batch. */
  @Nullable BatchHeader last() {
    return last;
  }

  /** Where writing resumes. */
  long end() {
    return end;
  }

  /** The position after the last damage, or 0. */
  long damagedBefore() {
    return damagedBefore;
  }

  private void identify(SegmentFile file) throws IOException {
    file.open();
    ByteBuffer start = load(file, ByteBuffer.allocate(BatchHeader.BLOCK_BYTES));
    BatchHeader.mend(start, 0);
    BatchHeader.refuseNewerVersion(start, file.name());
    BatchHeader first = BatchHeader.read(start, 0);
    if (first == null) {
      unusedFiles.add(file);
    } else {
      segments.add(new Segment(file, Segment.sequenceOf(first.position()), first.salt(), 0));
    }
  }

  private static ByteBuffer load(SegmentFile file, ByteBuffer buffer) throws IOException {
    file.readForGood(0, buffer.clear());
    return buffer.flip();
  }

  private void scan(Segment segment, ByteBuffer bytes) throws IOException {
    long start = Segment.startOf(segment.sequence());
    long filledTo = start;
    for (int offset = 0; offset < bytes.limit(); ) {
      boolean mendedHeader = BatchHeader.mend(bytes, offset);
      BatchHeader header = BatchHeader.read(bytes, offset);
      if (header == null || header.salt() != segment.salt()) {
        offset += BatchHeader.BLOCK_BYTES;
        continue;
      }

      filledTo = Math.max(filledTo, header.end());
      // What came before the oldest segment has been reused.
      long expected = end != 0 ? end : offset == 0 ? header.previousEnd() : start;
      List<Found> records = records(segment.file(), header, bytes, mendedHeader);
      if (records == null ? header.previousEnd() > expected : header.previousEnd() != expected) {
        damage(segment.file().name(), new Gap(expected, header.previousEnd()), header.position());
        end = offset == 0 ? end : header.position();
      }
      if (records == null) {
        if (readsRemains) {
          replayRemains(segment, header, bytes);
        }
        offset += BatchHeader.BLOCK_BYTES;
      } else {
        records.forEach(this::replay);
        last = header;
        end = header.end();
        offset = Segment.offsetOf(end);
      }
    }
    extents.add(new Extent(segment.file(), start, filledTo));
  }

  /** Null unless the whole batch is as it was written, or has been made so. */
  private static @Nullable List<Found> records(
      SegmentFile file, BatchHeader header, ByteBuffer segment, boolean mendedHeader)
      throws IOException {
    int start = Segment.offsetOf(header.position());
    int recordBytes = header.recordBytes();
    if (recordBytes < 0
        || recordBytes > segment.limit()
        || BatchHeader.padded(recordBytes) > segment.limit() - start) {
      return null;
    }

    ByteBuffer body = segment.slice(start + BatchHeader.BYTES, recordBytes);
    List<Found> records = new ArrayList<>();
    boolean mended = mendedHeader;
    int digest = 0;
    for (int offset = 0, bytes; offset < recordBytes; offset += bytes) {
      bytes = WalRecord.verifiedBytes(body, offset);
      if (bytes == 0) {
        bytes = WalRecord.mendedBytes(body, offset);
        mended = true;
      }
      WalRecord record = bytes == 0 ? null : WalRecord.outline(body, offset);
      if (record == null) {
        return null;
      }
      records.add(new Found(record, header.position() + BatchHeader.BYTES + offset, bytes));
      digest = BatchHeader.digest(digest, body.getInt(offset));
    }
    if (digest != header.digest()
        || (mended && header.refutesMend(secondDigestOf(records, segment)))) {
      return null;
    }

    if (mended) {
      LOG.warn(
          "Mended a flipped bit in the batch at offset {} of {}. The disk may be failing",
          start,
          file.name());
      file.write(start, segment.slice(start, BatchHeader.padded(recordBytes)));
      file.sync();
    }
    return records;
  }

  private static int secondDigestOf(List<Found> records, ByteBuffer segment) {
    int digest = 0;
    for (Found each : records) {
      digest =
          BatchHeader.digest(
              digest,
              WalRecord.secondChecksum(segment, Segment.offsetOf(each.position), each.bytes));
    }
    return digest;
  }

  private void replayRemains(Segment segment, BatchHeader header, ByteBuffer bytes) {
    long start = Segment.startOf(segment.sequence());
    for (BatchParts.Part part : BatchParts.of(header, bytes)) {
      WalRecord record = part.whole();
      Replay replay = record == null ? null : replays.get(record.group());
      if (record == null) {
        damagedData.add(new Extent(segment.file(), start + part.dataFrom(), start + part.to()));
      } else if (replay != null && replay.isExtendedBy(record)) {
        // Any other may be left from the file's last use, under a torn write.
        replay(new Found(record, start + part.from(), part.to() - part.from()));
      }
    }
  }

  private void replay(Found found) {
    int group = found.record.group();
    if (found.record.type() == WalRecord.Type.REMOVED) {
      replays.remove(group);
    } else {
      replays
          .computeIfAbsent(group, _ -> new Replay())
          .accept(found.record, found.position, found.bytes - WalRecord.HEADER_BYTES);
    }
  }

  /** A newest segment whose first header is damaged breaks no chain, but its batches remain. */
  private void lookForLostSegment(SegmentFile file, ByteBuffer bytes) {
    BatchHeader latest = null;
    for (int offset = 0; offset < bytes.limit(); offset += BatchHeader.BLOCK_BYTES) {
      BatchHeader header = BatchHeader.read(bytes, offset);
      if (header != null && (latest == null || header.position() > latest.position())) {
        latest = header;
      }
    }
    if (latest != null) {
      long start = Segment.startOf(Segment.sequenceOf(latest.position()));
      extents.add(new Extent(file, start, latest.end()));
      if (start > end) {
        damage(file.name(), new Gap(start, latest.end()), latest.position());
      }
    }
  }

  private void damage(String name, Gap gap, long nextGoodPosition) {
    LOG.error(
        "The write-ahead log is damaged before offset {} of {}",
        Segment.offsetOf(nextGoodPosition),
        name);
    gaps.add(gap);
    damagedBefore = Math.max(damagedBefore, nextGoodPosition);
  }
}
