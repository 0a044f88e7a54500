package io.tidewater.world;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An index in sorted maps. It counts toward its drive's capacity. */
public final class MemoryIndex implements Index {
  record Tables(NavigableMap<byte[], byte[]> ids, NavigableMap<byte[], byte[]> rows, long bytes) {}

  private final Drive drive;
  private final NavigableMap<byte[], byte[]> ids = new TreeMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private long bytes;
  private boolean damaged;

  MemoryIndex(Drive drive) {
    this.drive = drive;
  }

  /** Every call throws {@link DamagedIndexException} until the index is cleared. */
  public void damage() {
    damaged = true;
  }

  public boolean isDamaged() {
    return damaged;
  }

  public void clear() {
    ids.clear();
    rows.clear();
    bytes = 0;
    damaged = false;
  }

  public int rowCount() {
    return ids.size() + rows.size();
  }

  public long sizeBytes() {
    return bytes;
  }

  @Override
  public void write(List<Change> changes) throws IOException {
    checkIntact();
    drive.beforeChange();
    // A log-structured store needs room even to delete.
    long neededBytes = 0;
    for (Change change : changes) {
      neededBytes += change instanceof Put put ? put.key().length + put.value().length : 16;
    }
    drive.reserve(neededBytes, "the index");
    for (Change change : changes) {
      switch (change) {
        case Put(Table table, byte[] key, byte[] value) -> {
          forget(key, of(table).put(key.clone(), value.clone()));
          bytes += key.length + value.length;
        }
        case Delete(Table table, byte[] key) -> forget(key, of(table).remove(key));
        case DeleteRange(Table table, byte[] from, byte[] to) -> {
          Map<byte[], byte[]> range = range(of(table), from, to);
          range.forEach(this::forget);
          range.clear();
        }
      }
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) throws IOException {
    checkIntact();
    byte[] value = rows.get(key);
    return value == null ? null : value.clone();
  }

  @Override
  public void scan(byte[] from, byte[] toExclusive, Predicate<Row> visitor) throws IOException {
    checkIntact();
    // The visitor may write, and must still see one moment.
    for (Row row : range(rows, from, toExclusive).entrySet().stream().map(this::row).toList()) {
      if (!visitor.test(row)) {
        return;
      }
    }
  }

  @Override
  public List<Row> findIds(List<byte[]> prefixes) throws IOException {
    checkIntact();
    List<Row> found = new ArrayList<>();
    for (byte[] prefix : prefixes) {
      for (Map.Entry<byte[], byte[]> entry : ids.tailMap(prefix).entrySet()) {
        if (!Arrays.equals(entry.getKey(), 0, ID_PREFIX_BYTES, prefix, 0, prefix.length)) {
          break;
        }
        found.add(row(entry));
      }
    }
    return found;
  }

  @Override
  public long diskBytes() throws IOException {
    checkIntact();
    return bytes;
  }

  Tables snapshot() {
    return new Tables(new TreeMap<>(ids), new TreeMap<>(rows), bytes);
  }

  void restore(Tables tables) {
    ids.putAll(tables.ids);
    rows.putAll(tables.rows);
    bytes = tables.bytes;
  }

  private Row row(Map.Entry<byte[], byte[]> entry) {
    return new Row(entry.getKey().clone(), entry.getValue().clone());
  }

  private NavigableMap<byte[], byte[]> of(Table table) {
    return table == Table.IDS ? ids : rows;
  }

  private static Map<byte[], byte[]> range(
      NavigableMap<byte[], byte[]> table, byte[] from, byte[] toExclusive) {
    return table.subMap(from, Arrays.compareUnsigned(from, toExclusive) > 0 ? from : toExclusive);
  }

  private void forget(byte[] key, byte @Nullable [] value) {
    if (value != null) {
      bytes -= key.length + value.length;
    }
  }

  private void checkIntact() throws DamagedIndexException {
    if (damaged) {
      throw new DamagedIndexException("the index failed a checksum");
    }
  }
}
