package io.tidewater.protocol.wire;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum that leads a stored structure. */
public final class Checksums {
  private Checksums() {}

  /** The CRC32C of a structure that starts with the four bytes that hold it. */
  public static int ofRest(ByteBuffer buffer, int offset, int bytes) {
    CRC32C crc = new CRC32C();
    crc.update(buffer.slice(offset + Integer.BYTES, bytes - Integer.BYTES));
    return (int) crc.getValue();
  }
}
