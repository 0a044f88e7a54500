package io.tidewater.consensus.wal;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.HugePages;
import io.tidewater.platform.WriteMark;
import io.tidewater.protocol.Clock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts batches on disk, one at a time, away from the state-machine thread. */
final class BatchWriter {
  private static final byte[] PADDING = new byte[BatchHeader.BLOCK_BYTES];

  /** A batch in this last part of a new file fills it out, which saves that a sync of its own. */
  private static final int LAST_PART = 32;

  /** {@code copyNanos} is what the write took before its sync. */
  record Written(long end, long copyNanos) {}

  private final Disk disk;
  private final Clock clock;
  private final WriteMark mark;
  private final int segmentBytes;
  private final long incarnation;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private @Nullable SegmentFile lastFile;
  private long end;

  /**
   * Files must leave the log in order. The sync can wait until another does, and a backlog's new
   * file has brought one by then.
   */
  private boolean deletionIsUnsynced;

  /** It tells of a part of the log that is lost, and must not do so again after a power cut. */
  private boolean markIsAhead;

  BatchWriter(Disk disk, Clock clock, int segmentBytes, long incarnation, long end)
      throws IOException {
    mark = new WriteMark(disk.open(SegmentFile.FOLDER + WriteMark.SUFFIX));
    markIsAhead = mark.read() > end;
    this.end = end;
    this.disk = disk;
    this.clock = clock;
    this.segmentBytes = segmentBytes;
    this.incarnation = incarnation;
    if (segmentBytes > Batcher.BATCH_BYTES_MAX) {
      buffer = HugePages.allocate(Batcher.BATCH_BYTES_MAX);
    }
  }

  /**
   * It may be tried again only after a {@link DiskFullException}.
   *
   * @param onlyCopy no peer would notice if damage to the batch were taken for a torn write
   */
  Written write(
      Batch batch,
      Segment segment,
      long previousEnd,
      List<Ring.Retired> retired,
      boolean uncached,
      boolean onlyCopy)
      throws IOException {
    for (Ring.Retired old : retired) {
      if (old.spare()) {
        clear(old.file());
      } else {
        unlink(old.file());
      }
    }
    if (previousEnd != end) {
      throw new DiskFullException("the write before this one found no room");
    }
    SegmentFile file = segment.file();
    int offset = Segment.offsetOf(batch.position());
    boolean created = offset == 0 && file.size() == 0;
    SegmentFile before = lastFile;
    lastFile = null;
    if (offset == 0) {
      begin(file, before);
    } else if (segmentBytes - offset <= segmentBytes / LAST_PART) {
      fillOut(file);
    }
    BatchHeader header = encode(batch, segment.salt(), previousEnd);
    long startNanos = clock.monotonicNanos();
    file.write(offset, buffer, uncached);
    long copyNanos = clock.monotonicNanos() - startNanos;
    file.sync();
    if (created) {
      syncFolder();
    }
    lastFile = file;
    end = header.end();
    // A second sync doubles the cost of a commit, so with peers the kernel writes it when it will.
    mark.write(end);
    if (markIsAhead || onlyCopy) {
      mark.sync();
      markIsAhead = false;
    }
    return new Written(end, copyNanos);
  }

  SegmentFile delete(SegmentFile file) throws IOException {
    unlink(file);
    syncDeletion();
    return file;
  }

  private void unlink(SegmentFile file) throws IOException {
    syncDeletion();
    file.delete();
    deletionIsUnsynced = true;
  }

  private void syncDeletion() throws IOException {
    if (deletionIsUnsynced) {
      syncFolder();
    }
  }

  private void begin(SegmentFile file, @Nullable SegmentFile before) throws IOException {
    if (before != null && before.size() < segmentBytes) {
      fillOut(before);
      before.sync();
    }
    file.open();
    if (file.size() > 0) {
      // A torn first batch could otherwise leave the old header over what looks like damage.
      clear(file);
    }
  }

  private void clear(SegmentFile file) throws IOException {
    syncDeletion();
    file.writeZeros(0, BatchHeader.BLOCK_BYTES);
    file.sync();
  }

  /** Only a whole file is reused, since only that is sure to need no more room on the disk. */
  private void fillOut(SegmentFile file) throws IOException {
    file.writeZeros(file.size(), segmentBytes);
  }

  private BatchHeader encode(Batch batch, long salt, long previousEnd) {
    int bytes = BatchHeader.padded(batch.recordBytes());
    if (buffer.capacity() < bytes) {
      int capacity = Integer.highestOneBit(bytes - 1) * 2 + BatchHeader.BLOCK_BYTES;
      buffer = ByteBuffer.allocateDirect(capacity).alignedSlice(BatchHeader.BLOCK_BYTES);
    }
    buffer.clear().position(BatchHeader.BYTES);
    int digest = 0;
    for (WalRecord record : batch.records()) {
      digest = BatchHeader.digest(digest, record.writeTo(buffer));
    }
    buffer.put(PADDING, 0, bytes - buffer.position()).flip();
    BatchHeader header =
        new BatchHeader(
            batch.position(), previousEnd, salt, incarnation, batch.recordBytes(), digest);
    header.writeTo(buffer);
    return header;
  }

  private void syncFolder() throws IOException {
    try {
      disk.syncFolder(SegmentFile.FOLDER);
      deletionIsUnsynced = false;
    } catch (IOException e) {
      throw new IOException("cannot sync the write-ahead log's folder: " + e.getMessage(), e);
    }
  }
}
