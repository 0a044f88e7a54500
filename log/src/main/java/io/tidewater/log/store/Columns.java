package io.tidewater.log.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.wire.Varints;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * A table of numbers in few bytes, any cell of which can be read alone. A column keeps its least
 * value, and for each row the excess over that, in as many bytes as the greatest needs.
 */
final class Columns {
  interface Cells {
    long at(int column, int row);
  }

  private final byte[] bytes;
  private final int rows;
  private final long[] bases;
  private final int[] starts;
  private final byte[] widths;

  Columns(byte[] bytes, int columns) {
    this.bytes = bytes;
    bases = new long[columns];
    starts = new int[columns];
    widths = new byte[columns];
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    rows = (int) Varints.read(in);
    for (int column = 0; column < columns; column++) {
      bases[column] = Varints.read(in);
      widths[column] = in.readByte();
      starts[column] = in.readerIndex();
      in.skipBytes(rows * widths[column]);
    }
  }

  static byte[] encode(int columns, int rows, Cells cells) {
    byte[] bytes = new byte[10 + columns * (11 + Long.BYTES * rows)];
    ByteBuf out = Unpooled.wrappedBuffer(bytes).clear();
    Varints.write(out, rows);
    long[] values = new long[rows];
    for (int column = 0; column < columns; column++) {
      long least = Long.MAX_VALUE;
      long greatest = Long.MIN_VALUE;
      for (int row = 0; row < rows; row++) {
        values[row] = cells.at(column, row);
        least = Math.min(least, values[row]);
        greatest = Math.max(greatest, values[row]);
      }
      int width = Long.BYTES - Long.numberOfLeadingZeros(greatest - least) / Byte.SIZE;
      Varints.write(out, least);
      int at = out.writeByte(width).writerIndex();
      for (long value : values) {
        for (int shift = 0; shift < width * Byte.SIZE; shift += Byte.SIZE) {
          bytes[at++] = (byte) ((value - least) >>> shift);
        }
      }
      out.writerIndex(at);
    }
    return Arrays.copyOf(bytes, out.writerIndex());
  }

  /** Among so many ascending values, the place of the first that is not below the key. */
  static int search(int count, IntToLongFunction values, long key) {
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

  int rows() {
    return rows;
  }

  long get(int column, int row) {
    int width = widths[column];
    int at = starts[column] + row * width;
    long excess = 0;
    for (int i = 0; i < width; i++) {
      excess |= (bytes[at + i] & 0xFFL) << (i * Byte.SIZE);
    }
    return bases[column] + excess;
  }
}
