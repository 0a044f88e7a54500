package io.tidewater.log.store.finished;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.Hidden;
import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One blob of the index, which never changes: records in order of number, and then a hash table of
 * them by ID. Its reads block.
 */
public final class FinishedTable {
  private static final Codec<Row> ROWS = Codec.of(Row.class);
  private static final Codec<Finished> RECORDS = Codec.of(Finished.class);

  /** A record's length, and where the one before it with its queue and ID starts. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int NONE = -1;
  private static final int FIRST_READ_BYTES = 400;
  private static final int STRETCH_BYTES = 128 << 10;
  private static final int SLOTS_PER_READ = 64;

  /**
   * The row of a table. Its records are cut into stretches, in which they are read in order.
   *
   * @param lastHash the highest of their jobs' hashes
   * @param latestMillis when the last of those jobs finished
   * @param hidden the replica's. A table may be stored before the checkpoint that has it
   */
  public record Row(
      long id,
      int records,
      int slots,
      long[] lastNumbers,
      long[] ends,
      long lastHash,
      long latestMillis,
      Expiry expiry,
      @Extension(4602) @Nullable Hidden hidden) {}

  /**
   * When the time is over for the first of a table's records, for half their bytes, and for all.
   */
  public record Expiry(long firstMillis, long halfMillis, long allMillis) {
    static Expiry of(List<Finished> records, long[] untilMillis) {
      List<Integer> inOrder =
          IntStream.range(0, records.size())
              .boxed()
              .sorted(Comparator.comparingLong(i -> untilMillis[i]))
              .toList();
      int half = 0;
      long bytes = records.stream().mapToLong(Finished::heapBytes).sum() / 2;
      for (; bytes > records.get(inOrder.get(half)).heapBytes(); half++) {
        bytes -= records.get(inOrder.get(half)).heapBytes();
      }
      return new Expiry(
          untilMillis[inOrder.getFirst()],
          untilMillis[inOrder.get(half)],
          untilMillis[inOrder.getLast()]);
    }
  }

  private final Index index;
  private final Keys keys;
  private final Row row;
  private volatile @Nullable IntBuffer cachedSlots;
  private volatile boolean damaged;

  /** All its records, from when a peer has supplied them until they are written as a new table. */
  private volatile @Nullable List<Finished> mended;

  /** By queue. A table that was there at the start has none until its {@link #survey}. */
  private volatile @Nullable Map<String, Long> keptUntil;

  /** Likewise, these two say nothing until then. */
  private volatile long earliestMillis = Long.MIN_VALUE;

  private volatile long latestRestoredMillis = Long.MAX_VALUE;

  private FinishedTable(Index index, Keys keys, Row row) {
    this.index = index;
    this.keys = keys;
    this.row = row;
  }

  /** Those that the index lists, oldest first. */
  static List<FinishedTable> all(Index index, Keys keys) throws IOException {
    List<FinishedTable> tables = new ArrayList<>();
    index.scan(
        keys.of(Keys.FINISHED_TABLE),
        keys.after(Keys.FINISHED_TABLE),
        row -> tables.add(new FinishedTable(index, keys, ROWS.decode(row.value()))));
    tables.sort(Comparator.comparingLong(FinishedTable::lastNumber));
    return tables;
  }

  /**
   * Makes a table, which exists once the changes are written. See {@link Lifetimes} for the times.
   */
  static FinishedTable make(
      Index index,
      Keys keys,
      long id,
      List<Finished> records,
      long[] untilMillis,
      Hidden hidden,
      List<Index.Change> changes) {
    int[] newest = new int[records.size() * 3 / 2 + 1];
    Arrays.fill(newest, NONE);
    int[] starts = new int[records.size()];
    LongArrayList lastNumbers = new LongArrayList();
    LongArrayList ends = new LongArrayList();
    ByteBuf blob = Unpooled.buffer(records.stream().mapToInt(Finished::heapBytes).sum());
    for (int i = 0, stretchStart = 0; i < records.size(); i++) {
      Finished record = records.get(i);
      int slot = slotFor(record, newest, records);
      starts[i] = blob.writerIndex();
      blob.writeInt(0).writeInt(newest[slot] == NONE ? NONE : starts[newest[slot]]);
      newest[slot] = i;
      RECORDS.write(blob, record);
      blob.setInt(starts[i], blob.writerIndex() - starts[i]);
      if (blob.writerIndex() - stretchStart >= STRETCH_BYTES || i == records.size() - 1) {
        stretchStart = blob.writerIndex();
        lastNumbers.addLong(record.number());
        ends.addLong(stretchStart);
      }
    }
    int mask = startMask(blob.writerIndex());
    for (int i : newest) {
      blob.writeInt(i == NONE ? NONE : ((int) hashOf(records.get(i).id()) & ~mask) | starts[i]);
    }
    var row =
        new Row(
            id,
            records.size(),
            newest.length,
            lastNumbers.toLongArray(),
            ends.toLongArray(),
            records.stream().mapToLong(record -> JobKey.hashOf(record.id())).max().orElseThrow(),
            records.stream().mapToLong(Finished::atMillis).max().orElseThrow(),
            Expiry.of(records, untilMillis),
            hidden.orNull());
    changes.add(new Index.PutBlob(keys.of(Keys.FINISHED_BLOB, id), ByteBufUtil.getBytes(blob)));
    changes.add(new Index.Put(keys.of(Keys.FINISHED_TABLE, id), ROWS.encode(row)));
    var table = new FinishedTable(index, keys, row);
    var survey = new Survey();
    records.forEach(survey::add);
    table.adopt(survey);
    return table;
  }

  /** None of the queue's records here is shown from then on. */
  long keptUntilMillis(String queue) {
    Map<String, Long> known = keptUntil;
    return known == null ? row.expiry.allMillis : known.getOrDefault(queue, 0L);
  }

  /** For a table that was made here. */
  void forEachQueue(BiConsumer<String, Long> keptUntilMillis) {
    Objects.requireNonNull(keptUntil).forEach(keptUntilMillis);
  }

  /** When the first of its jobs finished. */
  long earliestMillis() {
    return earliestMillis;
  }

  /** When the last of its restored jobs finished. The largest long if it has none. */
  long latestRestoredMillis() {
    return latestRestoredMillis;
  }

  /** What a table's row does not say of its records. */
  private static final class Survey {
    final Map<String, Long> keptUntil = new HashMap<>();
    long earliestMillis = Long.MAX_VALUE;
    long latestRestoredMillis = Long.MIN_VALUE;

    void add(Finished record) {
      keptUntil.merge(record.queue(), record.untilMillis(), Math::max);
      earliestMillis = Math.min(earliestMillis, record.atMillis());
      if (record.isRestored()) {
        latestRestoredMillis = Math.max(latestRestoredMillis, record.atMillis());
      }
    }
  }

  private void adopt(Survey survey) {
    keptUntil = survey.keptUntil;
    if (!damaged) {
      earliestMillis = survey.earliestMillis;
    }
    if (survey.latestRestoredMillis != Long.MIN_VALUE) {
      latestRestoredMillis = survey.latestRestoredMillis;
    }
  }

  Map<String, Long> survey() throws IOException {
    var survey = new Survey();
    visitFrom(
        0,
        record -> {
          survey.add(record);
          return true;
        });
    adopt(survey);
    return survey.keptUntil;
  }

  /** The slot that has its queue and ID, or else the free one that is to. */
  private static int slotFor(Finished record, int[] newest, List<Finished> records) {
    int slot = firstSlot(hashOf(record.id()), newest.length);
    for (; newest[slot] != NONE; slot = (slot + 1) % newest.length) {
      Finished other = records.get(newest[slot]);
      if (other.id().equals(record.id()) && other.queue().equals(record.queue())) {
        break;
      }
    }
    return slot;
  }

  /** Of the whole ID, since the jobs of an order key share the hash that places them. */
  static long hashOf(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return JobKey.hashOf(bytes, 0, bytes.length);
  }

  /** A shard's hashes share their top bits. */
  private static int firstSlot(long hash, int slots) {
    return (int) (hash % slots);
  }

  /** A slot's low bits say where its record starts. The others are those of the ID's hash. */
  private static int startMask(int recordBytes) {
    return -1 >>> Integer.numberOfLeadingZeros(recordBytes);
  }

  Row row() {
    return row;
  }

  Index.Change rowWith(Hidden hidden) {
    var next =
        new Row(
            row.id,
            row.records,
            row.slots,
            row.lastNumbers,
            row.ends,
            row.lastHash,
            row.latestMillis,
            row.expiry,
            hidden.orNull());
    return new Index.Put(keys.of(Keys.FINISHED_TABLE, row.id), ROWS.encode(next));
  }

  long lastNumber() {
    return row.lastNumbers[row.lastNumbers.length - 1];
  }

  /** Its lowest readable number, or else the one after its last. */
  long firstNumber() throws IOException {
    long[] first = {lastNumber() + 1};
    visitFrom(
        0,
        record -> {
          first[0] = record.number();
          return false;
        });
    return first[0];
  }

  private int recordBytes() {
    return (int) row.ends[row.ends.length - 1];
  }

  int slotBytes() {
    return row.slots * Integer.BYTES;
  }

  long bytes() {
    return (long) recordBytes() + slotBytes();
  }

  /**
   * Visits the records with an ID, each queue's from the newest for as long as the visitor returns
   * true. Returns false if damage may hide one.
   */
  boolean visit(String id, long hash, boolean mayCache, Predicate<Finished> visitor)
      throws IOException {
    try {
      visitSlots(id, hash, mayCache && !damaged, visitor);
      return true;
    } catch (DamagedIndexException.InBlob _) {
      damaged = true;
      return false;
    }
  }

  /** Leaves out those that a damaged record may have replaced. */
  static List<Finished> sureAmong(List<Finished> records, List<FinishedTable> tables)
      throws IOException {
    List<FinishedTable> damaged = tables.stream().filter(FinishedTable::isDamaged).toList();
    List<Finished> sure = new ArrayList<>();
    for (Finished record : records) {
      boolean isSure = true;
      for (FinishedTable table : damaged) {
        isSure &=
            table.lastNumber() <= record.number()
                || table.visit(record.id(), hashOf(record.id()), false, _ -> false);
      }
      if (isSure) {
        sure.add(record);
      }
    }
    return sure;
  }

  private void visitSlots(String id, long hash, boolean mayCache, Predicate<Finished> visitor)
      throws IOException {
    IntBuffer all = cachedSlots;
    all = !mayCache ? null : all != null ? all : readSlots(0, row.slots);
    cachedSlots = all;
    int mask = startMask(recordBytes());
    for (int from = firstSlot(hash, row.slots), to; ; from = to % row.slots) {
      to = Math.min(row.slots, from + SLOTS_PER_READ);
      IntBuffer slots = all != null ? all.slice(from, to - from) : readSlots(from, to);
      while (slots.hasRemaining()) {
        int slot = slots.get();
        if (slot == NONE) {
          return;
        }
        if (((slot ^ (int) hash) & ~mask) == 0) {
          visitChain(slot & mask, record -> record.id().equals(id) && visitor.test(record));
        }
      }
    }
  }

  boolean hasSlots() {
    return cachedSlots != null;
  }

  void forgetSlots() {
    cachedSlots = null;
  }

  private IntBuffer readSlots(int from, int to) throws IOException {
    return read(recordBytes() + from * Integer.BYTES, recordBytes() + to * Integer.BYTES)
        .asIntBuffer();
  }

  private void visitChain(int newest, Predicate<Finished> visitor) throws IOException {
    for (int start = newest; start != NONE; ) {
      ByteBuffer bytes = readRecord(start);
      start = visitor.test(recordAt(bytes, 0)) ? bytes.getInt(Integer.BYTES) : NONE;
    }
  }

  /**
   * Visits the readable records from a number on. False if the visitor has stopped that by
   * returning false.
   */
  boolean visitFrom(long number, Predicate<Finished> visitor) throws IOException {
    for (int i = 0; i < row.ends.length; i++) {
      if (row.lastNumbers[i] >= number) {
        for (Finished record : readStretch(i == 0 ? 0 : (int) row.ends[i - 1], (int) row.ends[i])) {
          if (record.number() >= number && !visitor.test(record)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private List<Finished> readStretch(int from, int to) throws IOException {
    try {
      ByteBuffer bytes = read(from, to);
      List<Finished> records = new ArrayList<>();
      for (int at = 0; at < bytes.limit(); at += bytes.getInt(at)) {
        records.add(recordAt(bytes, at));
      }
      return records;
    } catch (DamagedIndexException.InBlob _) {
      damaged = true;
      return readAroundDamage(from, to);
    }
  }

  /** Behind damage, the hash table and the other records tell where records start. */
  private List<Finished> readAroundDamage(int from, int to) throws IOException {
    ArrayDeque<Integer> starts = new ArrayDeque<>(List.of(from));
    visitReadableSlots(slot -> starts.add(slot & startMask(recordBytes())));
    Map<Integer, Finished> byStart = new TreeMap<>();
    for (Integer start = starts.poll(); start != null; start = starts.poll()) {
      if (start >= from && start < to && !byStart.containsKey(start)) {
        try {
          ByteBuffer bytes = readRecord(start);
          byStart.put(start, recordAt(bytes, 0));
          starts.add(start + bytes.getInt(0));
          starts.add(bytes.getInt(Integer.BYTES));
        } catch (DamagedIndexException.InBlob _) {
          damaged = true;
        }
      }
    }
    return List.copyOf(byStart.values());
  }

  private void visitReadableSlots(IntConsumer visitor) throws IOException {
    for (int from = 0; from < row.slots; from += SLOTS_PER_READ) {
      try {
        IntBuffer slots = readSlots(from, Math.min(row.slots, from + SLOTS_PER_READ));
        IntStream.range(0, slots.limit())
            .map(slots::get)
            .filter(slot -> slot != NONE)
            .forEach(visitor);
      } catch (DamagedIndexException.InBlob _) {
        damaged = true;
      }
    }
  }

  private ByteBuffer readRecord(int start) throws IOException {
    ByteBuffer bytes =
        read(start, Math.min(recordBytes(), start + (damaged ? HEADER_BYTES : FIRST_READ_BYTES)));
    return bytes.getInt(0) > bytes.limit() ? read(start, start + bytes.getInt(0)) : bytes;
  }

  /** Reads all of it, for the index to check, and returns its size. */
  long verify() throws IOException {
    try {
      for (int from = 0; from < bytes(); from += STRETCH_BYTES) {
        var _ = read(from, (int) Math.min(bytes(), from + STRETCH_BYTES));
      }
    } catch (DamagedIndexException.InBlob _) {
      damaged = true;
    }
    return bytes();
  }

  /** Whether any read has met damage. */
  boolean isDamaged() {
    return damaged;
  }

  boolean isMended() {
    return mended != null;
  }

  void setMended(@Nullable List<Finished> records) {
    mended = records;
  }

  /** Null if damage hides some. */
  @Nullable List<Finished> allRecords() throws IOException {
    List<Finished> records = new ArrayList<>();
    if (!damaged) {
      visitFrom(0, records::add);
    }
    return damaged ? mended : records;
  }

  /** How many of its records have time left. */
  long countKeptAt(long nowMillis) throws IOException {
    if (nowMillis < row.expiry.firstMillis || nowMillis >= row.expiry.allMillis) {
      return nowMillis < row.expiry.firstMillis ? row.records : 0;
    }
    long[] count = {0};
    visitFrom(
        0,
        record -> {
          count[0] += record.untilMillis() > nowMillis ? 1 : 0;
          return true;
        });
    return count[0];
  }

  private static Finished recordAt(ByteBuffer bytes, int at) {
    int start = bytes.arrayOffset() + at;
    return RECORDS.decode(bytes.array(), start + HEADER_BYTES, start + bytes.getInt(at));
  }

  private ByteBuffer read(int from, int to) throws IOException {
    byte[] bytes = index.read(keys.of(Keys.FINISHED_BLOB, row.id), from, to);
    if (bytes == null) {
      throw new DamagedIndexException("shard " + keys.shard() + " lacks a table of finished jobs");
    }
    return ByteBuffer.wrap(bytes);
  }
}
