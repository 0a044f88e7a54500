package io.tidewater.log.store.index;

import io.tidewater.protocol.wire.Extension;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What memory knows of one spill file's slots. They are in one blob of the index: first all in full
 * rows, in order of {@link #placeOf}, and then in brief rows by sequence number. A {@link
 * TenantTable} may follow.
 */
final class SlotTable {
  static final int SLOTS_PER_ROW = 128;
  private static final int SLOTS_PER_BRIEF_ROW = 1_024;
  private static final int DISTANCE_BITS = Long.numberOfTrailingZeros(SpillFile.SPAN_MAX);
  private static final long NOT_PLAIN = 1L << 62;

  /**
   * Its row in the index.
   *
   * @param plainLanes a bitmap of the lanes that have plain slots here
   */
  record Summary(
      long file,
      long first,
      long last,
      byte[] plainLanes,
      byte[] fullRows,
      byte[] briefRows,
      @Extension(749) TenantTable.@Nullable Summary tenants) {}

  record Encoded(Summary summary, byte[] blob) {}

  /** Where each of a run of rows ends in the blob, and the key of its last slot. */
  static final class Fences {
    private static final int LAST_KEY = 0;
    private static final int END = 1;

    private final Columns cells;
    private final int start;

    Fences(byte[] bytes, int start) {
      cells = new Columns(bytes, 2);
      this.start = start;
    }

    int rows() {
      return cells.rows();
    }

    /** The first row that has this key or a later one; {@link #rows} if there is none. */
    int rowFrom(long key) {
      return Columns.search(rows(), row -> cells.get(LAST_KEY, row), key);
    }

    long lastKeyOf(int row) {
      return cells.get(LAST_KEY, row);
    }

    int startOf(int row) {
      return row == 0 ? start : (int) cells.get(END, row - 1);
    }
  }

  interface RowEncoder {
    byte[] encode(int from, int to);
  }

  private final long file;
  private final long first;
  private final long last;
  private final RoaringBitmap plainLanes;
  private final Fences fullRows;
  private final Fences briefRows;
  private final @Nullable TenantTable tenants;

  /**
   * The jobs that may exist, counted from the first; null for all. It is replaced, never changed.
   */
  private volatile @Nullable RoaringBitmap live;

  /** The jobs that may have a status row, counted from the first. It is replaced, never changed. */
  private volatile RoaringBitmap withStatus = new RoaringBitmap();

  /** Likewise, those that are blocked, with such a row or without. */
  private volatile RoaringBitmap blocked = new RoaringBitmap();

  SlotTable(Summary summary) {
    file = summary.file();
    first = summary.first();
    last = summary.last();
    plainLanes = Bitmaps.fromBytes(summary.plainLanes());
    fullRows = new Fences(summary.fullRows(), 0);
    briefRows = new Fences(summary.briefRows(), fullRows.startOf(fullRows.rows()));
    tenants =
        summary.tenants() == null
            ? null
            : new TenantTable(summary.tenants(), briefRows.startOf(briefRows.rows()));
  }

  long file() {
    return file;
  }

  long first() {
    return first;
  }

  long last() {
    return last;
  }

  RoaringBitmap plainLanes() {
    return plainLanes;
  }

  Fences fullRows() {
    return fullRows;
  }

  Fences briefRows() {
    return briefRows;
  }

  RoaringBitmap withStatus() {
    return withStatus;
  }

  RoaringBitmap blocked() {
    return blocked;
  }

  /** Nothing may change the file from now on. */
  void follow(SpillFile written) {
    withStatus = written.withStatus();
    blocked = written.blocked();
  }

  void setLive(RoaringBitmap jobs) {
    live = jobs;
  }

  /** False once a checkpoint has seen the job finish, or get a status. */
  boolean mayBePlain(long sequence) {
    RoaringBitmap jobs = live;
    int bit = (int) (sequence - first);
    return (jobs == null || jobs.contains(bit)) && !withStatus.contains(bit);
  }

  @Nullable TenantTable tenants() {
    return tenants;
  }

  /** Those with a plain job that has no tenant. */
  RoaringBitmap untenantedLanes() {
    return tenants == null ? plainLanes : tenants.untenantedLanes();
  }

  /** Plain slots come first, so that a lane's are found without passing over its others. */
  static long placeOf(boolean plain, int lane, long distance) {
    return (plain ? 0 : NOT_PLAIN) | (long) lane << DISTANCE_BITS | distance;
  }

  /** Whether a full row may have slots of these lanes. */
  boolean mayHaveAnyOf(RoaringBitmap lanes, int row) {
    long from = row == 0 ? 0 : fullRows.lastKeyOf(row - 1);
    long to = fullRows.lastKeyOf(row);
    return (from < NOT_PLAIN && to >= NOT_PLAIN) || lanes.intersects(laneOf(from), laneOf(to) + 1);
  }

  private static long laneOf(long place) {
    return (place & ~NOT_PLAIN) >>> DISTANCE_BITS;
  }

  long placeAt(SlotRow row, int index) {
    return placeOf(row.isPlainAt(index), row.laneAt(index), row.sequenceAt(index) - first);
  }

  /** The slots ascend by sequence number, and {@code files} has the file of each. */
  static Encoded encode(SpillFile file, List<Rows.Slot> slots, IntToLongFunction files) {
    long[] order = new long[slots.size()];
    Arrays.setAll(order, i -> placeOf(slots.get(i).plain(), slots.get(i).lane(), i));
    Arrays.sort(order);

    Rows.Slot[] placed = new Rows.Slot[order.length];
    int[] ranks = new int[order.length];
    RoaringBitmap plainLanes = new RoaringBitmap();
    for (int rank = 0; rank < order.length; rank++) {
      int index = (int) (order[rank] % SpillFile.SPAN_MAX);
      placed[rank] = slots.get(index);
      ranks[index] = rank;
      long lane = order[rank] >>> DISTANCE_BITS;
      if (order[rank] < NOT_PLAIN && (rank == 0 || lane != order[rank - 1] >>> DISTANCE_BITS)) {
        plainLanes.add((int) lane);
      }
    }

    ByteArrayOutputStream blob = new ByteArrayOutputStream(24 * placed.length + 128);
    byte[] fullRows =
        appendRows(
            blob,
            placed.length,
            SLOTS_PER_ROW,
            i -> placeOf(placed[i].plain(), placed[i].lane(), placed[i].sequence() - file.first()),
            (from, to) ->
                SlotRow.encode(
                    i -> files.applyAsLong((int) (order[from + i] % SpillFile.SPAN_MAX)),
                    Arrays.asList(placed).subList(from, to),
                    false));
    byte[] briefRows =
        appendRows(
            blob,
            placed.length,
            SLOTS_PER_BRIEF_ROW,
            i -> slots.get(i).sequence(),
            (from, to) -> SlotRow.encode(i -> ranks[from + i], slots.subList(from, to), true));
    TenantTable.Summary tenants = TenantTable.append(blob, placed, file.first());
    return new Encoded(
        new Summary(
            file.id(),
            file.first(),
            file.last(),
            Bitmaps.toBytes(plainLanes),
            fullRows,
            briefRows,
            tenants),
        blob.toByteArray());
  }

  /** Returns their fences. */
  static byte[] appendRows(
      ByteArrayOutputStream blob, int slots, int perRow, IntToLongFunction keys, RowEncoder rows) {
    long[][] fences = new long[2][Math.ceilDiv(slots, perRow)];
    for (int row = 0; row * perRow < slots; row++) {
      int to = Math.min(slots, (row + 1) * perRow);
      blob.writeBytes(rows.encode(row * perRow, to));
      fences[Fences.LAST_KEY][row] = keys.applyAsLong(to - 1);
      fences[Fences.END][row] = blob.size();
    }
    return Columns.encode(fences);
  }
}
