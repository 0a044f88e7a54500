package io.tidewater.log.store.index;

import io.tidewater.protocol.Tenants;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds one spill's plain jobs by tenant. In order of lane, tenant and number they are its
 * <em>members</em>, and those of one lane and tenant are a <em>run</em>. Rows of members and then
 * rows of runs follow the slots in their blob.
 */
final class TenantTable {
  static final int MEMBERS_PER_ROW = 512;
  private static final int RUNS_PER_ROW = 128;

  // A row of members: the distance from the spill's first number, and the full slot's rank.
  static final int DISTANCE = 0;
  static final int RANK = 1;
  static final int MEMBER_COLUMNS = 2;

  // A row of runs. Memory has the last run of each row, with where the row ends.
  static final int LANE = 0;
  static final int TENANT = 1;
  static final int MEMBERS_END = 2;
  static final int RUN_COLUMNS = 3;
  private static final int END = 3;

  /**
   * @param lanes a bitmap of the lanes in which any job has a tenant
   * @param untenantedLanes and of those with a plain job that has none
   */
  record Summary(byte[] lanes, byte[] untenantedLanes, byte[] memberRows, byte[] lastRuns) {}

  private final RoaringBitmap lanes;
  private final RoaringBitmap untenantedLanes;
  private final SlotTable.Fences memberRows;
  private final Columns lastRuns;

  /** Only a leader's reads make it, and any thread may change it. */
  private volatile @Nullable AtomicLongArray usedUp;

  TenantTable(Summary summary, int start) {
    lanes = Bitmaps.fromBytes(summary.lanes());
    untenantedLanes = Bitmaps.fromBytes(summary.untenantedLanes());
    memberRows = new SlotTable.Fences(summary.memberRows(), start);
    lastRuns = new Columns(summary.lastRuns(), END + 1);
  }

  RoaringBitmap lanes() {
    return lanes;
  }

  RoaringBitmap untenantedLanes() {
    return untenantedLanes;
  }

  SlotTable.Fences memberRows() {
    return memberRows;
  }

  int runRows() {
    return lastRuns.rows();
  }

  int startOfRuns(int row) {
    return row == 0 ? memberRows.startOf(memberRows.rows()) : (int) lastRuns.get(END, row - 1);
  }

  int firstMemberOf(int runRow) {
    return runRow == 0 ? 0 : (int) lastRuns.get(MEMBERS_END, runRow - 1);
  }

  /** The first row with this run or a later one. */
  int rowFrom(int lane, long tenant) {
    return search(lastRuns, lane, tenant);
  }

  boolean endsPast(int runRow, int lane) {
    return lastRuns.get(LANE, runRow) > lane;
  }

  static int search(Columns runs, int lane, long tenant) {
    return Columns.search(
        runs.rows(),
        at ->
            runs.get(LANE, at) != lane ? runs.get(LANE, at) - lane : runs.get(TENANT, at) - tenant,
        0);
  }

  /** Which members need not be looked at again. */
  Marks marks() {
    AtomicLongArray bits = usedUp;
    if (bits == null) {
      bits = new AtomicLongArray(Math.ceilDiv(firstMemberOf(runRows()), Long.SIZE));
      usedUp = bits;
    }
    return new Marks(bits);
  }

  void forgetMarks() {
    usedUp = null;
  }

  record Marks(AtomicLongArray bits) {
    void set(int member) {
      bits.accumulateAndGet(member / Long.SIZE, 1L << member, (all, one) -> all | one);
    }

    /** Marks the members from one to below another. */
    void set(int from, int to) {
      for (int at = from; at < to; at += Long.SIZE - at % Long.SIZE) {
        long upTo = to / Long.SIZE > at / Long.SIZE ? -1L : ~(-1L << to);
        bits.accumulateAndGet(at / Long.SIZE, upTo & (-1L << at), (all, some) -> all | some);
      }
    }

    void clear(int member) {
      bits.accumulateAndGet(member / Long.SIZE, 1L << member, (all, one) -> all & ~one);
    }

    /** The first unmarked member of a range, or else its end. */
    int nextClear(int from, int to) {
      for (int at = from; at < to; at += Long.SIZE - at % Long.SIZE) {
        long clear = ~bits.get(at / Long.SIZE) >>> at;
        if (clear != 0) {
          return Math.min(to, at + Long.numberOfTrailingZeros(clear));
        }
      }
      return to;
    }
  }

  /** Null if no job has a tenant. The slots are in the order of their ranks. */
  static @Nullable Summary append(ByteArrayOutputStream blob, Rows.Slot[] slots, long first) {
    if (List.of(slots).stream().allMatch(slot -> slot.tenant() == Tenants.NONE)) {
      return null;
    }
    RoaringBitmap lanes = new RoaringBitmap();
    RoaringBitmap untenanted = new RoaringBitmap();
    List<Member> members = new ArrayList<>();
    for (int rank = 0; rank < slots.length; rank++) {
      Rows.Slot slot = slots[rank];
      if (slot.tenant() != Tenants.NONE) {
        lanes.add(slot.lane());
      }
      if (slot.plain() && slot.tenant() == Tenants.NONE) {
        untenanted.add(slot.lane());
      } else if (slot.plain()) {
        members.add(new Member(slot.lane(), slot.tenant(), slot.sequence() - first, rank));
      }
    }
    members.sort(Member.BY_RUN);
    byte[] memberRows =
        SlotTable.appendRows(
            blob,
            members.size(),
            MEMBERS_PER_ROW,
            i -> i,
            (from, to) ->
                encode(from, to, i -> members.get(i).distance(), i -> members.get(i).rank()));
    return new Summary(
        Bitmaps.toBytes(lanes), Bitmaps.toBytes(untenanted), memberRows, appendRuns(blob, members));
  }

  private record Member(int lane, long tenant, long distance, int rank) {
    static final Comparator<Member> BY_RUN =
        (a, b) ->
            a.lane != b.lane ? Integer.compare(a.lane, b.lane) : Long.compare(a.tenant, b.tenant);
  }

  /** Returns the last run of each row. */
  private static byte[] appendRuns(ByteArrayOutputStream blob, List<Member> members) {
    int[] ends =
        IntStream.rangeClosed(1, members.size())
            .filter(end ->
                end == members.size()
                    || Member.BY_RUN.compare(members.get(end - 1), members.get(end)) != 0)
            .toArray();
    IntToLongFunction[] columns = {
      run -> members.get(ends[run] - 1).lane(),
      run -> members.get(ends[run] - 1).tenant(),
      run -> ends[run]
    };
    long[][] lastRuns = new long[END + 1][Math.ceilDiv(ends.length, RUNS_PER_ROW)];
    for (int row = 0; row < lastRuns[END].length; row++) {
      int to = Math.min(ends.length, (row + 1) * RUNS_PER_ROW);
      blob.writeBytes(encode(row * RUNS_PER_ROW, to, columns));
      for (int column = 0; column < RUN_COLUMNS; column++) {
        lastRuns[column][row] = columns[column].applyAsLong(to - 1);
      }
      lastRuns[END][row] = blob.size();
    }
    return Columns.encode(lastRuns);
  }

  private static byte[] encode(int from, int to, IntToLongFunction... columns) {
    long[][] cells = new long[columns.length][];
    for (int column = 0; column < columns.length; column++) {
      cells[column] = IntStream.range(from, to).mapToLong(columns[column]).toArray();
    }
    return Columns.encode(cells);
  }
}
