package io.tidewater.protocol.wire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Extension}s that follow a value, in the order of their offsets. Each is its number
 * (negated if it is advisory), the offset in the value at which its component stands, and its own
 * encoding after a length.
 */
final class Trailer {
  private static final int NUMBER = 0;
  private static final int POSITION = 1;
  private static final int FROM = 2;
  private static final int TO = 3;
  private static final int COLUMNS = 4;
  private static final int TAKEN = -1;

  private final byte[] bytes;
  private final int valueStart;
  private final boolean skipsAdvisory;
  private int[] rows = new int[COLUMNS];
  private int end;

  /** The first row whose position the reader has not passed. */
  private int next;

  Trailer(byte[] bytes, int valueStart, boolean skipsAdvisory) {
    this.bytes = bytes;
    this.valueStart = valueStart;
    this.skipsAdvisory = skipsAdvisory;
    Input in = new Input(bytes, 0, bytes.length);
    for (int least = 0; in.remaining() > 0; end += COLUMNS) {
      if (end == rows.length) {
        rows = Arrays.copyOf(rows, 4 * end);
      }
      rows[end + NUMBER] = in.readInt();
      int position = in.readInt();
      if (position < least) {
        throw new MalformedException("extensions are out of order");
      }
      least = position;
      int length = in.readCount();
      rows[end + POSITION] = position;
      rows[end + FROM] = in.position();
      rows[end + TO] = in.position() + length;
      in.seek(in.position() + length);
    }
  }

  /** Positions must be asked for in order. */
  @Nullable Object take(int inputPosition, int number, Layout layout) {
    int position = inputPosition - valueStart;
    while (next < end && rows[next + POSITION] < position) {
      next += COLUMNS;
    }
    for (int row = next; row < end && rows[row + POSITION] == position; row += COLUMNS) {
      if (rows[row + NUMBER] == number && rows[row + FROM] != TAKEN) {
        Input in = new Input(bytes, rows[row + FROM], rows[row + TO]);
        rows[row + FROM] = TAKEN;
        return in.readWhole(layout, skipsAdvisory);
      }
    }
    return null;
  }

  /** For when the value has been read. */
  void checkAllKnown() {
    for (int row = 0; row < end; row += COLUMNS) {
      long number = rows[row + NUMBER];
      if (rows[row + FROM] != TAKEN && (number >= 0 || !skipsAdvisory)) {
        throw new UnsupportedException("field " + Math.abs(number));
      }
    }
  }
}
