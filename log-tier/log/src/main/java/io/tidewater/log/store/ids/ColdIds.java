package io.tidewater.log.store.ids;

import io.tidewater.log.store.cold.ColdJobs;
import io.tidewater.log.store.files.Space;
import io.tidewater.log.store.index.Rows;
import io.tidewater.platform.Index;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A shard's {@link IdTable}s: which there are, and which to merge or drop next. */
public final class ColdIds {
  /** So many tables of like size are worth a merge. Each costs every enqueue a filter's probe. */
  private static final int FAN_IN = 6;

  private static final int FAN_IN_MAX = 32;
  private static final long ENTRIES_MAX = 1 << 24;

  /** One checkpoint's work on the tables. */
  public final class Step {
    private final List<IdTable> deleted = List.copyOf(replaced);
    private final List<IdTable> emptied;
    private final @Nullable IdMerge merge;
    private final long spilledId = nextId++;

    private @Nullable IdTable spilled;

    private Step(List<IdTable> emptied, @Nullable IdMerge merge) {

      this.emptied = emptied;
      this.merge = merge;
    }

    public boolean isEmpty() {
      return deleted.isEmpty() && emptied.isEmpty() && merge == null;
    }

    /** Blocks. The slots and IDs are those of the jobs that the checkpoint spills. */
    public void write(List<Rows.Slot> slots, List<IdEntries.Listed> ids, List<Index.Change> changes)
        throws IOException {
      deleted.forEach(table -> rows.delete(table, changes));
      emptied.forEach(table -> rows.delete(table, changes));
      if (merge != null) {
        merge.writeSlice(rows, changes);
      }
      spilled =
          slots.isEmpty()
              ? null
              : rows.putTable(spilledId, slots, ids, /* byQueue= */ true, changes);
    }

    /**
     * Follows the index's write, before any spilled job leaves memory. The tables that it replaces
     * keep their rows until the next checkpoint, for the reads that are under way.
     */
    public void publish() {
      List<IdTable> now = new ArrayList<>(tables);
      replaced.removeAll(deleted);
      now.removeAll(emptied);
      if (merge != null && merge.isAtLastSlice()) {
        merges.remove(merge);
        replaced.addAll(merge.inputs());
        now.removeAll(merge.inputs());
        now.add(merge.output());
      } else if (merge != null) {
        merge.sliceWritten();
      }
      if (spilled != null) {
        now.add(spilled);
      }
      use(now);
    }
  }

  private final IdFilters filters;

  private final IdRows rows;
  private final ColdJobs cold;
  private final Space space;
  private final int entriesPerWrite;
  private final List<IdTable> replaced = new ArrayList<>();
  private final List<IdMerge> merges = new ArrayList<>();
  private List<IdTable> tables = List.of();
  private long nextId = 1;

  public ColdIds(IdRows rows, IdFilters filters, ColdJobs cold, Space space, int fileBytesMax) {
    this.rows = rows;
    this.filters = filters;
    this.cold = cold;
    this.space = space;
    entriesPerWrite = Math.max(1, fileBytesMax / 256);
  }

  public IdFilters filters() {
    return filters;
  }

  public IdRows rows() {
    return rows;
  }

  public void recover() throws IOException {
    List<IdTable> found = new ArrayList<>();
    for (IdTable table : rows.readTables()) {
      (table.inUse() ? found : replaced).add(table);
      nextId = table.id() + 1;
    }
    use(found);
  }

  private void use(List<IdTable> unordered) {
    tables = unordered.stream().sorted(Comparator.comparingLong(IdTable::first)).toList();
    filters.use(tables);
  }

  /** In order of sequence number. */
  public List<IdTable> tables() {
    return tables;
  }

  /** To be called between checkpoints. */
  public Step nextStep() {
    merges.removeIf(this::giveUpIfEmptied);
    List<IdTable> emptied = new ArrayList<>();
    long[] live = new long[tables.size()];
    for (int i = 0; i < live.length; i++) {
      IdTable table = tables.get(i);
      boolean merging = merges.stream().anyMatch(merge -> merge.inputs().contains(table));
      live[i] = merging ? 0 : cold.countBetween(table.first(), table.last());
      if (live[i] == 0 && !merging) {
        emptied.add(table);
      }
    }
    // A merge takes room before it gives any back.
    if (space.isFull()) {
      return new Step(emptied, null);
    }
    List<IdTable> inputs = chooseInputs(live);
    if (!inputs.isEmpty()) {
      RoaringBitmap jobs = cold.bitmap(inputs.getFirst().first(), inputs.getLast().last() + 1);
      merges.add(new IdMerge(nextId++, inputs, jobs, entriesPerWrite()));
    }
    // Small merges go first, or tables would pile up behind a large one.
    return new Step(
        emptied,
        merges.stream()
            .min(Comparator.comparingLong(merge -> merge.output().entries()))
            .orElse(null));
  }

  /** Its inputs can then be dropped, which frees room. */
  private boolean giveUpIfEmptied(IdMerge merge) {
    return cold.countBetween(merge.output().first(), merge.output().last()) == 0
        && replaced.add(merge.output());
  }

  public int entriesPerWrite() {
    return entriesPerWrite;
  }

  /** {@code live} is zero for a table that is not to be had. */
  private List<IdTable> chooseInputs(long[] live) {
    for (int to = live.length - 1; to >= 0; to--) {
      long total = 0;
      long largest = 0;
      // The longest run, as a small table that is left between two merged ones stays there.
      List<IdTable> longest = List.of();
      for (int from = to; from > Math.max(-1, to - FAN_IN_MAX) && live[from] > 0; from--) {
        total += live[from];
        largest = Math.max(largest, live[from]);
        if (total > ENTRIES_MAX
            || tables.get(from).isByQueue() != tables.get(to).isByQueue()
            || tables.get(to).last() - tables.get(from).first() >= IdTable.SPAN_MAX) {
          break;
        }
        boolean cheap = largest <= total / (FAN_IN - 1) || total <= entriesPerWrite() / 16;
        if (to - from + 1 >= FAN_IN && cheap) {
          longest = tables.subList(from, to + 1);
        }
      }
      if (!longest.isEmpty()) {
        return longest;
      }
      if (live[to] > 0 && live[to] < tables.get(to).entries() / 4) {
        return tables.subList(to, to + 1);
      }
    }
    return List.of();
  }
}
