package io.tidewater.log.store.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.wire.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * A table of numbers in few bytes, any cell of which can be read alone. A column keeps its least
 * value, and for each row the excess over that, in as many bytes as the greatest needs.
 */
public final class Columns {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int rows;
  private final long[] bases;
  private final int[] starts;
  private final byte[] widths;

  /** Columns that the bytes lack at the end are all zero. */
  public Columns(byte[] bytes, int columns) {
    this.bytes = bytes;
    bases = new long[columns];
    starts = new int[columns];
    widths = new byte[columns];
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    rows = (int) Varints.read(in);
    for (int column = 0; column < columns && in.isReadable(); column++) {
      bases[column] = Varints.read(in);
      widths[column] = in.readByte();
      starts[column] = in.readerIndex();
      in.skipBytes(rows * widths[column]);
    }
  }

  /** The columns are of one length. */
  public static byte[] encode(long[][] columns) {
    int rows = columns[0].length;
    byte[] bytes = new byte[10 + columns.length * (11 + Long.BYTES * rows)];
    ByteBuf out = Unpooled.wrappedBuffer(bytes).clear();
    Varints.write(out, rows);

    for (long[] values : columns) {
      long least = Long.MAX_VALUE;
      long greatest = Long.MIN_VALUE;
      for (long value : values) {
        least = Math.min(least, value);
        greatest = Math.max(greatest, value);
      }

      int width = Long.BYTES - Long.numberOfLeadingZeros(greatest - least) / Byte.SIZE;
      Varints.write(out, least);
      int at = out.writeByte(width).writerIndex();
      for (int row = 0; row < rows; row++) {
        // The next cell overwrites the zeros that this one has past its width.
        LONGS.set(bytes, at + row * width, values[row] - least);
      }
      out.writerIndex(at + rows * width);
    }
    return Arrays.copyOf(bytes, out.writerIndex());
  }

  /** Among so many ascending values, the place of the first that is not below the key. */
  public static int search(int count, IntToLongFunction values, long key) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (values.applyAsLong(middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Like {@link #search}, for distinct values. It takes no time where they are consecutive. */
  public static int searchNumbers(int count, IntToLongFunction values, long key) {
    int high = Math.clamp(key - values.applyAsLong(0), 0, count);
    return high == 0 || values.applyAsLong(high - 1) < key ? high : search(high, values, key);
  }

  public int rows() {
    return rows;
  }

  public long get(int column, int row) {
    int width = widths[column];
    int at = starts[column] + row * width;
    long excess = 0;
    if (at + Long.BYTES <= bytes.length && width > 0) {
      excess = (long) LONGS.get(bytes, at) & (-1L >>> (Long.SIZE - width * Byte.SIZE));
    } else {
      for (int i = 0; i < width; i++) {
        excess |= (bytes[at + i] & 0xFFL) << (i * Byte.SIZE);
      }
    }
    return bases[column] + excess;
  }
}
