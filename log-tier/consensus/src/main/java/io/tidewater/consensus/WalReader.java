package io.tidewater.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads back part of an applied entry. Thread-safe and blocking; the caller verifies the bytes. */
public interface WalReader {
  void read(long walPosition, ByteBuffer into) throws IOException;

  /** Starts to bring these bytes into the page cache, and does not wait for them. */
  void prefetch(long walPosition, int length);

  /** Checkpoints are falling behind, and proposals will soon wait for them. */
  boolean isFillingUp();
}
