package io.tidewater.consensus;

import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.platform.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads back part of an applied entry. Thread-safe and blocking; the caller verifies the bytes. */
public interface WalReader {
  void read(long walPosition, ByteBuffer into) throws IOException;

  /** The segment that holds a position, to be read by offset. It need not be closed. */
  default ReadableFile fileOf(long walPosition) {
    long start = walPosition - WalSegments.offsetOf(walPosition);
    return new ReadableFile() {
      @Override
      public void read(long offset, ByteBuffer into) throws IOException {
        WalReader.this.read(start + offset, into);
      }

      @Override
      public void close() {}
    };
  }

  /** Starts to bring these bytes into the page cache, and does not wait for them. */
  void prefetch(long walPosition, int length);

  /** Checkpoints are falling behind, and proposals will soon wait for them. */
  boolean isFillingUp();

  /** Whether an entry that is appended now may find no room. */
  boolean isShortOfSpace();

  /** Entries wait for room, which it may take a checkpoint to make. */
  boolean isStuck();
}
