package io.tidewater.log.store.files;

import io.tidewater.log.store.index.SpillFile;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/**
 * Memory in which spill files are put together. A collector that is suddenly asked for an array of
 * this size may have to grow or remap its heap, while every other thread waits. Thread-safe and
 * blocking.
 */
final class BufferPool {
  /** A small heap could not spare them while idle, and its files are small. */
  private static final int KEPT_FROM_BYTES = 32 << 20;

  private static final int SMALL_BYTES = 2 << 20;

  /** One is filled while the other is written. */
  private static final int KEPT = 2;

  private final int keptBytes;
  private final Queue<byte[]> idle = new ConcurrentLinkedQueue<>();
  private final Semaphore turns = new Semaphore(KEPT, true);

  BufferPool(int fileBytesMax) {
    keptBytes = fileBytesMax < KEPT_FROM_BYTES ? 0 : SpillFile.HEADER_BYTES + fileBytesMax;
    for (int i = 0; i < KEPT; i++) {
      idle.add(new byte[keptBytes]);
    }
  }

  /** At least so many bytes, of which those are zeros. */
  byte[] take(int bytes) {
    if (bytes <= SMALL_BYTES || bytes > keptBytes) {
      return new byte[bytes];
    }
    turns.acquireUninterruptibly();
    byte[] image = idle.remove();
    Arrays.fill(image, 0, bytes, (byte) 0);
    return image;
  }

  void giveBack(byte[] image) {
    if (image.length == keptBytes) {
      idle.add(image);
      turns.release();
    }
  }
}
