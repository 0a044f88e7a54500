package io.tidewater.server.storage;

import io.tidewater.platform.DiskFile;
import io.tidewater.platform.ReadableFile;
import io.tidewater.protocol.wire.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A blob as a file of small blocks with a checksum each, so that a short read stays short. */
final class BlobFile {
  private static final int BLOCK_BYTES = 512;
  private static final int DATA_BYTES = BLOCK_BYTES - Integer.BYTES;

  /** The write-ahead log's next sync queues behind whatever the disk has been given. */
  private static final int BLOCKS_PER_SYNC = 4_096;

  private static final int BLOCKS_PER_WRITE = 512;

  private BlobFile() {}

  static long bytesFor(byte[] blob) {
    return (long) Math.ceilDiv(blob.length, DATA_BYTES) * BLOCK_BYTES;
  }

  /** Returns the file's {@linkplain SecondSums second checksum}. */
  static long write(DiskFile file, byte[] key, byte[] blob) throws IOException {
    int blocks = Math.ceilDiv(blob.length, DATA_BYTES);
    ByteBuffer out = ByteBuffer.allocate(Math.min(blocks, BLOCKS_PER_WRITE) * BLOCK_BYTES);
    CRC32C crc = new CRC32C();
    CRC32 second = new CRC32();
    int salt = Arrays.hashCode(key);
    for (int block = 0; block < blocks; ) {
      long position = (long) block * BLOCK_BYTES;
      for (out.clear(); block < blocks && out.hasRemaining(); block++) {
        int at = out.position();
        int length = Math.min(DATA_BYTES, blob.length - block * DATA_BYTES);
        out.put(blob, block * DATA_BYTES, length).position(at + DATA_BYTES);
        Arrays.fill(out.array(), at + length, at + DATA_BYTES, (byte) 0);
        out.putInt(checksum(crc, out.array(), at, salt + block));
      }
      second.update(out.array(), 0, out.position());
      file.write(position, out.flip());
      if (block == blocks || block % BLOCKS_PER_SYNC == 0) {
        file.sync();
      }
    }
    return second.getValue();
  }

  /** Is given a block that had one flipped bit, as it should be. */
  interface Mender {
    void mended(long position, ByteBuffer block) throws IOException;
  }

  /**
   * Null if those bytes are missing, or damaged beyond one bit of a block. A bit of a checksum is
   * not mended, since a block that belongs elsewhere can look just so.
   */
  static byte @Nullable [] read(ReadableFile file, byte[] key, int from, int to, Mender mender)
      throws IOException {
    int firstBlock = from / DATA_BYTES;
    int blocks = Math.ceilDiv(to, DATA_BYTES) - firstBlock;
    ByteBuffer in = ByteBuffer.allocate(blocks * BLOCK_BYTES);
    file.read((long) firstBlock * BLOCK_BYTES, in);
    if (in.hasRemaining()) {
      return null;
    }

    byte[] part = new byte[to - from];
    CRC32C crc = new CRC32C();
    int salt = Arrays.hashCode(key) + firstBlock;
    for (int i = 0, filled = 0; i < blocks; i++) {
      int at = i * BLOCK_BYTES;
      int difference = in.getInt(at + DATA_BYTES) ^ checksum(crc, in.array(), at, salt + i);
      if (difference != 0) {
        int bit = Checksums.flippedBit(difference, DATA_BYTES);
        if (bit < 0) {
          return null;
        }
        Checksums.flip(in, at, bit);
        mender.mended((long) (firstBlock + i) * BLOCK_BYTES, in.slice(at, BLOCK_BYTES));
      }
      int skipped = i == 0 ? from % DATA_BYTES : 0;
      int length = Math.min(DATA_BYTES - skipped, part.length - filled);
      System.arraycopy(in.array(), at + skipped, part, filled, length);
      filled += length;
    }
    return part;
  }

  /** The salt tells a block from an intact one that belongs elsewhere. */
  private static int checksum(CRC32C crc, byte[] bytes, int at, int salt) {
    crc.reset();
    crc.update(bytes, at, DATA_BYTES);
    return (int) crc.getValue() ^ salt;
  }
}
