package io.tidewater.log.store.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.platform.Index;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's lanes in the index: a row for each by number, and two ways to find them, by name and by
 * the times at which their jobs fall due. Reads block.
 */
public final class LaneRows {
  private static final Codec<Rows.Lane> LANE = Codec.of(Rows.Lane.class);
  private static final Codec<Stamp> STAMP = Codec.of(Stamp.class);
  private static final Codec<Cut> CUT = Codec.of(Cut.class);
  private static final byte[] NOTHING = {};
  private static final int ROWS_PER_WRITE = 10_000;

  /** It occurs in no UTF-8, so it ends a queue's name, and follows every type's. */
  private static final byte END = (byte) 0xFF;

  /**
   * The checkpoint as of which the two ways are complete. An earlier release writes checkpoints
   * without them, and then the stamp no longer fits.
   */
  public record Stamp(long logIndex, long nextFile, int nextLane, Tally total) {
    public static Stamp of(Rows.Shard shard, Tally total) {
      return new Stamp(shard.checkpoint().index(), shard.nextFile(), shard.nextLane(), total);
    }
  }

  /** A job of this lane falls due, or its lease ends. */
  public record Alarm(Position at, int lane) {
    static Alarm of(Rows.Slot slot, Status status) {
      return new Alarm(Position.of(status, slot.sequence()), slot.lane());
    }
  }

  private final Index index;
  private final Keys keys;

  public LaneRows(Index index, Keys keys) {
    this.index = index;
    this.keys = keys;
  }

  /** What a lane's two rows take. */
  public static long bytesFor(long lanes, long nameBytes) {
    return 64 * lanes + 2 * nameBytes;
  }

  public Rows.@Nullable Lane read(int number) throws IOException {
    byte[] value = index.get(keys.of(Keys.LANE, number));
    return value == null ? null : LANE.decode(value);
  }

  public Rows.@Nullable Lane read(TypeName name) throws IOException {
    Integer number = numberOf(name);
    return number == null ? null : read(number);
  }

  public @Nullable Integer numberOf(TypeName name) throws IOException {
    byte[] number = index.get(keyOf(name));
    return number == null ? null : ByteBuffer.wrap(number).getInt();
  }

  public void forEach(Consumer<Rows.Lane> visitor) throws IOException {
    index.scan(
        keys.of(Keys.LANE),
        keys.after(Keys.LANE),
        row -> {
          visitor.accept(LANE.decode(row.value()));
          return true;
        });
  }

  /** Visits each lane's {@link TypeName#key} and number, in order: of a queue, or else of all. */
  public void visitKeysWhile(String queue, BiPredicate<byte[], Integer> visitor)
      throws IOException {
    byte[] kind = keys.of(Keys.LANE_NAME);
    byte[] prefix = queue.isEmpty() ? kind : keyOf(new TypeName(queue, ""));
    index.scan(
        prefix,
        append(prefix, END),
        row ->
            visitor.test(
                Arrays.copyOfRange(row.key(), kind.length, row.key().length),
                ByteBuffer.wrap(row.value()).getInt()));
  }

  /** A queue's next lanes in order of type, and the last one read if more may follow. */
  public record Page(List<Integer> numbers, @Nullable TypeName last) {}

  /** No type is empty, so all follow the empty one. */
  public Page listAfter(TypeName after, int count) throws IOException {
    byte[] queue = keyOf(new TypeName(after.queue(), ""));
    List<Index.Row> rows = new ArrayList<>();
    index.scan(
        append(keyOf(after), (byte) 0),
        append(queue, END),
        row -> rows.add(row) && rows.size() < count);
    byte[] last = rows.size() < count ? null : rows.getLast().key();
    return new Page(
        rows.stream().map(row -> ByteBuffer.wrap(row.value()).getInt()).toList(),
        last == null ? null : TypeName.ofKey(last, keys.of(Keys.LANE_NAME).length));
  }

  public void forEachQueue(Consumer<String> visitor) throws IOException {
    int start = keys.of(Keys.LANE_NAME).length;
    index.hop(
        keys.of(Keys.LANE_NAME),
        keys.after(Keys.LANE_NAME),
        row -> {
          int end = start;
          while (row.key()[end] != END) {
            end++;
          }
          visitor.accept(new String(row.key(), start, end - start, UTF_8));
          return append(Arrays.copyOf(row.key(), end + 1), END);
        });
  }

  /** Up to {@code count}, ending with the first that is still to come. */
  public List<Alarm> readAlarms(Position from, long nowMillis, int count) throws IOException {
    List<Alarm> found = new ArrayList<>();
    index.scan(
        keys.of(Keys.ALARM, from.atMillis(), from.sequence()),
        keys.after(Keys.ALARM),
        row -> {
          long[] parts = Keys.partsOf(row.key());
          found.add(new Alarm(new Position(parts[0], parts[1]), (int) parts[2]));
          return found.size() < count && parts[0] <= nowMillis;
        });
    return found;
  }

  /** A lane with no jobs is deleted. */
  public void put(Rows.Lane lane, boolean isNew, List<Index.Change> changes) {
    byte[] key = keys.of(Keys.LANE, lane.number());
    if (lane.tally().isEmpty()) {
      changes.add(new Index.Delete(key));
      changes.add(new Index.Delete(keyOf(lane.name())));
    } else {
      changes.add(new Index.Put(key, LANE.encode(lane)));
      if (isNew) {
        changes.add(putName(lane));
      }
    }
  }

  public @Nullable Cut readCut() throws IOException {
    byte[] value = index.get(keys.of(Keys.CUT));
    return value == null ? null : CUT.decode(value);
  }

  public Index.Change putCut(@Nullable Cut cut) {
    byte[] key = keys.of(Keys.CUT);
    return cut == null ? new Index.Delete(key) : new Index.Put(key, CUT.encode(cut));
  }

  Index.Change putAlarm(Alarm alarm) {
    return new Index.Put(keyOf(alarm), NOTHING);
  }

  Index.Change deleteAlarm(Alarm alarm) {
    return new Index.Delete(keyOf(alarm));
  }

  public Index.Change put(Stamp stamp) {
    byte[] key = keys.of(Keys.LANE_STAMP);
    return stamp.total().isEmpty()
        ? new Index.Delete(key)
        : new Index.Put(key, STAMP.encode(stamp));
  }

  /** Makes the two ways anew, unless they have this stamp. A crash meanwhile starts it over. */
  public void rebuildUnless(Stamp stamp) throws IOException {
    byte[] found = index.get(keys.of(Keys.LANE_STAMP));
    if (found == null ? stamp.total().isEmpty() : Arrays.equals(found, STAMP.encode(stamp))) {
      return;
    }
    index.write(
        List.of(new Index.DeleteRange(keys.of(Keys.LANE_NAME), keys.after(Keys.LANE_STAMP))));
    derive(Keys.LANE, row -> putName(LANE.decode(row.value())));
    derive(
        Keys.DUE,
        row -> {
          long[] parts = Keys.partsOf(row.key());
          return putAlarm(new Alarm(new Position(parts[1], parts[2]), (int) parts[0]));
        });
    index.write(List.of(put(stamp)));
  }

  private void derive(byte kind, Function<Index.Row, Index.Change> derived) throws IOException {
    byte[][] from = {keys.of(kind)};
    List<Index.Change> changes = new ArrayList<>();
    do {
      changes.clear();
      index.scan(
          from[0],
          keys.after(kind),
          row -> {
            from[0] = append(row.key(), (byte) 0);
            return changes.add(derived.apply(row)) && changes.size() < ROWS_PER_WRITE;
          });
      index.write(changes);
    } while (changes.size() == ROWS_PER_WRITE);
  }

  private Index.Change putName(Rows.Lane lane) {
    return new Index.Put(
        keyOf(lane.name()), ByteBuffer.allocate(Integer.BYTES).putInt(lane.number()).array());
  }

  private byte[] keyOf(Alarm alarm) {
    return keys.of(Keys.ALARM, alarm.at().atMillis(), alarm.at().sequence(), alarm.lane());
  }

  private byte[] keyOf(TypeName name) {
    byte[] kind = keys.of(Keys.LANE_NAME);
    byte[] key = name.key();
    return ByteBuffer.allocate(kind.length + key.length).put(kind).put(key).array();
  }

  private static byte[] append(byte[] key, byte last) {
    byte[] longer = Arrays.copyOf(key, key.length + 1);
    longer[key.length] = last;
    return longer;
  }
}
