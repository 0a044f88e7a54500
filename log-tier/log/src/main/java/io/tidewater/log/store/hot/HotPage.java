package io.tidewater.log.store.hot;

import static io.tidewater.platform.Invariant.check;

import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.OwedPlace;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.TypeName;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A run of hot jobs in order of sequence number, as rows of numbers that the collector need not
 * trace.
 */
final class HotPage {
  /** The row, a typical ID, and the leader's entries for the job. */
  static final int BYTES_PER_ROW = 160;

  private static final int TYPICAL_ID_BYTES = 36;

  /** Its number, and the job's place among the leader's turns. */
  private static final int BYTES_PER_TENANT = 88;

  static final int SEQUENCE = 0;
  static final int HASH = 1;
  static final int WAL_POSITION = 2;
  static final int ADDED_INDEX = 3;
  static final int ENQUEUED_AT = 4;
  static final int LANE = 5;

  /** In the lower half of its cell, which is zero once the job has left. */
  static final int LENGTH = 6;

  private static final int ID_END = 7;
  private static final int COLUMNS = 8;

  /** A bit of {@link #LENGTH}'s cell, which saves most jobs a look in the table of statuses. */
  private static final long HAS_STATUS = 1L << Integer.SIZE;

  /** Another, for a job with an order key. */
  private static final long IS_KEYED = 1L << 62;

  private final long first;
  private int rows;
  private int live;

  private final long[] cells;

  /** A spill reads old rows from another thread while new ones arrive. */
  private volatile byte[] ids;

  /** Null until a row has one. */
  private volatile long @Nullable [] tenants;

  HotPage(long first, int capacity) {
    this.first = first;
    cells = new long[capacity * COLUMNS];
    ids = new byte[capacity * TYPICAL_ID_BYTES];
  }

  long first() {
    return first;
  }

  int rows() {
    return rows;
  }

  int live() {
    return live;
  }

  /** What long IDs and tenants take beyond {@link #BYTES_PER_ROW}. */
  int extraBytes() {
    int capacity = cells.length / COLUMNS;
    return ids.length + capacity * ((tenants == null ? 0 : BYTES_PER_TENANT) - TYPICAL_ID_BYTES);
  }

  boolean isFull() {
    return rows * COLUMNS == cells.length;
  }

  /** Returns the new row, whose other cells the caller fills. */
  int append(long sequence, byte[] id, long tenant) {
    check(rows == 0 || get(rows - 1, SEQUENCE) < sequence, "hot jobs ascend", this);
    int idStart = idStart(rows);
    if (idStart + id.length > ids.length) {
      byte[] old = ids;
      ids = Arrays.copyOf(old, 2 * old.length + id.length);
    }
    System.arraycopy(id, 0, ids, idStart, id.length);
    set(rows, SEQUENCE, sequence);
    set(rows, ID_END, (long) idStart + id.length);
    if (tenant != Tenants.NONE) {
      long[] all = tenants;
      all = all != null ? all : new long[cells.length / COLUMNS];
      all[rows] = tenant;
      tenants = all;
    }
    live++;
    return rows++;
  }

  void markStatus(int row) {
    set(row, LENGTH, get(row, LENGTH) | HAS_STATUS);
  }

  boolean hasStatus(int row) {
    return (get(row, LENGTH) & HAS_STATUS) != 0;
  }

  void markKeyed(int row) {
    set(row, LENGTH, get(row, LENGTH) | IS_KEYED);
  }

  boolean isKeyed(int row) {
    return (get(row, LENGTH) & IS_KEYED) != 0;
  }

  void remove(int row) {
    set(row, LENGTH, 0);
    live--;
  }

  long get(int row, int column) {
    return cells[row * COLUMNS + column];
  }

  void set(int row, int column, long value) {
    cells[row * COLUMNS + column] = value;
  }

  JobRef ref(int row, TypeName name, int length, @Nullable Status status) {
    long[] all = tenants;
    return new JobRef(
        get(row, SEQUENCE),
        get(row, HASH),
        name,
        length,
        get(row, ENQUEUED_AT),
        status,
        0,
        0,
        all == null ? null : Tenants.orNull(all[row]),
        isKeyed(row) ? true : null);
  }

  /** Returns false once it meets a later segment. A job that came from a peer is in none. */
  boolean countBySegment(long firstSegment, long[] bytes, long[] jobs) {
    for (int row = 0; row < rows; row++) {
      int length = (int) get(row, LENGTH);
      long position = get(row, WAL_POSITION);
      long place = WalSegments.segmentOf(position) - firstSegment;
      if (length != 0 && position >= 0 && !OwedPlace.is(position) && place >= 0) {
        if (place >= bytes.length) {
          return false;
        }
        bytes[(int) place] += length;
        jobs[(int) place]++;
      }
    }
    return true;
  }

  byte[] id(int row) {
    return Arrays.copyOfRange(ids, idStart(row), idStart(row + 1));
  }

  /** The job's row, or -1. Numbers have gaps only where jobs came from a peer. */
  int rowOf(long sequence) {
    int high = (int) Math.min(rows - 1, sequence - first);
    for (int low = 0; low < high && get(high, SEQUENCE) != sequence; ) {
      int middle = (low + high) >>> 1;
      if (get(middle, SEQUENCE) < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return get(high, SEQUENCE) == sequence && get(high, LENGTH) != 0 ? high : -1;
  }

  @Override
  public String toString() {
    return rows + " hot jobs from " + first;
  }

  private int idStart(int row) {
    return row == 0 ? 0 : (int) get(row - 1, ID_END);
  }
}
