package io.tidewater.server.storage;

import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A lower bound on how much of the index was durable. RocksDB takes damage in its own log for a
 * torn tail and silently drops what follows; comparing with this mark tells the two apart. It is
 * synced before anything builds on the writes that it counts.
 */
final class WriteMark implements Closeable {
  private final DiskFile file;

  WriteMark(Path path) throws IOException {
    file = new ChannelFile(path);
  }

  /** Zero if it was never written or is itself damaged. */
  long read() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES);
    file.read(0, bytes);
    return bytes.getLong(0) == ~bytes.getLong(Long.BYTES) ? bytes.getLong(0) : 0;
  }

  void write(long sequence) throws IOException {
    try {
      file.write(
          0, ByteBuffer.allocate(2 * Long.BYTES).putLong(sequence).putLong(~sequence).flip());
      file.sync();
    } catch (DiskFullException _) {
      // The old mark is still a lower bound, and the write that this one follows has succeeded.
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
