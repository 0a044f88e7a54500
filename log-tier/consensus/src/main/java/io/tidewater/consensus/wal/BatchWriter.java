package io.tidewater.consensus.wal;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.HugePages;
import io.tidewater.platform.WriteMark;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Puts batches on disk, one at a time, away from the state-machine thread. */
final class BatchWriter {
  private static final byte[] PADDING = new byte[BatchHeader.BLOCK_BYTES];

  private final FileChores chores;
  private final WriteMark mark;
  private final long incarnation;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long end;

  /** It tells of a part of the log that is lost, and must not do so again after a power cut. */
  private boolean markIsAhead;

  BatchWriter(Disk disk, Ring ring, long incarnation, long end) throws IOException {
    mark = new WriteMark(disk.open(SegmentFile.FOLDER + WriteMark.SUFFIX));
    markIsAhead = mark.read() > end;
    this.end = end;
    chores = ring.chores();
    this.incarnation = incarnation;
    if (ring.segmentBytes() > Batcher.BATCH_BYTES_MAX) {
      buffer = HugePages.allocate(Batcher.BATCH_BYTES_MAX);
    }
  }

  /**
   * Returns where the log now ends. It may be tried again only after a {@link DiskFullException}.
   *
   * @param onlyCopy no peer would notice if damage to the batch were taken for a torn write
   */
  long write(Batch batch, Segment segment, long previousEnd, boolean uncached, boolean onlyCopy)
      throws IOException {
    if (previousEnd != end) {
      throw new DiskFullException("the write before this one found no room");
    }
    SegmentFile file = segment.file();
    chores.finish(segment.chores());
    if (!file.isOpen()) {
      chores.open(file);
    }
    BatchHeader header = encode(batch, segment.salt(), previousEnd);
    file.write(Segment.offsetOf(batch.position()), buffer, uncached);
    file.sync();
    end = header.end();
    // A second sync doubles the cost of a commit, so with peers the kernel writes it when it will.
    mark.write(end);
    if (markIsAhead || onlyCopy) {
      mark.sync();
      markIsAhead = false;
    }
    return end;
  }

  private BatchHeader encode(Batch batch, long salt, long previousEnd) {
    int bytes = BatchHeader.padded(batch.recordBytes());
    if (buffer.capacity() < bytes) {
      int capacity = Integer.highestOneBit(bytes - 1) * 2 + BatchHeader.BLOCK_BYTES;
      buffer = ByteBuffer.allocateDirect(capacity).alignedSlice(BatchHeader.BLOCK_BYTES);
    }
    buffer.clear().position(BatchHeader.BYTES);
    int digest = 0;
    int secondDigest = 0;
    for (WalRecord record : batch.records()) {
      int start = buffer.position();
      secondDigest = BatchHeader.digest(secondDigest, record.writeTo(buffer));
      digest = BatchHeader.digest(digest, buffer.getInt(start));
    }
    buffer.put(PADDING, 0, bytes - buffer.position()).flip();
    long stamp = BatchHeader.stampOf(incarnation, secondDigest);
    BatchHeader header =
        new BatchHeader(batch.position(), previousEnd, salt, stamp, batch.recordBytes(), digest);
    header.writeTo(buffer);
    return header;
  }
}
