package io.tidewater.log.store.resend;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;

/** An ordered set of longs for numbers that mostly join at the end and leave from the front. */
public class SortedLongs {
  private static final int CAPACITY_MIN = 4;

  private long[] values = new long[CAPACITY_MIN];
  private int start;
  private int end;

  /** No value is above this, so the usual calls need not wait for the array to be fetched. */
  private long ceiling = Long.MIN_VALUE;

  public boolean isEmpty() {
    return start == end;
  }

  int size() {
    return end - start;
  }

  public long first() {
    return values[Objects.checkIndex(start, end)];
  }

  long middle() {
    return values[start + Objects.checkIndex(size() / 2, size())];
  }

  public long last() {
    return values[start + Objects.checkIndex(size() - 1, size())];
  }

  /** The least value that is at least this one, or {@link Long#MAX_VALUE} if there is none. */
  public long firstFrom(long value) {
    int found = indexOf(value);
    int at = found < 0 ? ~found : found;
    return at < end ? values[at] : Long.MAX_VALUE;
  }

  public void forEach(LongConsumer visitor) {
    Arrays.stream(values, start, end).forEach(visitor);
  }

  public boolean contains(long value) {
    return indexOf(value) >= 0;
  }

  public void add(long value) {
    if (end == values.length) {
      resize();
    }
    int at = ~indexOf(value);
    ceiling = Math.max(ceiling, value);
    if (at >= 0 && start > 0 && at - start < end - at) {
      System.arraycopy(values, start, values, start - 1, at - start);
      start--;
      values[at - 1] = value;
    } else if (at == end) {
      values[end++] = value;
    } else if (at >= 0) {
      System.arraycopy(values, at, values, at + 1, end - at);
      end++;
      values[at] = value;
    }
  }

  public boolean remove(long value) {
    int at = indexOf(value);
    if (at < 0) {
      return false;
    }
    System.arraycopy(values, start, values, start + 1, at - start);
    startAt(start + 1);
    return true;
  }

  public void removeThrough(long value) {
    int at = value >= ceiling ? ~end : indexOf(value);
    startAt(at < 0 ? ~at : at + 1);
  }

  private void startAt(int index) {
    start = index;
    if (start == end) {
      start = 0;
      end = 0;
    }
    if (values.length > 16 * (end - start + CAPACITY_MIN)) {
      resize();
    }
  }

  long[] toArray() {
    return Arrays.copyOfRange(values, start, end);
  }

  private int indexOf(long value) {
    if (start == end || value > ceiling) {
      return ~end;
    }
    return value == values[start] ? start : Arrays.binarySearch(values, start, end, value);
  }

  private void resize() {
    values = Arrays.copyOfRange(values, start, start + 2 * (end - start) + CAPACITY_MIN);
    end -= start;
    start = 0;
  }
}
