package io.tidewater.bench.log;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Rows of ints that many threads append to, with no object for a row and no copying to grow. */
public final class Table {
  private static final int CHUNK_BITS = 16;
  private static final int CHUNK_ROWS = 1 << CHUNK_BITS;

  private final int columns;
  private final AtomicInteger rows = new AtomicInteger();
  private final AtomicReferenceArray<int @Nullable []> chunks =
      new AtomicReferenceArray<>(1 << (31 - CHUNK_BITS));

  Table(int columns) {
    this.columns = columns;
  }

  public int rows() {
    return rows.get();
  }

  public int append(int... values) {
    int row = rows.getAndIncrement();
    System.arraycopy(values, 0, chunkOf(row), offsetOf(row), columns);
    return row;
  }

  public int get(int row, int column) {
    return chunkOf(row)[offsetOf(row) + column];
  }

  public void set(int row, int column, int value) {
    chunkOf(row)[offsetOf(row) + column] = value;
  }

  private int offsetOf(int row) {
    return (row & (CHUNK_ROWS - 1)) * columns;
  }

  private int[] chunkOf(int row) {
    int[] chunk = chunks.get(row >>> CHUNK_BITS);
    if (chunk != null) {
      return chunk;
    }
    int[] fresh = new int[CHUNK_ROWS * columns];
    return Objects.requireNonNullElse(
        chunks.compareAndExchange(row >>> CHUNK_BITS, null, fresh), fresh);
  }

  void writeTo(DataOutputStream out) throws IOException {
    int count = rows();
    out.writeInt(count);
    ByteBuffer bytes = ByteBuffer.allocate(CHUNK_ROWS * columns * Integer.BYTES);
    for (int row = 0; row < count; row += CHUNK_ROWS) {
      int ints = Math.min(CHUNK_ROWS, count - row) * columns;
      bytes.asIntBuffer().put(chunkOf(row), 0, ints);
      out.write(bytes.array(), 0, ints * Integer.BYTES);
    }
  }

  /** Several threads may append at once. */
  void appendFrom(DataInputStream in) throws IOException {
    byte[] bytes = new byte[CHUNK_ROWS * columns * Integer.BYTES];
    int count = in.readInt();
    for (int row = rows.getAndAdd(count), end = row + count; row < end; ) {
      int taken = Math.min(end - row, CHUNK_ROWS - (row & (CHUNK_ROWS - 1)));
      in.readFully(bytes, 0, taken * columns * Integer.BYTES);
      ByteBuffer.wrap(bytes).asIntBuffer().get(chunkOf(row), offsetOf(row), taken * columns);
      row += taken;
    }
  }
}
