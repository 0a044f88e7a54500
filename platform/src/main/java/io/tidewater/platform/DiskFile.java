package io.tidewater.platform;

import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Thread-safe and blocking. */
public interface DiskFile extends ReadableFile {
  /** Writes all that remains in the buffer. */
  void write(long position, ByteBuffer bytes) throws IOException;

  /** Like {@link #write}, for bytes that are not worth keeping in the page cache. */
  default void writeUncached(long position, ByteBuffer bytes) throws IOException {
    write(position, bytes);
  }

  /** Frees all that lies past this size. */
  void truncate(long size) throws IOException;

  /** Makes earlier writes durable. After a failure nothing is known of them. */
  void sync() throws IOException;

  long size() throws IOException;
}
