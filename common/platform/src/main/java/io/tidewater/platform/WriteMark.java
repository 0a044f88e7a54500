package io.tidewater.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A lower bound on how much of a log was durable, written after the fact. A log cannot tell damage
 * at its end from a torn write; comparing it with this mark does.
 */
public final class WriteMark implements Closeable {
  /** After the name of the write-ahead log's folder, it names that log's mark. */
  public static final String SUFFIX = ".synced";

  private final DiskFile file;

  public WriteMark(DiskFile file) {
    this.file = file;
  }

  /** Zero if it was never written or is itself damaged. */
  public long read() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES);
    file.read(0, bytes);
    return bytes.getLong(0) == ~bytes.getLong(Long.BYTES) ? bytes.getLong(0) : 0;
  }

  public void write(long durable) throws IOException {
    try {
      file.write(0, ByteBuffer.allocate(2 * Long.BYTES).putLong(durable).putLong(~durable).flip());
    } catch (DiskFullException _) {
      // The old mark is still a lower bound, and the write that this one follows has succeeded.
    }
  }

  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
