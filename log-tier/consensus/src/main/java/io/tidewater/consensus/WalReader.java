package io.tidewater.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads back part of an applied entry. Thread-safe and blocking; the caller verifies the bytes. */
public interface WalReader {
  void read(long walPosition, ByteBuffer into) throws IOException;

  /** Checkpoints are falling behind, and proposals will soon wait for them. */
  boolean isFillingUp();
}
