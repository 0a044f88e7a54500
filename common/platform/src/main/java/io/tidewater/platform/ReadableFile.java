package io.tidewater.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A file that is open for reading. Thread-safe and blocking. */
public interface ReadableFile extends Closeable {
  /** Fills the buffer, or stops at the file's end. */
  void read(long position, ByteBuffer into) throws IOException;

  /** Starts to bring these bytes into the page cache, if it can, and does not wait for them. */
  default void prefetch(long position, int length) {}
}
