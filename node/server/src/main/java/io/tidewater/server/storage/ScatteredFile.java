package io.tidewater.server.storage;

import io.tidewater.platform.ReadableFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * A file that is read here and there, without Linux's read-ahead. What lies past a type's run is
 * wanted much later, and under memory pressure would be read twice.
 */
final class ScatteredFile implements ReadableFile {
  private static final int STEP_BYTES = 512 << 10;

  /** As many as there have been reads at once. */
  private static final Deque<MemorySegment> BUFFERS = new ConcurrentLinkedDeque<>();

  private final Path path;
  private final int descriptor;

  private ScatteredFile(Path path, int descriptor) {
    this.path = path;
    this.descriptor = descriptor;
  }

  /** It must be closed once, after its last read. A missing file is made, and reads as empty. */
  static ReadableFile open(Path path) throws IOException {
    int descriptor = Libc.open(path, Libc.O_RDONLY);
    if (descriptor < 0) {
      return new ChannelFile(path);
    }
    Libc.fadvise(descriptor, 0, 0, Libc.FADV_RANDOM);
    return new ScatteredFile(path, descriptor);
  }

  @Override
  public void read(long position, ByteBuffer into) throws IOException {
    MemorySegment buffer =
        Objects.requireNonNullElseGet(BUFFERS.poll(), () -> Arena.global().allocate(STEP_BYTES));
    try {
      for (long at = position, read = 1; into.hasRemaining() && read > 0; at += read) {
        read = Libc.pread(descriptor, buffer, Math.min(into.remaining(), STEP_BYTES), at);
        if (read < 0) {
          throw new IOException("the disk failed to read " + path + " at " + at);
        }
        MemorySegment.copy(buffer, 0, MemorySegment.ofBuffer(into), 0, read);
        into.position(into.position() + (int) read);
      }
    } finally {
      BUFFERS.push(buffer);
    }
  }

  @Override
  public void prefetch(long position, int length) {
    Libc.fadvise(descriptor, position, length, Libc.FADV_WILLNEED);
  }

  @Override
  public void close() {
    Libc.close(descriptor);
  }
}
