package io.tidewater.consensus;

import io.tidewater.platform.Disk;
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
 * Reads the write-ahead log at start-up. A batch was synced before the next was begun, so only the
 * last can be torn: a bad one that a good one follows is damage.
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  private record Found(WalRecord record, long position, int bytes) {}

  private final List<Segment> segments = new ArrayList<>();
  private final List<SegmentFile> unusedFiles = new ArrayList<>();
  private final TreeMap<Integer, Replay> replays = new TreeMap<>();
  private @Nullable BatchHeader last;
  private long damagedBefore;

  Recovery(Disk disk) throws IOException {
    long largest = 0;
    for (String name : disk.list(SegmentFile.FOLDER)) {
      if (name.matches("[1-9][0-9]{0,8}")) {
        SegmentFile file = new SegmentFile(disk, Integer.parseInt(name));
        identify(file);
        largest = Math.max(largest, file.size());
      }
    }
    segments.sort(Comparator.comparingLong(Segment::sequence));
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(largest, BatchHeader.BLOCK_BYTES).asByteBuffer();
      for (Segment segment : segments) {
        scan(segment, load(segment.file(), buffer));
      }
      while (!segments.isEmpty() && segments.getLast().sequence() > Segment.sequenceOf(end())) {
        // Its first batch was torn. The header goes, as its sequence number will be used again.
        SegmentFile file = segments.removeLast().file();
        file.writeZeros(0, BatchHeader.BLOCK_BYTES);
        file.sync();
        unusedFiles.add(file);
      }
      for (SegmentFile file : unusedFiles) {
        lookForLostSegment(file, load(file, buffer));
      }
      secureLastBatch();
    } catch (MalformedException e) {
      throw new IOException("the write-ahead log holds a record that cannot be read", e);
    }
  }

  List<Segment> segments() {
    return segments;
  }

  List<SegmentFile> unusedFiles() {
    return unusedFiles;
  }

  long end() {
    return last == null ? 0 : last.end();
  }

  boolean foundDamage() {
    return damagedBefore != 0;
  }

  NavigableMap<Integer, Store> stores() {
    TreeMap<Integer, Store> stores = new TreeMap<>();
    replays.forEach((group, replay) -> stores.put(group, replay.toStore(group, damagedBefore)));
    return stores;
  }

  private void identify(SegmentFile file) throws IOException {
    file.open();
    ByteBuffer start = load(file, ByteBuffer.allocate(BatchHeader.BLOCK_BYTES));
    BatchHeader.refuseNewerVersion(start, file.name());
    BatchHeader first = BatchHeader.read(start, 0);
    if (first == null) {
      unusedFiles.add(file);
    } else {
      segments.add(new Segment(file, Segment.sequenceOf(first.position()), first.salt()));
    }
  }

  private static ByteBuffer load(SegmentFile file, ByteBuffer buffer) throws IOException {
    file.read(0, buffer.clear());
    return buffer.flip();
  }

  private void scan(Segment segment, ByteBuffer bytes) {
    int offset = 0;
    while (offset < bytes.limit()) {
      BatchHeader header = BatchHeader.read(bytes, offset);
      List<Found> records =
          header != null && header.salt() == segment.salt() ? records(header, bytes) : null;
      if (header == null || records == null) {
        if (header != null && header.salt() == segment.salt()) {
          LOG.debug("The batch at offset {} of {} is not whole", offset, segment.file().name());
        }
        offset += BatchHeader.BLOCK_BYTES;
        continue;
      }
      if (last != null && header.previousEnd() != last.end()) {
        damage(segment.file(), header.position());
      }
      records.forEach(this::replay);
      last = header;
      offset = Segment.offsetOf(header.end());
    }
  }

  /** Null unless the whole batch is as it was written. */
  private static @Nullable List<Found> records(BatchHeader header, ByteBuffer segment) {
    int start = Segment.offsetOf(header.position());
    int recordBytes = header.recordBytes();
    if (recordBytes < 0
        || recordBytes > segment.limit()
        || BatchHeader.padded(recordBytes) > segment.limit() - start) {
      return null;
    }
    ByteBuffer body = segment.slice(start + BatchHeader.BYTES, recordBytes);
    List<Found> records = new ArrayList<>();
    int digest = 0;
    int offset = 0;
    while (offset < recordBytes) {
      int bytes = WalRecord.verifiedBytes(body, offset);
      WalRecord record = bytes == 0 ? null : WalRecord.outline(body, offset);
      if (record == null) {
        return null;
      }
      records.add(new Found(record, header.position() + BatchHeader.BYTES + offset, bytes));
      digest = BatchHeader.digest(digest, body.getInt(offset));
      offset += bytes;
    }
    return digest == header.digest() ? records : null;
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
    for (int offset = 0; offset < bytes.limit(); offset += BatchHeader.BLOCK_BYTES) {
      BatchHeader header = BatchHeader.read(bytes, offset);
      if (header != null && Segment.sequenceOf(header.position()) > Segment.sequenceOf(end())) {
        damage(file, header.position());
        return;
      }
    }
  }

  private void damage(SegmentFile file, long nextGoodPosition) {
    LOG.error(
        "The write-ahead log is damaged before offset {} of {}. This node's replicas will not vote"
            + " until their peers have vouched for them",
        Segment.offsetOf(nextGoodPosition),
        file.name());
    damagedBefore = Math.max(damagedBefore, nextGoodPosition);
  }

  /**
   * The last life may have left its last batch in the page cache alone. If its sync failed, the
   * kernel takes those pages for clean, and only writing them again gets them to the disk.
   */
  private void secureLastBatch() throws IOException {
    if (last == null) {
      return;
    }
    SegmentFile file = segments.getLast().file();
    int offset = Segment.offsetOf(last.position());
    file.rewrite(offset, Segment.offsetOf(last.end()));
  }
}
