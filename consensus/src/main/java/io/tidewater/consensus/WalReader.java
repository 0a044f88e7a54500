package io.tidewater.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads back part of an applied entry. Thread-safe and blocking; the caller verifies the bytes. */
public interface WalReader {
  void read(long walPosition, ByteBuffer into) throws IOException;
}
