package io.tidewater.log.store.index;

import io.tidewater.protocol.Tenants;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * A row of slots. A brief row has only numbers, lanes, lengths and where to find the rest, for the
 * work that goes through very many jobs.
 */
public final class SlotRow {
  /** Less the slot's place in the row, so that consecutive numbers take no room. */
  private static final int SEQUENCE = 0;

  private static final int LANE = 1;
  private static final int LENGTH = 2;

  /** In a brief row, the slot's rank among its table's full ones. */
  private static final int FILE_OR_RANK = 3;

  private static final int BRIEF_COLUMNS = 4;
  private static final int HASH = 4;
  private static final int OFFSET_AND_PLAIN = 5;
  private static final int ENQUEUED_AT = 6;

  /** Left out of a row in which no job has one. */
  private static final int TENANT = 7;

  private static final int COLUMNS = 8;

  private final Columns cells;

  public SlotRow(byte[] value, boolean brief) {
    cells = new Columns(value, brief ? BRIEF_COLUMNS : COLUMNS);
  }

  /** Of slots that may lie in several files. */
  public static SlotRow of(List<Rows.Stored> rows) {
    List<Rows.Slot> slots = rows.stream().map(Rows.Stored::slot).toList();
    return new SlotRow(encode(index -> rows.get(index).file(), slots, false), false);
  }

  public static byte[] encode(
      IntToLongFunction filesOrRanks, List<Rows.Slot> slots, boolean brief) {
    boolean hasTenants = !brief && slots.stream().anyMatch(slot -> slot.tenantIfAny() != null);
    long[][] cells = new long[brief ? BRIEF_COLUMNS : hasTenants ? COLUMNS : TENANT][slots.size()];
    for (int index = 0; index < slots.size(); index++) {
      Rows.Slot slot = slots.get(index);
      cells[SEQUENCE][index] = slot.sequence() - index;
      cells[LANE][index] = slot.lane();
      cells[LENGTH][index] = slot.length();
      cells[FILE_OR_RANK][index] = filesOrRanks.applyAsLong(index);
      if (!brief) {
        cells[HASH][index] = slot.hash();
        cells[OFFSET_AND_PLAIN][index] = 2L * slot.offset() + (slot.plain() ? 1 : 0);
        cells[ENQUEUED_AT][index] = slot.enqueuedAtMillis();
      }
      if (hasTenants) {
        cells[TENANT][index] = slot.tenant();
      }
    }
    return Columns.encode(cells);
  }

  public int size() {
    return cells.rows();
  }

  public long sequenceAt(int index) {
    return cells.get(SEQUENCE, index) + index;
  }

  public int laneAt(int index) {
    return (int) cells.get(LANE, index);
  }

  public int lengthAt(int index) {
    return (int) cells.get(LENGTH, index);
  }

  long tenantAt(int index) {
    return cells.get(TENANT, index);
  }

  int rankAt(int index) {
    return (int) cells.get(FILE_OR_RANK, index);
  }

  int offsetAt(int index) {
    return (int) (cells.get(OFFSET_AND_PLAIN, index) / 2);
  }

  boolean isPlainAt(int index) {
    return cells.get(OFFSET_AND_PLAIN, index) % 2 == 1;
  }

  /** In a row that ascends, the first slot from this number on; {@link #size} if there is none. */
  public int indexFrom(long sequence) {
    return Columns.searchNumbers(size(), this::sequenceAt, sequence);
  }

  public Rows.Stored get(int index) {
    Rows.Slot slot =
        new Rows.Slot(
            sequenceAt(index),
            cells.get(HASH, index),
            laneAt(index),
            offsetAt(index),
            lengthAt(index),
            cells.get(ENQUEUED_AT, index),
            isPlainAt(index),
            Tenants.orNull(tenantAt(index)));
    return new Rows.Stored(slot, cells.get(FILE_OR_RANK, index), null);
  }

  /** Adds the slots from a sequence number on, until the list has so many. */
  public void addTo(List<Rows.Stored> found, long fromSequence, int countMax) {
    for (int i = indexFrom(fromSequence); i < size() && found.size() < countMax; i++) {
      found.add(get(i));
    }
  }
}
