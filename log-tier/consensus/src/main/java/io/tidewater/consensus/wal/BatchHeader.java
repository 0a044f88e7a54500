package io.tidewater.consensus.wal;

import io.tidewater.protocol.wire.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the records of one write. A batch is valid as a whole or not at all, and shares no block
 * with another, so tearing it harms nothing that was synced.
 *
 * @param position where the batch itself starts
 * @param previousEnd where the batch before it ended
 * @param salt drawn for each use of a segment, so that neither an earlier use nor a payload passes
 * @param stamp see {@link #stampOf}. Earlier releases drew all of it for each start of the process
 * @param digest of the records' checksums
 */
record BatchHeader(
    long position, long previousEnd, long salt, long stamp, int recordBytes, int digest) {
  static final int BYTES = 52;
  static final int BLOCK_BYTES = 4096;

  private static final int MAGIC = 0x5457414c;
  private static final int VERSION = 1;
  private static final short HAS_SECOND_DIGEST = 0x5344;

  static int padded(int recordBytes) {
    return Math.ceilDiv(BYTES + recordBytes, BLOCK_BYTES) * BLOCK_BYTES;
  }

  static int digest(int digest, int recordChecksum) {
    return digest * 31 + recordChecksum;
  }

  /** {@code secondDigest} is of the records' second checksums, of which they hold only half. */
  static long stampOf(long incarnation, int secondDigest) {
    return (incarnation << 48)
        | ((long) HAS_SECOND_DIGEST << 32)
        | Integer.toUnsignedLong(secondDigest);
  }

  boolean refutesMend(int secondDigest) {
    return (short) (stamp >> 32) == HAS_SECOND_DIGEST && (int) stamp != secondDigest;
  }

  long end() {
    return position + padded(recordBytes);
  }

  void writeTo(ByteBuffer out) {
    ByteBuffer header = out.slice(0, BYTES);
    header.putInt(0).putInt(MAGIC).putInt(VERSION).putLong(position).putLong(previousEnd);
    header.putLong(salt).putLong(stamp).putInt(recordBytes).putInt(digest);
    header.putInt(0, Checksums.ofRest(header, 0, BYTES));
  }

  /** Null unless a header of this version, and written for this very offset, stands there. */
  static @Nullable BatchHeader read(ByteBuffer segment, int offset) {
    if (!isIntact(segment, offset) || segment.getInt(offset + 8) != VERSION) {
      return null;
    }
    ByteBuffer in = segment.slice(offset, BYTES).position(12);
    BatchHeader header =
        new BatchHeader(
            in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getInt(), in.getInt());
    return Segment.offsetOf(header.position) == offset ? header : null;
  }

  /** Returns whether a header with one flipped bit stood there. */
  static boolean mend(ByteBuffer segment, int offset) {
    return segment.limit() - offset >= BYTES
        && Integer.bitCount(segment.getInt(offset + 4) ^ MAGIC) <= 1
        && Checksums.mend(segment, offset, BYTES);
  }

  static void refuseNewerVersion(ByteBuffer segment, String name) throws IOException {
    if (isIntact(segment, 0) && segment.getInt(8) > VERSION) {
      throw new IOException(
          "%s has format version %d, and this release reads only up to %d: run a newer release"
              .formatted(name, segment.getInt(8), VERSION));
    }
  }

  private static boolean isIntact(ByteBuffer in, int offset) {
    return in.limit() - offset >= BYTES
        && in.getInt(offset + 4) == MAGIC
        && in.getInt(offset) == Checksums.ofRest(in, offset, BYTES);
  }
}
