package io.tidewater.log.store.index;

import io.netty.buffer.Unpooled;
import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.entry.Status;
import io.tidewater.platform.Index;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Varints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** One shard's rows in the node's index. Its reads block, so only background tasks make them. */
public final class ShardIndex {
  private static final Codec<Rows.Shard> SHARD_ROW = Codec.of(Rows.Shard.class);

  private static final Codec<Rows.File> FILE_ROW = Codec.of(Rows.File.class);
  private static final Codec<Rows.Stored> STORED_ROW = Codec.of(Rows.Stored.class);
  private static final long STATUS_ROW_BYTES = 80;
  private static final long ALARM_ROW_BYTES = 32;

  private final LaneRows lanes;
  private final SlotTables slots;

  private final Index index;
  private final Keys keys;

  public ShardIndex(Index index, int shard) {
    this.index = index;
    keys = new Keys(shard);
    lanes = new LaneRows(index, keys);
    slots = new SlotTables(index, keys);
  }

  public LaneRows lanes() {
    return lanes;
  }

  public SlotTables slots() {
    return slots;
  }

  public static List<Integer> shardsIn(Index index) throws IOException {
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

  /** What the rows of so many statuses take, when their errors have so many bytes in all. */
  public static long bytesForStatuses(long count, long errorBytes) {
    return 2 * (count * STATUS_ROW_BYTES + errorBytes) + count * ALARM_ROW_BYTES;
  }

  public Rows.@Nullable Shard readShard() throws IOException {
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

  public void forEachFile(Consumer<Rows.File> visitor) throws IOException {
    scanAll(Keys.FILE, FILE_ROW, visitor);
  }

  /** For a file whose row is from before cluster format 5, and so does not mark them. */
  public void markSalvaged(SpillFile file) throws IOException {
    file.salvaged().or(whoseStatus(file, Status::isSalvaged));
    file.salvaged().and(file.dead());
  }

  /** Whether a job of the file has its newest payload in a record of this number or higher. */
  public boolean namesPayloadFrom(SpillFile file, long sequence) throws IOException {
    Predicate<Status> namesOne =
        status -> status.versionSequence() != null && status.versionSequence() >= sequence;
    return RoaringBitmap.intersects(whoseStatus(file, namesOne), file.live());
  }

  private RoaringBitmap whoseStatus(SpillFile file, Predicate<Status> test) throws IOException {
    RoaringBitmap bits = new RoaringBitmap();
    index.scan(
        keys.of(Keys.STATUS, file.first()),
        keys.of(Keys.STATUS, file.last() + 1),
        row -> {
          Rows.Stored job = STORED_ROW.decode(row.value());
          if (job.status() != null && test.test(job.status())) {
            bits.add(file.bit(job.slot().sequence()));
          }
          return true;
        });
    return bits;
  }

  /**
   * Like {@link #readStatus}, but it reads nothing for a job whose first status is still unwritten.
   */
  public Rows.@Nullable Stored findStatus(long sequence) throws IOException {
    return slots.mayHaveStatusRow(sequence) ? readStatus(sequence) : null;
  }

  public Rows.@Nullable Stored readStatus(long sequence) throws IOException {
    byte[] value = index.get(keys.of(Keys.STATUS, sequence));
    return value == null ? null : STORED_ROW.decode(value);
  }

  /**
   * Up to {@code count} of a lane's jobs by due time, ending with the first that is not yet due.
   */
  public List<Rows.Stored> readTimed(int lane, Position from, long nowMillis, int count)
      throws IOException {
    List<Rows.Stored> found = new ArrayList<>();
    visitTimed(
        lane,
        from,
        Position.END,
        row ->
            found.add(row)
                && found.size() < count
                && Objects.requireNonNull(row.status()).atMillis() <= nowMillis);
    return found;
  }

  /** Visits a lane's jobs from one place to below another, while the visitor returns true. */
  void visitTimed(int lane, Position from, Position to, Predicate<Rows.Stored> visitor)
      throws IOException {
    if (from.compareTo(to) < 0) {
      index.scan(
          keys.of(Keys.DUE, lane, from.atMillis(), from.sequence()),
          keys.of(Keys.DUE, lane, to.atMillis(), to.sequence()),
          row -> visitor.test(STORED_ROW.decode(row.value())));
    }
  }

  public Index.Change put(Rows.Shard row) {
    return new Index.Put(keys.of(Keys.SHARD), SHARD_ROW.encode(row));
  }

  public Index.Change put(Rows.File row) {
    return new Index.Put(keys.of(Keys.FILE, row.id()), FILE_ROW.encode(row));
  }

  public void putStatus(Rows.Slot slot, Status status, List<Index.Change> changes) {
    byte[] value = STORED_ROW.encode(new Rows.Stored(slot, 0, status));
    statusKeys(slot, status).forEach(key -> changes.add(new Index.Put(key, value)));
    if (status.isInLane()) {
      changes.add(lanes.putAlarm(LaneRows.Alarm.of(slot, status)));
    }
  }

  public void deleteStatus(Rows.Slot slot, Status status, List<Index.Change> changes) {
    statusKeys(slot, status).forEach(key -> changes.add(new Index.Delete(key)));
    if (status.isInLane()) {
      changes.add(lanes.deleteAlarm(LaneRows.Alarm.of(slot, status)));
    }
  }

  public Index.Change deleteFile(long file) {
    return new Index.Delete(keys.of(Keys.FILE, file));
  }

  public List<Index.Change> deleteAll() {
    return List.of(new Index.DeleteRange(keys.start(), new Keys(keys.shard() + 1).start()));
  }

  private List<byte[]> statusKeys(Rows.Slot slot, Status status) {
    byte[] bySequence = keys.of(Keys.STATUS, slot.sequence());
    return status.isInLane()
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
