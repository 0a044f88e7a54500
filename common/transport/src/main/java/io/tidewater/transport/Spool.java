package io.tidewater.transport;

import static io.tidewater.transport.SpoolFile.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One body, reply or frame in the temporary file. */
public final class Spool implements AutoCloseable {
  private final SpoolFile file;
  private final List<Integer> blocks = new ArrayList<>();
  private int length;

  public Spool(SpoolFile file) {
    this.file = file;
  }

  /** If that fails, it holds the bytes that it did before. */
  public void append(byte[] bytes, int count) throws IOException {
    for (int done = 0; done < count; ) {
      int at = length + done;
      if (at / BLOCK_BYTES == blocks.size()) {
        blocks.add(file.take());
      }
      int step = Math.min(count - done, BLOCK_BYTES - at % BLOCK_BYTES);
      file.write(ByteBuffer.wrap(bytes, done, step), positionOf(at));
      done += step;
    }
    length += count;
  }

  int length() {
    return length;
  }

  /** Its bytes, at the start of an array of this size. */
  public byte[] read(int capacity) throws IOException {
    byte[] bytes = new byte[capacity];
    read(0, bytes, length);
    return bytes;
  }

  /** {@code from} is the start of a block. */
  public void read(int from, byte[] into, int count) throws IOException {
    for (int at = 0; at < count; at += BLOCK_BYTES) {
      file.read(
          ByteBuffer.wrap(into, at, Math.min(BLOCK_BYTES, count - at)), positionOf(from + at));
    }
  }

  private long positionOf(int offset) {
    return (long) blocks.get(offset / BLOCK_BYTES) * BLOCK_BYTES + offset % BLOCK_BYTES;
  }

  @Override
  public void close() {
    file.free(blocks);
    blocks.clear();
  }
}
