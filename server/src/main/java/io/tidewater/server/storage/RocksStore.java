package io.tidewater.server.storage;

import io.tidewater.platform.Index;
import java.io.Closeable;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The index's tables, in RocksDB's terms, from one opening of it until it is closed. */
final class RocksStore implements Closeable {
  static {
    RocksSettings.loadLibrary();
  }

  private final RocksSettings settings;
  private final RocksDB db;
  private final ColumnFamilyHandle rows;
  private final ColumnFamilyHandle ids;
  private final WriteOptions durably;
  private final ReadOptions byPrefix;

  RocksStore(Path folder, long cacheBytes, long writeBufferBytes) throws RocksDBException {
    settings = new RocksSettings(cacheBytes, writeBufferBytes);
    durably = settings.own(new WriteOptions()).setSync(true);
    byPrefix = settings.own(new ReadOptions()).setPrefixSameAsStart(true);
    List<ColumnFamilyDescriptor> tables =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, settings.rows()),
            new ColumnFamilyDescriptor("ids".getBytes(StandardCharsets.UTF_8), settings.ids()));
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      db = RocksDB.open(settings.database(), folder.toString(), tables, handles);
    } catch (RocksDBException e) {
      settings.close();
      throw e;
    }
    rows = handles.get(0);
    ids = handles.get(1);
  }

  /** How far the writes go that are visible, and so durable. */
  long sequence() {
    return db.getLatestSequenceNumber();
  }

  void write(List<Index.Change> changes) throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      for (Index.Change change : changes) {
        switch (change) {
          case Index.Put put -> batch.put(handleOf(put.table()), put.key(), put.value());
          case Index.Delete delete -> batch.delete(handleOf(delete.table()), delete.key());
          case Index.DeleteRange range ->
              batch.deleteRange(handleOf(range.table()), range.from(), range.toExclusive());
        }
      }
      db.write(durably, batch);
    }
  }

  private ColumnFamilyHandle handleOf(Index.Table table) {
    return table == Index.Table.IDS ? ids : rows;
  }

  byte @Nullable [] get(byte[] key) throws RocksDBException {
    return db.get(rows, key);
  }

  void scan(byte[] from, byte[] toExclusive, Predicate<Index.Row> visitor) throws RocksDBException {
    try (Slice end = new Slice(toExclusive);
        ReadOptions options = new ReadOptions();
        RocksIterator cursor = db.newIterator(rows, options.setIterateUpperBound(end))) {
      cursor.seek(from);
      while (cursor.isValid() && visitor.test(new Index.Row(cursor.key(), cursor.value()))) {
        cursor.next();
      }
      cursor.status();
    }
  }

  void findIds(List<byte[]> prefixes, List<Index.Row> found) throws RocksDBException {
    try (RocksIterator cursor = db.newIterator(ids, byPrefix)) {
      for (byte[] prefix : prefixes) {
        for (cursor.seek(prefix); cursor.isValid(); cursor.next()) {
          found.add(new Index.Row(cursor.key(), cursor.value()));
        }
        // The next seek would clear an error, and a failed read must never pass for a miss.
        cursor.status();
      }
    }
  }

  void scanHashes(int shard, LongConsumer hashes) throws RocksDBException {
    // A direct buffer takes the start of each key with no allocation.
    ByteBuffer prefix = ByteBuffer.allocateDirect(Index.ID_PREFIX_BYTES);
    try (Slice end = new Slice(ByteBuffer.allocate(Integer.BYTES).putInt(shard + 1).array());
        ReadOptions options = new ReadOptions();
        RocksIterator cursor =
            db.newIterator(
                ids,
                options.setTotalOrderSeek(true).setFillCache(false).setIterateUpperBound(end))) {
      for (cursor.seek(ByteBuffer.allocate(Index.ID_PREFIX_BYTES).putInt(shard).array());
          cursor.isValid();
          cursor.next()) {
        cursor.key(prefix.clear());
        hashes.accept(prefix.getLong(Integer.BYTES));
      }
      cursor.status();
    }
  }

  void startFlush() throws RocksDBException {
    try (FlushOptions options = new FlushOptions()) {
      db.flush(options.setWaitForFlush(false).setAllowWriteStall(true), List.of(rows, ids));
    } catch (RocksDBException e) {
      // It refuses while writes are stalled, and then it is flushing anyway.
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.TryAgain) {
        throw e;
      }
    }
  }

  @Override
  public void close() {
    rows.close();
    ids.close();
    db.close();
    settings.close();
  }
}
