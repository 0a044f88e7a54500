package io.tidewater.log.store.index;

import io.tidewater.log.store.entry.Status;
import io.tidewater.platform.Background;
import io.tidewater.platform.Index;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.agrona.collections.IntIntConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A shard's {@link SlotTable}s, as of the last write of the index. Reads of them block. */
public final class SlotTables {
  private static final Codec<SlotTable.Summary> SUMMARY = Codec.of(SlotTable.Summary.class);

  /** One index write's changes to the tables. */
  public final class Step {
    private final List<Long> deleted = List.copyOf(replaced);
    private final List<SlotTable> added = new ArrayList<>();
    private final LongHashSet dropped = new LongHashSet();
    private final List<SpillFile> changed = new ArrayList<>();

    public boolean isEmpty() {
      return deleted.isEmpty();
    }

    /** The slots ascend by sequence number. */
    public void add(
        SpillFile file,
        List<Rows.Slot> slots,
        IntToLongFunction files,
        List<Index.Change> changes) {
      SlotTable.Encoded encoded = SlotTable.encode(file, slots, files);
      changes.add(
          new Index.Put(keys.of(Keys.SLOT_TABLE, file.id()), SUMMARY.encode(encoded.summary())));
      changes.add(new Index.PutBlob(keys.of(Keys.SLOT_BLOB, file.id()), encoded.blob()));
      SlotTable table = new SlotTable(encoded.summary());
      table.follow(file.copy());
      added.add(table);
    }

    /** {@code copy} is as this write leaves the file, and nothing else changes it. */
    public void update(SpillFile copy) {
      changed.add(copy);
    }

    public void drop(SpillFile file) {
      dropped.add(file.id());
    }

    public void deleteReplaced(List<Index.Change> changes) {
      for (long file : deleted) {
        changes.add(new Index.Delete(keys.of(Keys.SLOT_TABLE, file)));
        changes.add(new Index.Delete(keys.of(Keys.SLOT_BLOB, file)));
      }
    }

    /**
     * Follows the index's write, before memory lets go of anything that it wrote. A dropped table
     * keeps its blob until the next checkpoint, for the reads that are under way.
     */
    public void publish() {
      for (SpillFile file : changed) {
        SlotTable table = Objects.requireNonNull(tableOf(tables, file.first()));
        table.follow(file);
        table.setLive(file.live());
      }
      replaced.removeAll(deleted);
      replaced.addAll(dropped);

      if (!added.isEmpty() || !dropped.isEmpty()) {
        List<SlotTable> now = new ArrayList<>(tables);
        now.removeIf(table -> dropped.contains(table.file()));
        now.addAll(added);
        use(now);
      }
    }
  }

  private interface BriefVisitor {
    void visit(SlotRow row, int index, int table);
  }

  interface PlainVisitor {
    boolean goesOn(SlotRow row, int index);
  }

  private final Index index;
  private final Keys keys;
  private final List<Long> replaced = new ArrayList<>();

  /** In order of sequence number. Background tasks read it, so it is replaced whole. */
  private volatile List<SlotTable> tables = List.of();

  /** Those in which any of the tables has a job with a tenant. */
  private volatile RoaringBitmap tenantLanes = new RoaringBitmap();

  SlotTables(Index index, Keys keys) {
    this.index = index;
    this.keys = keys;
  }

  public void recover(Collection<SpillFile> files) throws IOException {
    Long2ObjectHashMap<SpillFile> filesById = new Long2ObjectHashMap<>();
    files.forEach(file -> filesById.put(file.id(), file));

    List<SlotTable> found = new ArrayList<>();
    index.scan(
        keys.of(Keys.SLOT_TABLE),
        keys.after(Keys.SLOT_TABLE),
        row -> {
          SlotTable table = new SlotTable(SUMMARY.decode(row.value()));
          SpillFile file = filesById.get(table.file());
          if (file == null) {
            return replaced.add(table.file());
          }
          table.follow(file.copy());
          table.setLive(file.live().clone());
          return found.add(table);
        });
    use(found);
  }

  private void use(List<SlotTable> unordered) {
    unordered.sort(Comparator.comparingLong(table -> table.first()));
    tables = List.copyOf(unordered);
    tenantLanes = RoaringBitmap.or(tenantTables().map(TenantTable::lanes).iterator());
  }

  private Stream<TenantTable> tenantTables() {
    return tables.stream().map(SlotTable::tenants).filter(Objects::nonNull);
  }

  public boolean hasTenants() {
    return !tenantLanes.isEmpty();
  }

  public boolean hasTenantsIn(int lane) {
    return tenantLanes.contains(lane);
  }

  /** Clears every {@link TenantWalk.Mark}. */
  public void forgetMarks() {
    tenantTables().forEach(TenantTable::forgetMarks);
  }

  /** Gives the walk of a lane, over the tables as they are now. */
  public IntFunction<TenantWalk> walksFrom(TenantWalk.Start start) {
    List<SlotTable> now = tables;
    return lane -> new TenantWalk(this, now, lane, start);
  }

  List<SlotTable> tables() {
    return tables;
  }

  /** To be called between checkpoints. */
  public Step nextStep() {
    return new Step();
  }

  public boolean has(SpillFile file) {
    return tableOf(tables, file.first()) != null;
  }

  /** The status by which the index counts a job that has no row for one. Its time means nothing. */
  public @Nullable Status statusWithoutRow(long sequence) {
    SlotTable table = tableOf(tables, sequence);
    return table != null && table.blocked().contains((int) (sequence - table.first()))
        ? Status.justBlocked(0)
        : null;
  }

  /** The jobs that the index counts as blocked, and that are plain in this later copy. */
  public long[] turnedPlain(SpillFile copy) {
    SlotTable table = Objects.requireNonNull(tableOf(tables, copy.first()));
    RoaringBitmap jobs = RoaringBitmap.andNot(table.blocked(), copy.blocked());
    jobs.and(copy.live());
    jobs.andNot(copy.withStatus());
    return copy.sequencesOf(jobs);
  }

  public boolean mayHaveStatusRow(long sequence) {
    SlotTable table = tableOf(tables, sequence);
    return table != null && table.withStatus().contains((int) (sequence - table.first()));
  }

  /** Where these jobs lie, without their statuses, in no order. The numbers ascend. */
  public List<Rows.Stored> locate(long[] sequences) throws IOException {
    return locate(tables, sequences);
  }

  private List<Rows.Stored> locate(List<SlotTable> now, long[] sequences) throws IOException {
    if (sequences.length == 0) {
      return List.of();
    }
    LongArrayList ranks = new LongArrayList();
    visitBrief(
        now, sequences, (row, at, table) -> ranks.addLong((long) table << 32 | row.rankAt(at)));
    return readRanked(now, ranks.toLongArray());
  }

  /** Each is a table's place above 32 bits of a full slot's rank. It sorts them. */
  List<Rows.Stored> readRanked(List<SlotTable> now, long[] inOrder) throws IOException {
    List<Rows.Stored> found = new ArrayList<>(inOrder.length);
    Arrays.sort(inOrder);
    for (int next = 0; next < inOrder.length; ) {
      long rowKey = inOrder[next] / SlotTable.SLOTS_PER_ROW;
      SlotRow row =
          readFull(
              now.get((int) (inOrder[next] >>> 32)), (int) inOrder[next] / SlotTable.SLOTS_PER_ROW);
      for (; next < inOrder.length && inOrder[next] / SlotTable.SLOTS_PER_ROW == rowKey; next++) {
        found.add(row.get((int) inOrder[next] % SlotTable.SLOTS_PER_ROW));
      }
    }
    return found;
  }

  /**
   * The same as of now, though the jobs may end and their table be dropped before the task runs.
   */
  public Background.Task<List<Rows.Stored>> locateLater(long[] sequences) {
    List<SlotTable> now = tables;
    return () -> locate(now, sequences);
  }

  /** Gives each job's place in a brief row. The numbers ascend; unknown ones are left out. */
  public void visitBrief(long[] sequences, ObjIntConsumer<SlotRow> visitor) throws IOException {
    visitBrief(tables, sequences, (row, at, _) -> visitor.accept(row, at));
  }

  private void visitBrief(List<SlotTable> all, long[] sequences, BriefVisitor visitor)
      throws IOException {
    for (int next = 0; next < sequences.length; ) {
      int which = indexFrom(all, sequences[next]);
      if (which == all.size()) {
        return;
      }
      SlotTable table = all.get(which);
      int number = table.briefRows().rowFrom(sequences[next]);
      if (sequences[next] < table.first() || number == table.briefRows().rows()) {
        next++;
        continue;
      }

      SlotRow row = new SlotRow(read(table, table.briefRows(), number), true);
      next = visitRow(row, which, sequences, next, visitor);
    }
  }

  /** Returns the place of the first number that lies past the row. */
  private static int visitRow(
      SlotRow row, int table, long[] sequences, int first, BriefVisitor visitor) {
    long lastInRow = row.sequenceAt(row.size() - 1);
    int next = first;
    for (int at = row.indexFrom(sequences[first]);
        next < sequences.length && sequences[next] <= lastInRow;
        next++) {
      while (row.sequenceAt(at) < sequences[next]) {
        at++;
      }
      if (row.sequenceAt(at) == sequences[next]) {
        visitor.visit(row, at, table);
      }
    }
    return next;
  }

  /**
   * A lane's plain jobs from a number on: {@code count} of them, unless there are fewer, and up to
   * {@code countMax} where that takes no further read.
   */
  public List<Rows.Stored> readPlain(int lane, long fromSequence, int count, int countMax)
      throws IOException {
    List<SlotTable> all = tables;
    List<Rows.Stored> found = new ArrayList<>();
    for (int i = indexFrom(all, fromSequence); i < all.size() && found.size() < count; i++) {
      if (all.get(i).plainLanes().contains(lane)) {
        visitPlain(
            all.get(i),
            lane,
            fromSequence,
            (row, at) ->
                found.add(row.get(at)) && found.size() < (at + 1 < row.size() ? countMax : count));
      }
    }
    return found;
  }

  /** Visits a lane's plain slots from a number on. Returns false if the visitor stopped it. */
  boolean visitPlain(SlotTable table, int lane, long fromSequence, PlainVisitor visitor)
      throws IOException {
    long fromPlace = SlotTable.placeOf(true, lane, Math.max(0, fromSequence - table.first()));
    long endPlace = SlotTable.placeOf(true, lane, SpillFile.SPAN_MAX - 1) + 1;
    for (int number = table.fullRows().rowFrom(fromPlace);
        number < table.fullRows().rows();
        number++) {
      SlotRow row = readFull(table, number);
      int end = Columns.search(row.size(), at -> table.placeAt(row, at), endPlace);
      for (int at = Columns.search(end, each -> table.placeAt(row, each), fromPlace);
          at < end;
          at++) {
        if (!visitor.goesOn(row, at)) {
          return false;
        }
      }
      if (end < row.size()) {
        break;
      }
    }
    return true;
  }

  /** Visits these jobs' offsets and lengths. False if a checkpoint has replaced the file. */
  public boolean visitRecords(SpillFile file, RoaringBitmap jobs, IntIntConsumer visitor)
      throws IOException {
    SlotTable table = tableOf(tables, file.first());
    if (table == null || table.file() != file.id()) {
      return false;
    }

    for (int number = 0; number < table.fullRows().rows(); number++) {
      SlotRow row = readFull(table, number);
      for (int at = 0; at < row.size(); at++) {
        if (jobs.contains(file.bit(row.sequenceAt(at)))) {
          visitor.accept(row.offsetAt(at), row.lengthAt(at));
        }
      }
    }
    return true;
  }

  private SlotRow readFull(SlotTable table, int row) throws IOException {
    return new SlotRow(read(table, table.fullRows(), row), false);
  }

  byte[] read(SlotTable table, SlotTable.Fences rows, int row) throws IOException {
    return read(table, rows.startOf(row), rows.startOf(row + 1));
  }

  byte[] read(SlotTable table, int from, int to) throws IOException {
    return Objects.requireNonNull(index.read(keys.of(Keys.SLOT_BLOB, table.file()), from, to));
  }

  private static @Nullable SlotTable tableOf(List<SlotTable> all, long sequence) {
    int at = indexFrom(all, sequence);
    return at < all.size() && all.get(at).first() <= sequence ? all.get(at) : null;
  }

  /** Of the first table that ends at this number or later. */
  static int indexFrom(List<SlotTable> all, long sequence) {
    return Columns.search(all.size(), at -> all.get(at).last(), sequence);
  }
}
