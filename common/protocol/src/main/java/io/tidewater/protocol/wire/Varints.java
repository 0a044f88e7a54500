package io.tidewater.protocol.wire;

import io.netty.buffer.ByteBuf;

/** Variable-length integers: zigzag, seven bits a byte, low bits first. */
public final class Varints {
  private Varints() {}

  public static void write(ByteBuf out, long value) {
    long rest = (value << 1) ^ (value >> 63);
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
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new MalformedException("an integer is longer than 10 bytes");
  }

  /** Reads a count of things that each take a byte or more, so that it cannot inflate memory. */
  public static int readCount(ByteBuf in) {
    long count = read(in);
    if (count < 0 || count > in.readableBytes()) {
      throw new MalformedException(
          "a length of " + count + " exceeds the " + in.readableBytes() + " bytes that remain");
    }
    return (int) count;
  }
}
