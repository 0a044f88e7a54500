package io.tidewater.log.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.platform.Index;
import io.tidewater.platform.Index.Table;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Varints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One shard's keys in the node's index. Its reads block, so only background tasks make them. */
final class ShardIndex {
  static final int SLOTS_PER_ROW = 64;

  private static final byte SHARD = 0;
  private static final byte LANE = 1;
  private static final byte FILE = 2;
  private static final byte SLOTS = 3;
  private static final byte RUN = 4;
  private static final byte STATUS = 5;
  private static final byte DUE = 6;

  private static final Codec<Rows.Shard> SHARD_ROW = Codec.of(Rows.Shard.class);
  private static final Codec<Rows.Lane> LANE_ROW = Codec.of(Rows.Lane.class);
  private static final Codec<Rows.File> FILE_ROW = Codec.of(Rows.File.class);

  private static final Codec<Rows.Stored> STORED_ROW = Codec.of(Rows.Stored.class);

  private final Index index;
  private final int shard;

  ShardIndex(Index index, int shard) {
    this.index = index;
    this.shard = shard;
  }

  static List<Integer> shardsIn(Index index) throws IOException {
    List<Integer> shards = new ArrayList<>();
    for (int found = -1; found < shards.size(); ) {
      found = shards.size();
      index.scan(
          prefix(found == 0 ? 0 : shards.getLast() + 1),
          prefix(-1),
          row -> !shards.add(ByteBuffer.wrap(row.key()).getInt()));
    }
    return shards;
  }

  Rows.@Nullable Shard readShard() throws IOException {
    byte[] value = index.get(key(SHARD));
    long format = value == null ? Rows.FORMAT : Varints.read(Unpooled.wrappedBuffer(value));
    if (format != Rows.FORMAT) {
      throw new IOException(
          "shard "
              + shard
              + " is stored in format "
              + format
              + ", and this version reads format "
              + Rows.FORMAT);
    }
    return value == null ? null : SHARD_ROW.decode(value);
  }

  void forEachLane(Consumer<Rows.Lane> visitor) throws IOException {
    scanAll(key(LANE), key(FILE), LANE_ROW, visitor);
  }

  void forEachFile(Consumer<Rows.File> visitor) throws IOException {
    scanAll(key(FILE), key(SLOTS), FILE_ROW, visitor);
  }

  /** Every job that was written to the file covering this range, finished or not. */
  List<Rows.Stored> slotsBetween(long first, long last) throws IOException {
    List<Rows.Stored> found = new ArrayList<>();
    index.scan(
        key(SLOTS, first),
        key(SLOTS, last + 1),
        row -> {
          new SlotRow(row.value()).addTo(found, first, Integer.MAX_VALUE);
          return true;
        });
    return found;
  }

  /**
   * Where these jobs lie, without their statuses. The numbers ascend; unknown ones are left out.
   */
  List<Rows.Stored> locate(long[] sequences) throws IOException {
    List<Rows.Stored> found = new ArrayList<>(sequences.length);
    int[] next = {0};
    for (int before = -1; next[0] < sequences.length && next[0] > before; ) {
      before = next[0];
      int[] idleRows = {0};
      index.scan(
          key(SLOTS, sequences[before]),
          key(RUN),
          row -> {
            long lastInRow = ByteBuffer.wrap(row.key()).getLong(row.key().length - Long.BYTES);
            if (lastInRow < sequences[next[0]]) {
              // Stepping beats seeking again only over a few rows.
              return ++idleRows[0] < 4;
            }
            idleRows[0] = 0;
            next[0] = pick(new SlotRow(row.value()), sequences, next[0], found);
            return next[0] < sequences.length;
          });
    }
    return found;
  }

  private static int pick(SlotRow row, long[] sequences, int from, List<Rows.Stored> found) {
    int next = from;
    for (int i = 0; i < row.size(); i++) {
      for (; next < sequences.length && sequences[next] <= row.sequenceAt(i); next++) {
        if (sequences[next] == row.sequenceAt(i)) {
          found.add(row.get(i));
        }
      }
    }
    return next;
  }

  Rows.@Nullable Stored readStatus(long sequence) throws IOException {
    byte[] value = index.get(key(STATUS, sequence));
    return value == null ? null : STORED_ROW.decode(value);
  }

  /** False if no cold job has any of these hashes. This one read never blocks. */
  boolean mayHaveAny(long[] hashes) {
    for (long hash : hashes) {
      if (index.mayHaveId(idPrefix(hash))) {
        return true;
      }
    }
    return false;
  }

  /** The cold jobs that have these IDs, compared whole. */
  Map<String, List<Rows.Stored>> findIds(List<String> ids, long[] hashes) throws IOException {
    List<byte[]> prefixes = new ArrayList<>(hashes.length);
    for (long hash : hashes) {
      prefixes.add(idPrefix(hash));
    }
    List<Index.Row> rows = index.findIds(prefixes);
    if (rows.isEmpty()) {
      return Map.of();
    }
    Set<String> wanted = new HashSet<>(ids);
    Map<String, List<Rows.Stored>> found = new HashMap<>();
    for (Index.Row row : rows) {
      ByteBuf value = Unpooled.wrappedBuffer(row.value());
      Rows.Stored asSpilled = STORED_ROW.read(value);
      String id = value.toString(StandardCharsets.UTF_8);
      if (wanted.contains(id)) {
        Rows.Stored changed = readStatus(asSpilled.slot().sequence());
        found
            .computeIfAbsent(id, _ -> new ArrayList<>())
            .add(changed != null ? changed : asSpilled);
      }
    }
    return found;
  }

  /** Up to {@code count} of a lane's plain jobs from a number on. */
  List<Rows.Stored> readPlain(int lane, long fromSequence, int count) throws IOException {
    List<Rows.Stored> found = new ArrayList<>();
    index.scan(
        key(RUN, lane, fromSequence),
        key(RUN, lane + 1L),
        row -> {
          new SlotRow(row.value()).addTo(found, fromSequence, count);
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
        key(DUE, lane, from.atMillis(), from.sequence()),
        key(DUE, lane + 1L),
        row -> {
          found.add(STORED_ROW.decode(row.value()));
          return found.size() < count
              && Objects.requireNonNull(found.getLast().status()).atMillis() <= nowMillis;
        });
    return found;
  }

  Index.Change put(Rows.Shard row) {
    return new Index.Put(Table.ROWS, key(SHARD), SHARD_ROW.encode(row));
  }

  Index.Change put(Rows.Lane row) {
    byte[] key = key(LANE, row.number());
    return row.tally().isEmpty()
        ? new Index.Delete(Table.ROWS, key)
        : new Index.Put(Table.ROWS, key, LANE_ROW.encode(row));
  }

  Index.Change put(Rows.File row) {
    return new Index.Put(Table.ROWS, key(FILE, row.id()), FILE_ROW.encode(row));
  }

  Index.Change putId(Rows.Slot slot, byte[] id) {
    ByteBuf value = Unpooled.buffer(96);
    STORED_ROW.write(value, new Rows.Stored(slot, 0, null));
    value.writeBytes(id);
    return new Index.Put(Table.IDS, idKey(slot), ByteBufUtil.getBytes(value));
  }

  Index.Change deleteId(Rows.Slot slot) {
    return new Index.Delete(Table.IDS, idKey(slot));
  }

  void putStatus(Rows.Slot slot, Status status, List<Index.Change> changes) {
    byte[] value = STORED_ROW.encode(new Rows.Stored(slot, 0, status));
    statusKeys(slot, status).forEach(key -> changes.add(new Index.Put(Table.ROWS, key, value)));
  }

  void deleteStatus(Rows.Slot slot, Status status, List<Index.Change> changes) {
    statusKeys(slot, status).forEach(key -> changes.add(new Index.Delete(Table.ROWS, key)));
  }

  /** Enters a file's slots, which ascend by sequence number. */
  void putSlots(long file, List<Rows.Slot> slots, List<Index.Change> changes) {
    forEachSlotsRow(
        slots,
        (key, part) -> changes.add(new Index.Put(Table.ROWS, key, SlotRow.encode(file, part))));
  }

  void deleteFile(long file, List<Rows.Slot> slots, List<Index.Change> changes) {
    changes.add(new Index.Delete(Table.ROWS, key(FILE, file)));
    forEachSlotsRow(slots, (key, _) -> changes.add(new Index.Delete(Table.ROWS, key)));
  }

  List<Index.Change> deleteAll() {
    return Arrays.stream(Table.values())
        .<Index.Change>map(table -> new Index.DeleteRange(table, prefix(shard), prefix(shard + 1)))
        .toList();
  }

  /** A row's key ends in its last number, so a seek for any of its jobs lands on it. */
  private void forEachSlotsRow(List<Rows.Slot> slots, BiConsumer<byte[], List<Rows.Slot>> visitor) {
    forEachPart(slots, part -> visitor.accept(key(SLOTS, part.getLast().sequence()), part));
    slots.stream()
        .filter(Rows.Slot::plain)
        .collect(Collectors.groupingBy(Rows.Slot::lane, TreeMap::new, Collectors.toList()))
        .forEach((lane, run) ->
            forEachPart(
                run, part -> visitor.accept(key(RUN, lane, part.getLast().sequence()), part)));
  }

  private static void forEachPart(List<Rows.Slot> slots, Consumer<List<Rows.Slot>> visitor) {
    for (int from = 0; from < slots.size(); from += SLOTS_PER_ROW) {
      visitor.accept(slots.subList(from, Math.min(slots.size(), from + SLOTS_PER_ROW)));
    }
  }

  private List<byte[]> statusKeys(Rows.Slot slot, Status status) {
    byte[] bySequence = key(STATUS, slot.sequence());
    return status.isUnfinished()
        ? List.of(bySequence, key(DUE, slot.lane(), status.atMillis(), slot.sequence()))
        : List.of(bySequence);
  }

  private <T> void scanAll(byte[] from, byte[] to, Codec<T> codec, Consumer<T> visitor)
      throws IOException {
    index.scan(
        from,
        to,
        row -> {
          visitor.accept(codec.decode(row.value()));
          return true;
        });
  }

  private byte[] idPrefix(long hash) {
    return ByteBuffer.allocate(Index.ID_PREFIX_BYTES).putInt(shard).putLong(hash).array();
  }

  private byte[] idKey(Rows.Slot slot) {
    return ByteBuffer.allocate(Index.ID_PREFIX_BYTES + Long.BYTES)
        .putInt(shard)
        .putLong(slot.hash())
        .putLong(slot.sequence())
        .array();
  }

  private byte[] key(byte kind, long... parts) {
    ByteBuffer key =
        ByteBuffer.allocate(Integer.BYTES + 1 + Long.BYTES * parts.length).putInt(shard).put(kind);
    for (long part : parts) {
      key.putLong(part);
    }
    return key.array();
  }

  private static byte[] prefix(int shard) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(shard).array();
  }
}
