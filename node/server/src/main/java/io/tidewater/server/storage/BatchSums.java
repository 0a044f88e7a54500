package io.tidewater.server.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * A second checksum at the end of each write in RocksDB's log, for the purpose of {@link
 * SecondSums}. RocksDB passes over it as it replays.
 */
final class BatchSums {
  /** RocksDB fills in a batch's sequence number and count as it writes. */
  private static final int HEADER_BYTES = 12;

  private static final int MAGIC = 0x54575355; // "TWSU"

  /** RocksDB puts a tag and a length before it. */
  private static final int TRAILER_BYTES = 2 + 2 * Integer.BYTES;

  private BatchSums() {}

  /** The log data to add to a batch that has all its changes. */
  static byte[] trailerOf(byte[] batch) {
    return ByteBuffer.allocate(2 * Integer.BYTES)
        .putInt(MAGIC)
        .putInt(sumOf(batch, batch.length))
        .array();
  }

  static boolean hasTrailer(byte[] written) {
    return written.length >= HEADER_BYTES + TRAILER_BYTES
        && ByteBuffer.wrap(written).getInt(written.length - 2 * Integer.BYTES) == MAGIC;
  }

  static boolean isConfirmed(byte[] written) {
    return hasTrailer(written)
        && ByteBuffer.wrap(written).getInt(written.length - Integer.BYTES)
            == sumOf(written, written.length - TRAILER_BYTES);
  }

  private static int sumOf(byte[] batch, int end) {
    CRC32 crc = new CRC32();
    crc.update(batch, HEADER_BYTES, end - HEADER_BYTES);
    return (int) crc.getValue();
  }
}
