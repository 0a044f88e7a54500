package io.tidewater.log.store.lines;

import io.tidewater.log.store.cold.ColdJobs;
import io.tidewater.log.store.files.Space;
import io.tidewater.log.store.index.Keys;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.platform.Index;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A shard's {@link LineTable}s: which there are, and which to merge or drop next. */
public final class ColdLines {
  /** So many tables of like size are worth a merge. */
  private static final int FAN_IN = 4;

  private static final Codec<LineTable.Row> ROW = Codec.of(LineTable.Row.class);

  /** One checkpoint's work on the tables. */
  public final class Step {
    private final List<LineTable.Row> deleted = List.copyOf(replaced);
    private final List<LineTable> emptied;
    private final List<LineTable> inputs;

    /** The inputs' jobs that are still in line, counted from the first input's first. */
    private final RoaringBitmap kept;

    private final long mergedId = nextId++;
    private final long spilledId = nextId++;
    private final List<LineTable> added = new ArrayList<>();

    private Step(List<LineTable> emptied, List<LineTable> inputs) {
      this.emptied = emptied;
      this.inputs = inputs;
      kept =
          inputs.isEmpty()
              ? new RoaringBitmap()
              : cold.bitmap(
                  SpillFile::inLine,
                  inputs.getFirst().row().first(),
                  inputs.getLast().row().last() + 1);
    }

    public boolean isEmpty() {
      return deleted.isEmpty() && emptied.isEmpty() && inputs.isEmpty();
    }

    /** Blocks. The places are those of the jobs that the checkpoint spills. */
    public void write(List<Place> spilled, List<Index.Change> changes) throws IOException {
      for (LineTable.Row table : deleted) {
        changes.add(new Index.Delete(keys.of(Keys.LINE_TABLE, table.id())));
        changes.add(new Index.Delete(keys.of(Keys.LINE_BLOB, table.id())));
      }
      emptied.forEach(table -> changes.add(put(table.row().outOfUse())));
      inputs.forEach(table -> changes.add(put(table.row().outOfUse())));
      add(mergedId, merge(), changes);
      LineTable.Builder fresh = new LineTable.Builder();
      spilled.stream().sorted().forEach(fresh::add);
      add(spilledId, fresh, changes);
    }

    private LineTable.Builder merge() throws IOException {
      LineTable.Builder merged = new LineTable.Builder();
      Places places = new Places(inputs, Place.FIRST);
      for (Place place; (place = places.peek()) != null; places.advance()) {
        if (kept.contains((int) (place.sequence() - inputs.getFirst().row().first()))) {
          merged.add(place);
        }
      }
      return merged;
    }

    private void add(long id, LineTable.Builder places, List<Index.Change> changes) {
      if (!places.isEmpty()) {
        LineTable.Row row = places.finish(id, keys.of(Keys.LINE_BLOB, id), changes);
        changes.add(put(row));
        added.add(open(row));
      }
    }

    /**
     * Follows the index's write, before any spilled job leaves memory. The tables that it replaces
     * keep their blobs until the next checkpoint, for the reads that are under way.
     */
    public void publish() {
      replaced.removeAll(deleted);
      List<LineTable> gone = new ArrayList<>(emptied);
      gone.addAll(inputs);
      if (!gone.isEmpty() || !added.isEmpty()) {
        gone.forEach(table -> replaced.add(table.row()));
        List<LineTable> now = new ArrayList<>(tables);
        now.removeAll(gone);
        now.addAll(added);
        use(now);
      }
    }
  }

  private final Index index;
  private final Keys keys;
  private final ColdJobs cold;
  private final Space space;
  private final LineFilters filters;

  /** A merge is part of one checkpoint, which must stay brief. */
  private final int placesPerMerge;

  private final List<LineTable.Row> replaced = new ArrayList<>();
  private List<LineTable> tables = List.of();
  private long nextId = 1;

  public ColdLines(
      Index index, Keys keys, LineFilters filters, ColdJobs cold, Space space, int fileBytesMax) {
    this.index = index;
    this.keys = keys;
    this.filters = filters;
    this.cold = cold;
    this.space = space;
    placesPerMerge = Math.max(FAN_IN, fileBytesMax / 64);
  }

  public void recover() throws IOException {
    List<LineTable> found = new ArrayList<>();
    index.scan(
        keys.of(Keys.LINE_TABLE),
        keys.after(Keys.LINE_TABLE),
        stored -> {
          LineTable.Row row = ROW.decode(stored.value());
          nextId = row.id() + 1;
          return row.inUse() ? found.add(open(row)) : replaced.add(row);
        });
    use(found);
  }

  /** In order of sequence number. They may be read only in a task of the store's gate. */
  public List<LineTable> tables() {
    return tables;
  }

  public LineFilters filters() {
    return filters;
  }

  /** To be called between checkpoints. */
  public Step nextStep() {
    List<LineTable> emptied = new ArrayList<>();
    List<LineTable> others = new ArrayList<>();
    long[] live = new long[tables.size()];
    for (LineTable table : tables) {
      long jobs = cold.countBetween(SpillFile::inLine, table.row().first(), table.row().last());
      live[others.size()] = jobs;
      (jobs == 0 ? emptied : others).add(table);
    }
    // A merge takes room before it gives any back.
    return new Step(emptied, space.isFull() ? List.of() : chooseInputs(others, live));
  }

  private List<LineTable> chooseInputs(List<LineTable> all, long[] live) {
    for (int to = all.size() - 1; to >= 0; to--) {
      List<LineTable> run = longestRunEndingAt(to, all, live);
      if (run != null) {
        return run;
      }
      if (live[to] < all.get(to).row().places() / 4) {
        return List.of(all.get(to));
      }
    }
    return List.of();
  }

  private @Nullable List<LineTable> longestRunEndingAt(int to, List<LineTable> all, long[] live) {
    List<LineTable> longest = null;
    long places = 0;
    long total = 0;
    long largest = 0;
    for (int from = to; from >= 0; from--) {
      places += all.get(from).row().places();
      total += live[from];
      largest = Math.max(largest, live[from]);
      if (places > placesPerMerge
          || all.get(to).row().last() - all.get(from).row().first() >= SpillFile.SPAN_MAX) {
        break;
      }
      if (to - from + 1 >= FAN_IN && (largest <= total / 2 || total <= placesPerMerge / 64)) {
        longest = List.copyOf(all.subList(from, to + 1));
      }
    }
    return longest;
  }

  private void use(List<LineTable> unordered) {
    unordered.sort(Comparator.comparingLong(table -> table.row().first()));
    tables = List.copyOf(unordered);
    filters.use(tables);
  }

  private LineTable open(LineTable.Row row) {
    return new LineTable(index, keys.of(Keys.LINE_BLOB, row.id()), row);
  }

  private Index.Change put(LineTable.Row row) {
    return new Index.Put(keys.of(Keys.LINE_TABLE, row.id()), ROW.encode(row));
  }
}
