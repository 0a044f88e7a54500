package io.tidewater.protocol.wire;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum that leads a stored structure. */
public final class Checksums {
  /** CRC32C's polynomial, low bit first. */
  private static final int POLYNOMIAL = 0x82f63b78;

  private Checksums() {}

  /** The CRC32C of a structure that starts with the four bytes that hold it. */
  public static int ofRest(ByteBuffer buffer, int offset, int bytes) {
    CRC32C crc = new CRC32C();
    crc.update(buffer.slice(offset + Integer.BYTES, bytes - Integer.BYTES));
    return (int) crc.getValue();
  }

  /**
   * The one bit whose flip would make a structure match its leading checksum, counted from its
   * start; else -1. See {@link #flippedBit(int, int)} for how far to trust it.
   */
  public static int flippedBit(ByteBuffer buffer, int offset, int bytes) {
    int difference = buffer.getInt(offset) ^ ofRest(buffer, offset, bytes);
    if (Integer.bitCount(difference) == 1) {
      return Integer.numberOfTrailingZeros(Integer.reverseBytes(difference));
    }
    int bit = flippedBit(difference, bytes - Integer.BYTES);
    return bit < 0 ? -1 : Integer.SIZE + bit;
  }

  /**
   * The bit, among so many bytes, whose flip changes their CRC32C by this much; else -1. Each bit
   * of up to 256 MB changes it in a way of its own, and no two bits together pass for one. But
   * wider damage does pass for one bit, with a chance of {@code 8 * bytes} in 2^32.
   */
  public static int flippedBit(int difference, int bytes) {
    return flippedBitBy(POLYNOMIAL, difference, bytes);
  }

  /** The same for another CRC, whose polynomial is given with its bits reversed. */
  public static int flippedBitBy(int polynomial, int difference, int bytes) {
    int change = polynomial;
    for (int bit = Byte.SIZE * bytes - 1; bit >= 0; bit--) {
      if (change == difference) {
        return bit;
      }
      change = (change >>> 1) ^ (polynomial & -(change & 1));
    }
    return -1;
  }

  /** Puts right a structure with a leading checksum, if just one of its bits is flipped. */
  public static boolean mend(ByteBuffer buffer, int offset, int bytes) {
    int bit = flippedBit(buffer, offset, bytes);
    if (bit >= 0) {
      flip(buffer, offset, bit);
    }
    return bit >= 0;
  }

  public static void flip(ByteBuffer buffer, int offset, int bit) {
    int at = offset + bit / Byte.SIZE;
    buffer.put(at, (byte) (buffer.get(at) ^ (1 << (bit % Byte.SIZE))));
  }
}
