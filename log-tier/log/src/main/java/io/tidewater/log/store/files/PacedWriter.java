package io.tidewater.log.store.files;

import static io.tidewater.platform.DiskFile.BLOCK_BYTES;

import io.tidewater.consensus.WalReader;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Puts a node's spill files on disk. The write-ahead log's next sync queues behind whatever the
 * disk has been given, so it gets one small slice at a time. But slices go at the pace of the
 * disk's latency, which can be slower than jobs arrive: a log that fills up gets larger ones, side
 * by side. Thread-safe and blocking.
 */
public final class PacedWriter {
  private static final int SLICE_BYTES = 1 << 20;
  private static final int HURRIED_SLICE_BYTES = 4 << 20;

  private interface Step {
    void run() throws IOException;
  }

  private final Disk disk;
  private final WalReader wal;
  private final BufferPool images;
  private final int bufferBytes;

  /** As many as there have been writes at once. */
  private final Queue<ByteBuffer> buffers = new ConcurrentLinkedQueue<>();

  public PacedWriter(Disk disk, WalReader wal, int fileBytesMax) {
    this.disk = disk;
    this.wal = wal;
    images = new BufferPool(fileBytesMax);
    bufferBytes =
        Math.clamp(
            fileBytesMax / 16L / BLOCK_BYTES * BLOCK_BYTES, BLOCK_BYTES, HURRIED_SLICE_BYTES);
  }

  /** A file that is not {@code cached} passes the page cache by, and leaves that to the log. */
  public void write(String name, int size, Consumer<byte[]> filler, boolean cached)
      throws IOException {
    // The whole file is put together in memory, so that both the reads and the write are
    // sequential.
    byte[] image = images.take(size);
    try (DiskFile file = disk.open(name)) {
      filler.accept(image);
      int at = cached ? 0 : writeUncached(file, image, size);
      do {
        int length = Math.min(sliceBytes(), size - at);
        file.write(at, ByteBuffer.wrap(image, at, length));
        inTurn(file::sync);
        at += length;
      } while (at < size);
    } finally {
      images.giveBack(image);
    }
    disk.syncFolder(SpillNames.FOLDER);
  }

  /** Writes the whole blocks, and returns where they end. */
  private int writeUncached(DiskFile file, byte[] image, int size) throws IOException {
    ByteBuffer spare = buffers.poll();
    ByteBuffer buffer =
        spare != null
            ? spare
            : ByteBuffer.allocateDirect(bufferBytes + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    int end = size / BLOCK_BYTES * BLOCK_BYTES;
    try {
      for (int at = 0, length; at < end; at += length) {
        length = Math.min(Math.min(sliceBytes(), bufferBytes), end - at);
        buffer.clear().put(image, at, length).flip();
        long position = at;
        inTurn(() -> file.writeUncached(position, buffer));
      }
    } finally {
      buffers.add(buffer);
    }
    return end;
  }

  private int sliceBytes() {
    return wal.isFillingUp() ? HURRIED_SLICE_BYTES : SLICE_BYTES;
  }

  private void inTurn(Step step) throws IOException {
    if (wal.isFillingUp()) {
      step.run();
    } else {
      synchronized (this) {
        step.run();
      }
    }
  }
}
