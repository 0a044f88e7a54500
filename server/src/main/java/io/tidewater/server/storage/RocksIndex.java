package io.tidewater.server.storage;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.*;

/** The {@link Index} on RocksDB. Close it only once no call is running. */
public final class RocksIndex implements Index, Closeable {
  /** The page cache serves whatever a larger one would hold, and gives way under pressure. */
  private static final long CACHE_BYTES_MAX = 64 << 20;

  static {
    RocksSettings.loadLibrary();
  }

  private final Path folder;
  private final RocksSettings settings;
  private final IdFilters filters;
  private final WriteMark mark;
  private final RocksDB db;
  private final ColumnFamilyHandle rows;
  private final ColumnFamilyHandle ids;
  private final WriteOptions durably;
  private final ReadOptions byPrefix;
  private final AtomicBoolean writtenSinceTidy = new AtomicBoolean();

  RocksIndex(Path folder, long memoryBytes, long quotaBytes) throws IOException {
    this.folder = folder;
    settings = new RocksSettings(Math.min(memoryBytes / 2, CACHE_BYTES_MAX), quotaBytes);
    durably = settings.own(new WriteOptions()).setSync(true);
    byPrefix = settings.own(new ReadOptions()).setPrefixSameAsStart(true);
    filters = new IdFilters(memoryBytes / 2);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    db = open(handles);
    rows = handles.get(0);
    ids = handles.get(1);
    mark = new WriteMark(folder.resolve("WRITTEN"));
    if (db.getLatestSequenceNumber() < mark.read()) {
      close();
      throw new DamagedIndexException("the index in " + folder + " has lost durable writes");
    }
    mark.write(db.getLatestSequenceNumber());
  }

  static boolean existsIn(Path folder) {
    return Files.exists(folder.resolve("CURRENT"));
  }

  private RocksDB open(List<ColumnFamilyHandle> handles) throws IOException {

    try {
      return RocksDB.open(
          settings.database(),
          folder.toString(),
          List.of(
              new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, settings.rows()),
              new ColumnFamilyDescriptor("ids".getBytes(StandardCharsets.UTF_8), settings.ids())),
          handles);
    } catch (RocksDBException e) {
      settings.close();
      throw explain(e);
    }
  }

  /** After a full disk RocksDB refuses writes until it sees room again, within five seconds. */
  @Override
  public void write(List<Change> changes) throws IOException {
    filters.around(changes, () -> apply(changes));
  }

  private void apply(List<Change> changes) throws IOException {
    try (WriteBatch batch = new WriteBatch()) {
      for (Change change : changes) {
        switch (change) {
          case Put put -> batch.put(handleOf(put.table()), put.key(), put.value());
          case Delete delete -> batch.delete(handleOf(delete.table()), delete.key());
          case DeleteRange range ->
              batch.deleteRange(handleOf(range.table()), range.from(), range.toExclusive());
        }
      }
      db.write(durably, batch);
    } catch (RocksDBException e) {
      throw explain(e);
    }
    // Every write is synced before it is visible, so the latest visible one is durable.
    mark.write(db.getLatestSequenceNumber());
    writtenSinceTidy.set(true);
  }

  private ColumnFamilyHandle handleOf(Table table) {
    return table == Table.IDS ? ids : rows;
  }

  @Override
  public byte @Nullable [] get(byte[] key) throws IOException {
    try {
      return db.get(rows, key);
    } catch (RocksDBException e) {
      throw explain(e);
    }
  }

  @Override
  public void scan(byte[] from, byte[] toExclusive, Predicate<Row> visitor) throws IOException {
    try (Slice end = new Slice(toExclusive);
        ReadOptions options = new ReadOptions();
        RocksIterator cursor = db.newIterator(rows, options.setIterateUpperBound(end))) {
      cursor.seek(from);
      while (cursor.isValid() && visitor.test(new Row(cursor.key(), cursor.value()))) {
        cursor.next();
      }
      cursor.status();
    } catch (RocksDBException e) {
      throw explain(e);
    }
  }

  @Override
  public boolean mayHaveId(byte[] prefix) {
    return filters.mayContain(prefix);
  }

  private void scanHashes(int shard, LongConsumer hashes) throws IOException {
    // A direct buffer takes the start of each key with no allocation.
    ByteBuffer prefix = ByteBuffer.allocateDirect(ID_PREFIX_BYTES);
    try (Slice end = new Slice(ByteBuffer.allocate(Integer.BYTES).putInt(shard + 1).array());
        ReadOptions options = new ReadOptions();
        RocksIterator cursor =
            db.newIterator(
                ids,
                options.setTotalOrderSeek(true).setFillCache(false).setIterateUpperBound(end))) {
      for (cursor.seek(ByteBuffer.allocate(ID_PREFIX_BYTES).putInt(shard).array());
          cursor.isValid();
          cursor.next()) {
        cursor.key(prefix.clear());
        hashes.accept(prefix.getLong(Integer.BYTES));
      }
      cursor.status();
    } catch (RocksDBException e) {
      throw explain(e);
    }
  }

  @Override
  public List<Row> findIds(List<byte[]> prefixes) throws IOException {
    List<Row> found = new ArrayList<>();
    List<byte[]> candidates = prefixes.stream().filter(this::mayHaveId).toList();
    if (candidates.isEmpty()) {
      return found;
    }
    try (RocksIterator cursor = db.newIterator(ids, byPrefix)) {
      for (byte[] prefix : candidates) {
        for (cursor.seek(prefix); cursor.isValid(); cursor.next()) {
          found.add(new Row(cursor.key(), cursor.value()));
        }
        // The next seek would clear an error, and a failed read must never pass for a miss.
        cursor.status();
      }
    } catch (RocksDBException e) {
      throw explain(e);
    }
    return found;
  }

  @Override
  public long diskBytes() {
    return Stream.of(Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]))
        .mapToLong(File::length)
        .sum();
  }

  /**
   * To be called every few seconds. It keeps up the ID filters and, once writes pause, flushes the
   * last deletions, which would otherwise sit in memory and keep what they delete on disk.
   */
  public void tidy() throws IOException {
    filters.maintain(this::scanHashes);
    if (!writtenSinceTidy.getAndSet(false)) {
      try (FlushOptions options = new FlushOptions()) {
        db.flush(options.setWaitForFlush(false).setAllowWriteStall(true), List.of(rows, ids));
      } catch (RocksDBException e) {
        throw explain(e);
      }
    }
  }

  private IOException explain(RocksDBException failure) {
    String message = "index in " + folder + ": " + failure.getMessage();
    Status status = failure.getStatus();
    if (FullDisk.isNamedIn(message)
        || (status != null && status.getSubCode() == Status.SubCode.NoSpace)) {

      return new DiskFullException(message);
    }
    if ((status != null && status.getCode() == Status.Code.Corruption)
        || message.contains("No such file or directory")) {
      return new DamagedIndexException(message);
    }
    return new IOException(message, failure);
  }

  @Override
  public void close() throws IOException {
    rows.close();
    ids.close();
    db.close();
    settings.close();
    mark.close();
  }
}
