package io.tidewater.server.storage;

import io.tidewater.platform.Index;
import java.io.Closeable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The index in RocksDB's terms, from one opening of it until it is closed. */
final class RocksStore implements Closeable {
  private static final int FRESH_FILES_MAX = 30;

  /** Each shedding may rewrite every table, so it waits for fresh ones of this part of them. */
  private static final int SHED_PARTS = 32;

  private final long writeBufferBytes;
  private final RocksSettings settings;
  private final RocksDB db;
  private final WriteOptions durably;
  private boolean compacting;

  /** The rows' column family, and then that of format 1's IDs if it is still there. */
  private final List<ColumnFamilyHandle> families = new ArrayList<>();

  RocksStore(
      Path folder, long cacheBytes, long writeBufferBytes, boolean readOnly, boolean compacting)
      throws RocksDBException {
    this.compacting = compacting && !readOnly;
    this.writeBufferBytes = writeBufferBytes;
    settings = new RocksSettings(cacheBytes, writeBufferBytes);
    durably = settings.own(new WriteOptions()).setSync(true);
    try {
      List<byte[]> names =
          RocksIndex.existsIn(folder)
              ? RocksDB.listColumnFamilies(settings.own(new Options()), folder.toString())
              : List.of();
      List<ColumnFamilyDescriptor> tables = new ArrayList<>();
      for (byte[] name : names.isEmpty() ? List.of(RocksDB.DEFAULT_COLUMN_FAMILY) : names) {
        tables.add(new ColumnFamilyDescriptor(name, settings.rows(compacting)));
      }
      db =
          readOnly
              ? RocksDB.openReadOnly(
                  settings.database().setCreateIfMissing(false),
                  folder.toString(),
                  tables,
                  families)
              : RocksDB.open(settings.database(), folder.toString(), tables, families);
    } catch (RocksDBException e) {
      settings.close();
      throw e;
    }
  }

  boolean hasFormatOneIds() {
    return families.size() > 1;
  }

  void dropFormatOneIds() throws RocksDBException {
    while (hasFormatOneIds()) {
      db.dropColumnFamily(families.getLast());
      families.removeLast().close();
    }
  }

  /** How far the writes go that are visible, and so durable. */
  long sequence() {
    return db.getLatestSequenceNumber();
  }

  void write(List<Index.Change> changes) throws RocksDBException {
    while (awaitsCompaction()) {
      LockSupport.parkNanos(10_000_000);
    }
    try (WriteBatch batch = new WriteBatch()) {
      for (Index.Change change : changes) {
        switch (change) {
          case Index.Put put -> batch.put(put.key(), put.value());
          case Index.PutBlob put -> batch.put(put.key(), put.value());
          case Index.Delete delete -> batch.delete(delete.key());
          case Index.DeleteRange range -> batch.deleteRange(range.from(), range.toExclusive());
        }
      }
      batch.putLogData(BatchSums.trailerOf(batch.data()));
      db.write(durably, batch);
    }
  }

  /** Each read looks at every fresh file, so writes wait while compaction can make them fewer. */
  private synchronized boolean awaitsCompaction() throws RocksDBException {
    return compacting
        && Long.parseLong(db.getProperty("rocksdb.num-files-at-level0")) > FRESH_FILES_MAX
        && !hasFailedInBackground();
  }

  List<String> tables() {
    return db.getLiveFilesMetaData().stream()
        .map(table -> Path.of(table.fileName()).toFile().getName())
        .toList();
  }

  /** False also for a table that a compaction has just deleted. */
  static boolean isSound(Path table) {
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      reader.verifyChecksum();
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  boolean hasFailedInBackground() throws RocksDBException {
    return db.getLongProperty("rocksdb.background-errors") > 0;
  }

  byte @Nullable [] get(byte[] key) throws RocksDBException {
    return db.get(key);
  }

  void hop(byte[] from, byte[] toExclusive, Index.Hopper visitor) throws RocksDBException {
    try (Slice end = new Slice(toExclusive);
        ReadOptions options = new ReadOptions();
        RocksIterator cursor = db.newIterator(options.setIterateUpperBound(end))) {
      for (byte[] next = from; next != null; ) {
        if (next.length == 0) {
          cursor.next();
        } else {
          cursor.seek(next);
        }
        next = cursor.isValid() ? visitor.visit(new Index.Row(cursor.key(), cursor.value())) : null;
      }
      cursor.status();
    }
  }

  void compact(byte[] from, byte[] to) throws RocksDBException {
    db.compactRange(from, to);
  }

  /** The room for the largest step of {@link #shed}, or 0 if there is too little to gain. */
  long bytesToShed() throws RocksDBException {
    long allBytes = 0;
    long freshBytes = 0;
    long largestBytes = 0;
    for (LiveFileMetaData table : db.getLiveFilesMetaData()) {
      allBytes += table.size();
      // Level 1 has only what a shedding that was cut short has left there.
      if (table.level() <= 1) {
        freshBytes += table.size();
      } else {
        largestBytes = Math.max(largestBytes, table.size());
      }
    }
    if (freshBytes < Math.max(writeBufferBytes, allBytes / SHED_PARTS)) {
      return 0;
    }
    long stepBytes = Math.min(allBytes, 2 * (largestBytes + writeBufferBytes));
    return Math.max(freshBytes + bufferedBytes(), stepBytes);
  }

  /**
   * Moves every row down to the last level. Tables that no newer row falls into stay as they are.
   */
  synchronized void shed() throws RocksDBException {
    setCompacting(false);
    db.compactRange();
  }

  synchronized void setCompacting(boolean on) throws RocksDBException {
    if (compacting != on) {
      db.setOptions(settings.changeTo(on));
      compacting = on;
    }
  }

  long bufferedBytes() throws RocksDBException {
    return db.getLongProperty("rocksdb.num-entries-active-mem-table") == 0
        ? 0
        : db.getLongProperty("rocksdb.cur-size-all-mem-tables");
  }

  void flush(boolean wait) throws RocksDBException {
    try (FlushOptions options = new FlushOptions()) {
      db.flush(options.setWaitForFlush(wait).setAllowWriteStall(true));
    } catch (RocksDBException e) {
      // It refuses while writes are stalled, and then it is flushing anyway.
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.TryAgain) {
        throw e;
      }
    }
  }

  @Override
  public void close() {
    families.forEach(ColumnFamilyHandle::close);
    db.close();
    settings.close();
  }
}
