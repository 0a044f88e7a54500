package io.tidewater.log.store;

import io.netty.buffer.Unpooled;
import io.tidewater.platform.Index;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Varints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One shard's rows in the node's index. Its reads block, so only background tasks make them. */
final class ShardIndex {
  private static final int SLOTS_PER_ROW = 128;
  private static final int SLOTS_PER_BRIEF_ROW = 1_024;

  private static final Codec<Rows.Shard> SHARD_ROW = Codec.of(Rows.Shard.class);
  private static final Codec<Rows.Lane> LANE_ROW = Codec.of(Rows.Lane.class);
  private static final Codec<Rows.File> FILE_ROW = Codec.of(Rows.File.class);
  private static final Codec<Rows.Stored> STORED_ROW = Codec.of(Rows.Stored.class);

  final IdRows ids;

  private final Index index;
  private final Keys keys;

  ShardIndex(Index index, int shard) {
    this.index = index;
    keys = new Keys(shard);
    ids = new IdRows(index, keys);
  }

  static List<Integer> shardsIn(Index index) throws IOException {
    List<Integer> shards = new ArrayList<>();
    for (int found = -1; found < shards.size(); ) {
      found = shards.size();
      index.scan(
          new Keys(found == 0 ? 0 : shards.getLast() + 1).start(),
          new Keys(-1).start(),
          row -> !shards.add(ByteBuffer.wrap(row.key()).getInt()));
    }
    return shards;
  }

  Rows.@Nullable Shard readShard() throws IOException {
    byte[] value = index.get(keys.of(Keys.SHARD));
    long format = value == null ? Rows.FORMAT : Varints.read(Unpooled.wrappedBuffer(value));
    if (format > Rows.FORMAT) {
      throw new IOException(
          "shard "
              + keys.shard()
              + " is stored in format "
              + format
              + ", and this version reads format "
              + Rows.FORMAT);
    }
    return value == null ? null : SHARD_ROW.decode(value);
  }

  void forEachLane(Consumer<Rows.Lane> visitor) throws IOException {
    scanAll(Keys.LANE, LANE_ROW, visitor);
  }

  void forEachFile(Consumer<Rows.File> visitor) throws IOException {
    scanAll(Keys.FILE, FILE_ROW, visitor);
  }

  /** Every job that was written to the file covering this range, finished or not. */
  List<Rows.Stored> slotsBetween(long first, long last) throws IOException {
    List<Rows.Stored> found = new ArrayList<>();
    index.scan(
        keys.of(Keys.SLOTS, first),
        keys.of(Keys.SLOTS, last + 1),
        row -> {
          new SlotRow(row.value(), false).addTo(found, first, Integer.MAX_VALUE);
          return true;
        });
    return found;
  }

  /**
   * Where these jobs lie, without their statuses. The numbers ascend; unknown ones are left out.
   */
  List<Rows.Stored> locate(long[] sequences) throws IOException {
    List<Rows.Stored> found = new ArrayList<>(sequences.length);
    visit(Keys.SLOTS, sequences, (row, at) -> found.add(row.get(at)));
    return found;
  }

  /** Like {@link #locate}, but gives each job's place in a brief row, and reads far less. */
  void visitBrief(long[] sequences, ObjIntConsumer<SlotRow> visitor) throws IOException {
    visit(Keys.BRIEF_SLOTS, sequences, visitor);
  }

  private void visit(byte kind, long[] sequences, ObjIntConsumer<SlotRow> visitor)
      throws IOException {
    if (sequences.length == 0) {
      return;
    }
    int[] next = {0};
    index.hop(
        keys.of(kind, sequences[0]),
        keys.after(kind),
        row -> {
          SlotRow slots = new SlotRow(row.value(), kind == Keys.BRIEF_SLOTS);
          long lastInRow = Keys.lastPartOf(row.key());
          for (; next[0] < sequences.length && sequences[next[0]] <= lastInRow; next[0]++) {
            int at = slots.indexFrom(sequences[next[0]]);
            if (slots.sequenceAt(at) == sequences[next[0]]) {
              visitor.accept(slots, at);
            }
          }
          if (next[0] == sequences.length) {
            return null;
          }
          // Stepping beats seeking only over a row or two.
          boolean near = sequences[next[0]] - lastInRow <= 2L * slots.size();
          return near ? Index.NEXT : keys.of(kind, sequences[next[0]]);
        });
  }

  Rows.@Nullable Stored readStatus(long sequence) throws IOException {
    byte[] value = index.get(keys.of(Keys.STATUS, sequence));
    return value == null ? null : STORED_ROW.decode(value);
  }

  /** Up to {@code count} of a lane's plain jobs from a number on. */
  List<Rows.Stored> readPlain(int lane, long fromSequence, int count) throws IOException {
    List<Rows.Stored> found = new ArrayList<>();
    index.scan(
        keys.of(Keys.PLAIN_SLOTS, lane, fromSequence),
        keys.of(Keys.PLAIN_SLOTS, lane + 1L),
        row -> {
          new SlotRow(row.value(), false).addTo(found, fromSequence, count);
          return found.size() < count;
        });
    return found;
  }

  /**
   * Up to {@code count} of a lane's jobs by due time, ending with the first that is not yet due.
   */
  List<Rows.Stored> readTimed(int lane, Position from, long nowMillis, int count)
      throws IOException {
    List<Rows.Stored> found = new ArrayList<>();
    index.scan(
        keys.of(Keys.DUE, lane, from.atMillis(), from.sequence()),
        keys.of(Keys.DUE, lane + 1L),
        row -> {
          found.add(STORED_ROW.decode(row.value()));
          return found.size() < count
              && Objects.requireNonNull(found.getLast().status()).atMillis() <= nowMillis;
        });
    return found;
  }

  Index.Change put(Rows.Shard row) {
    return new Index.Put(keys.of(Keys.SHARD), SHARD_ROW.encode(row));
  }

  Index.Change put(Rows.Lane row) {
    byte[] key = keys.of(Keys.LANE, row.number());
    return row.tally().isEmpty() ? new Index.Delete(key) : new Index.Put(key, LANE_ROW.encode(row));
  }

  Index.Change put(Rows.File row) {
    return new Index.Put(keys.of(Keys.FILE, row.id()), FILE_ROW.encode(row));
  }

  void putStatus(Rows.Slot slot, Status status, List<Index.Change> changes) {
    byte[] value = STORED_ROW.encode(new Rows.Stored(slot, 0, status));
    statusKeys(slot, status).forEach(key -> changes.add(new Index.Put(key, value)));
  }

  void deleteStatus(Rows.Slot slot, Status status, List<Index.Change> changes) {
    statusKeys(slot, status).forEach(key -> changes.add(new Index.Delete(key)));
  }

  /** Enters a file's slots, which ascend by sequence number. */
  void putSlots(long file, List<Rows.Slot> slots, List<Index.Change> changes) {
    forEachSlotsRow(
        slots,
        (key, part, brief) ->
            changes.add(new Index.Put(key, SlotRow.encode(_ -> file, part, brief))));
  }

  void deleteFile(long file, List<Rows.Slot> slots, List<Index.Change> changes) {
    changes.add(new Index.Delete(keys.of(Keys.FILE, file)));
    forEachSlotsRow(slots, (key, _, _) -> changes.add(new Index.Delete(key)));
  }

  List<Index.Change> deleteAll() {
    return List.of(new Index.DeleteRange(keys.start(), new Keys(keys.shard() + 1).start()));
  }

  private interface RowVisitor {
    void visit(byte[] key, List<Rows.Slot> slots, boolean brief);
  }

  /** A row's key ends in its last number, so a seek for any of its jobs lands on it. */
  private void forEachSlotsRow(List<Rows.Slot> slots, RowVisitor visitor) {
    for (List<Rows.Slot> part : parts(slots, SLOTS_PER_ROW)) {
      visitor.visit(keys.of(Keys.SLOTS, part.getLast().sequence()), part, false);
    }
    for (List<Rows.Slot> part : parts(slots, SLOTS_PER_BRIEF_ROW)) {
      visitor.visit(keys.of(Keys.BRIEF_SLOTS, part.getLast().sequence()), part, true);
    }
    Int2ObjectHashMap<List<Rows.Slot>> byLane = new Int2ObjectHashMap<>();
    for (Rows.Slot slot : slots) {
      if (slot.plain()) {
        byLane.computeIfAbsent(slot.lane(), (int _) -> new ArrayList<>()).add(slot);
      }
    }
    // The index takes keys faster in order.
    for (int lane : new TreeSet<>(byLane.keySet())) {
      for (List<Rows.Slot> part : parts(Objects.requireNonNull(byLane.get(lane)), SLOTS_PER_ROW)) {
        visitor.visit(keys.of(Keys.PLAIN_SLOTS, lane, part.getLast().sequence()), part, false);
      }
    }
  }

  private static List<List<Rows.Slot>> parts(List<Rows.Slot> slots, int size) {
    List<List<Rows.Slot>> parts = new ArrayList<>();
    for (int from = 0; from < slots.size(); from += size) {
      parts.add(slots.subList(from, Math.min(slots.size(), from + size)));
    }
    return parts;
  }

  private List<byte[]> statusKeys(Rows.Slot slot, Status status) {
    byte[] bySequence = keys.of(Keys.STATUS, slot.sequence());
    return status.isUnfinished()
        ? List.of(bySequence, keys.of(Keys.DUE, slot.lane(), status.atMillis(), slot.sequence()))
        : List.of(bySequence);
  }

  private <T> void scanAll(byte kind, Codec<T> codec, Consumer<T> visitor) throws IOException {
    index.scan(
        keys.of(kind),
        keys.after(kind),
        row -> {
          visitor.accept(codec.decode(row.value()));
          return true;
        });
  }
}
