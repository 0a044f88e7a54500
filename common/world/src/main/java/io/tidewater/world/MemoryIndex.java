package io.tidewater.world;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.platform.WriteChain;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An index in sorted maps. It counts toward its drive's capacity. */
public final class MemoryIndex implements Index {
  record Tables(NavigableMap<byte[], byte[]> rows, long bytes) {}

  private final Drive drive;

  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  /**
   * What a power cut would put back, as a crash fell between a write and its sync. Like RocksDB,
   * the index goes on in a new log, so later writes do not make that one durable.
   */
  private final NavigableMap<byte[], Optional<byte[]>> unsynced =
      new TreeMap<>(Arrays::compareUnsigned);

  private final Map<byte[], Integer> damagedPlaces = new TreeMap<>(Arrays::compareUnsigned);
  private @Nullable WriteChain chain;
  private boolean crashesBeforeSync;

  /** The dying process's other writes queue behind the one that it never synced. */
  private Drive.@Nullable Crash diedWriting;

  private long bytes;
  private long largestWriteBytes;
  private long shedsAtBytes;

  /** The part of {@link #bytes} that replaced and deleted rows still take. */
  private long oldRowBytes;

  private long formatOneIdBytes;
  private boolean damaged;
  private @Nullable String oldFolder;
  private byte @Nullable [] keyWithDamagedEnd;

  MemoryIndex(Drive drive) {
    this.drive = drive;
  }

  /** Every call throws {@link DamagedIndexException} until the index is cleared. */
  public void damage() {
    damaged = true;
  }

  /** The index counts as damaged once the last byte of this blob is read. */
  public void damageEndOf(byte[] key) {
    keyWithDamagedEnd = key;
  }

  /** Reads of the byte at this place fail, in each blob that now lies between the keys. */
  public void damageBlobs(byte[] from, byte[] toExclusive, int position) {
    range(rows, from, toExclusive).keySet().forEach(key -> damagedPlaces.put(key, position));
  }

  public boolean isDamaged() {
    return damaged;
  }

  public void clear() {
    formatOneIdBytes = 0;
    rows.clear();
    damagedPlaces.clear();
    unsynced.clear();
    chain = null;
    bytes = 0;
    oldRowBytes = 0;
    damaged = false;
    keyWithDamagedEnd = null;
  }

  /** Takes up room until {@link #dropFormatOneIds}. */
  public void addFormatOneIds(long idBytes) {
    formatOneIdBytes += idBytes;
    bytes += idBytes;
  }

  @Override
  public void dropFormatOneIds() {
    bytes -= formatOneIdBytes;
    formatOneIdBytes = 0;
  }

  /**
   * As the real one where room is short: old rows stay until they are shed, which is due at so many
   * bytes of them, and needs as much free room.
   */
  public void keepOldRows(long dueBytes) {
    shedsAtBytes = dueBytes;
  }

  @Override
  public long bytesToShed() {
    return oldRowBytes < shedsAtBytes ? 0 : shedsAtBytes;
  }

  @Override
  public void shed() throws IOException {
    drive.reserve(shedsAtBytes, "the index");
    bytes -= oldRowBytes;
    oldRowBytes = 0;
  }

  public long largestWriteBytes() {
    return largestWriteBytes;
  }

  /** Leaves out the rows of the {@link WriteChain}. */
  public int rowCount() {
    return rows.headMap(WriteChain.firstKey()).size();
  }

  /** The process dies in its next write, before the sync. */
  public void crashBeforeNextSync() {
    crashesBeforeSync = true;
  }

  public boolean hasUnsyncedWrite() {
    return !unsynced.isEmpty();
  }

  void disarm() {
    crashesBeforeSync = false;
  }

  /** A process starts. */
  void open() throws IOException {
    diedWriting = null;
    chain = damaged ? null : WriteChain.verify(this);
  }

  void sync() {
    unsynced.clear();
  }

  void loseUnsynced() {
    unsynced.forEach((key, before) -> {
      forget(key, rows.remove(key));
      before.ifPresent(value -> put(key, value));
    });
    unsynced.clear();
    chain = null;
  }

  public long sizeBytes() {
    return bytes;
  }

  @Override
  public void write(List<Change> changes) throws IOException {
    checkIntact();
    drive.beforeChange();
    if (diedWriting != null) {
      throw diedWriting;
    }
    // A log-structured store needs room even to delete.
    long neededBytes = 0;
    for (Change change : changes) {
      neededBytes +=
          switch (change) {
            case Put put -> put.key().length + put.value().length;
            case PutBlob put -> put.key().length + put.value().length;
            case Delete _, DeleteRange _ -> 16;
          };
    }
    largestWriteBytes = Math.max(largestWriteBytes, neededBytes);
    drive.reserve(neededBytes, "the index");
    chain = chain != null ? chain : WriteChain.verify(this);
    chain.write(changes, this::writeLinked);
  }

  private void writeLinked(List<Change> changes) {
    try {
      if (crashesBeforeSync) {
        crashesBeforeSync = false;
        throw new Drive.Crash(false);
      }
      drive.beforeChange();
    } catch (Drive.Crash crash) {
      for (Change change : changes) {
        for (byte[] key : keysOf(change, rows)) {
          unsynced.putIfAbsent(key.clone(), Optional.ofNullable(rows.get(key)));
        }
      }
      apply(changes);
      diedWriting = crash;
      throw crash;
    }
    changes.forEach(change -> keysOf(change, unsynced).forEach(unsynced::remove));
    apply(changes);
  }

  private static List<byte[]> keysOf(Change change, NavigableMap<byte[], ?> among) {
    return switch (change) {
      case Put put -> List.of(put.key());
      case PutBlob put -> List.of(put.key());
      case Delete delete -> List.of(delete.key());
      case DeleteRange(byte[] from, byte[] to) -> List.copyOf(range(among, from, to).keySet());
    };
  }

  private void apply(List<Change> changes) {
    for (Change change : changes) {
      switch (change) {
        case Put(byte[] key, byte[] value) -> put(key, value);
        case PutBlob(byte[] key, byte[] value) -> {
          requireFree(key, changes);
          put(key, value);
        }
        case Delete(byte[] key) -> forget(key, rows.remove(key));
        case DeleteRange(byte[] from, byte[] to) -> {
          Map<byte[], byte[]> range = range(rows, from, to);
          range.forEach(this::forget);
          range.clear();
        }
      }
    }
  }

  /** The real index keeps a large blob in a file, which it writes first and deletes last. */
  private void requireFree(byte[] key, List<Change> changes) {
    if (rows.containsKey(key) || changes.stream().anyMatch(change -> deletes(change, key))) {
      throw new IllegalArgumentException("a blob's key is in use, or deleted by the same write");
    }
  }

  private static boolean deletes(Change change, byte[] key) {
    return switch (change) {
      case Delete delete -> Arrays.equals(delete.key(), key);
      case DeleteRange(byte[] from, byte[] to) ->
          Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) < 0;
      case Put _, PutBlob _ -> false;
    };
  }

  private void put(byte[] key, byte[] value) {
    forget(key, rows.put(key.clone(), value.clone()));
    bytes += key.length + value.length;
  }

  @Override
  public byte @Nullable [] read(byte[] key, int from, int to) throws IOException {
    checkIntact();
    byte[] blob = rows.get(key);
    if (blob == null) {
      return null;
    }
    Objects.checkFromToIndex(from, to, blob.length);
    damaged |= to == blob.length && Arrays.equals(key, keyWithDamagedEnd);
    checkIntact();
    int place = damagedPlaces.getOrDefault(key, -1);
    if (from <= place && place < to) {
      throw new DamagedIndexException.InBlob("a blob failed a checksum");
    }
    return Arrays.copyOfRange(blob, from, to);
  }

  @Override
  public byte @Nullable [] get(byte[] key) throws IOException {
    checkIntact();
    byte[] value = rows.get(key);
    return value == null ? null : value.clone();
  }

  @Override
  public void hop(byte[] from, byte[] toExclusive, Hopper visitor) throws IOException {
    checkIntact();
    Map.Entry<byte[], byte[]> entry = rows.ceilingEntry(from);
    while (entry != null && Arrays.compareUnsigned(entry.getKey(), toExclusive) < 0) {
      byte[] next = visitor.visit(new Row(entry.getKey().clone(), entry.getValue().clone()));
      if (next == null) {
        return;
      }
      entry = next.length == 0 ? rows.higherEntry(entry.getKey()) : rows.ceilingEntry(next);
    }
  }

  @Override
  public long diskBytes() throws IOException {
    checkIntact();
    return bytes;
  }

  /** Leaves this one empty. Damage to one blob does not keep the rest from being read. */
  MemoryIndex moveOut() {
    MemoryIndex moved = new MemoryIndex(drive);
    moved.restore(snapshot());
    moved.damaged = damaged && keyWithDamagedEnd == null;
    moved.damagedPlaces.putAll(damagedPlaces);
    clear();
    return moved;
  }

  Tables snapshot() {
    return new Tables(new TreeMap<>(rows), bytes);
  }

  void restore(Tables tables) {
    rows.putAll(tables.rows);
    bytes = tables.bytes;
  }

  private static <V> Map<byte[], V> range(
      NavigableMap<byte[], V> map, byte[] from, byte[] toExclusive) {
    return map.subMap(from, Arrays.compareUnsigned(from, toExclusive) > 0 ? from : toExclusive);
  }

  private void forget(byte[] key, byte @Nullable [] value) {
    if (value != null && shedsAtBytes > 0) {
      oldRowBytes += key.length + value.length;
    } else if (value != null) {
      bytes -= key.length + value.length;
    }
  }

  /** Reads of an index that was set aside fail as those of its folder do. */
  void liesIn(String folder) {
    oldFolder = folder;
  }

  private void checkIntact() throws IOException {
    if (oldFolder != null) {
      drive.beforeRead(oldFolder);
    }
    if (damaged) {
      throw new DamagedIndexException("the index failed a checksum");
    }
  }
}
