package io.tidewater.platform;

import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Thread-safe and blocking. */
public interface DiskFile extends ReadableFile {
  /** The unit in which any usual disk is freed, or written past the page cache. */
  int BLOCK_BYTES = 4096;

  /** Writes all that remains in the buffer. */
  void write(long position, ByteBuffer bytes) throws IOException;

  /** Like {@link #write}, for bytes that are not worth keeping in the page cache. */
  default void writeUncached(long position, ByteBuffer bytes) throws IOException {
    write(position, bytes);
  }

  /**
   * Takes room on the disk for a range without writing it, and grows the file to cover it. Returns
   * false if only a write can be sure to do that, and may then have done a part.
   */
  default boolean allocate(long from, long to) {
    return false;
  }

  /** Frees all that lies past this size. */
  void truncate(long size) throws IOException;

  /**
   * Frees whole {@linkplain #BLOCK_BYTES blocks} within the file, which then read as zeros and must
   * not be written. Returns false if the file system did not.
   */
  boolean punch(long from, long to) throws IOException;

  /** Its size less its holes. */
  long usedBytes() throws IOException;

  /** Makes earlier writes durable. After a failure nothing is known of them. */
  void sync() throws IOException;

  /**
   * Makes part of the file durable as it now reads, even if an earlier process failed to sync it. A
   * file system that has no room for an overwrite gets only a sync.
   */
  default void rewrite(long from, long to) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(to - from, 0, 1 << 20));
    try {
      for (long at = from; at < to; at += buffer.capacity()) {
        read(at, buffer.clear().limit((int) Math.min(buffer.capacity(), to - at)));
        write(at, buffer.flip());
      }
    } catch (DiskFullException _) {
      // A full disk must not keep the node from starting.
    }
    sync();
  }

  long size() throws IOException;
}
