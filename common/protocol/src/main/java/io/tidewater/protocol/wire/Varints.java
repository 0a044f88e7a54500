package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;

/** Variable-length integers: zigzag, seven bits a byte, low bits first. */
public final class Varints {
  static final int BYTES_MAX = 10;

  private Varints() {}

  static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  static long unzigzag(long bits) {
    return (bits >>> 1) ^ -(bits & 1);
  }

  static MalformedException tooLong() {
    return new MalformedException("an integer is longer than " + BYTES_MAX + " bytes");
  }

  public static void write(ByteBuf out, long value) {
    long rest = zigzag(value);
    while ((rest & ~0x7FL) != 0) {
      out.writeByte((int) rest | 0x80);
      rest >>>= 7;
    }
    out.writeByte((int) rest);
  }

  public static long read(ByteBuf in) {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.readByte();
      bits |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return unzigzag(bits);
      }
    }
    throw tooLong();
  }

  /** For a count of things that each take a byte or more, so that it cannot inflate memory. */
  static int checkCount(long count, int remainingBytes) {
    if (count < 0 || count > remainingBytes) {
      throw new MalformedException(
          "a length of " + count + " exceeds the " + remainingBytes + " bytes that remain");
    }
    return (int) count;
  }
}
