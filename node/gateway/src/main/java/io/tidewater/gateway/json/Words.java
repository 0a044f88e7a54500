package io.tidewater.gateway.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Looks at text eight bytes at a time. A test sets the high bit of each byte that passes it. */
public final class Words {
  public static final long HIGH_BITS = 0x8080808080808080L;

  private static final long ONES = 0x0101010101010101L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  /** The first byte is the lowest. */
  public static long get(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }

  static void set(byte[] bytes, int at, long word) {
    LONGS.set(bytes, at, word);
  }

  static long equalTo(long word, char ascii) {
    return below(word ^ (ascii * ONES), (char) 1);
  }

  /** Bytes count as unsigned. */
  public static long below(long word, char ascii) {
    return ~(((word & ~HIGH_BITS) + (0x80 - ascii) * ONES) | word) & HIGH_BITS;
  }
}
