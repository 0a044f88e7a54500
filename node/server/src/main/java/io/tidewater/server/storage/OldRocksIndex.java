package io.tidewater.server.storage;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The rows of an index that was set aside, as far as RocksDB can still read them. */
final class OldRocksIndex implements Index, Closeable {
  private static final long CACHE_BYTES = 8 << 20;

  private final RocksStore store;
  private boolean closed;

  OldRocksIndex(Path folder) throws IOException {
    try {
      store = new RocksStore(folder, CACHE_BYTES, CACHE_BYTES, /* readOnly= */ true, false);
    } catch (RocksDBException e) {
      throw damage(e);
    }
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) throws IOException {
    try {
      return opened().get(key);
    } catch (RocksDBException e) {
      throw damage(e);
    }
  }

  @Override
  public synchronized void hop(byte[] from, byte[] toExclusive, Hopper visitor) throws IOException {
    try {
      opened().hop(from, toExclusive, visitor);
    } catch (RocksDBException e) {
      throw damage(e);
    }
  }

  @Override
  public byte @Nullable [] read(byte[] key, int from, int to) throws IOException {
    throw new IOException("the blobs of an old index are not read");
  }

  @Override
  public void write(List<Change> changes) throws IOException {
    throw new IOException("an old index is not written");
  }

  @Override
  public long diskBytes() {
    return 0;
  }

  @Override
  public synchronized void close() {
    closed = true;
    store.close();
  }

  private RocksStore opened() throws IOException {
    if (closed) {
      throw new IOException("the old index is closed");
    }
    return store;
  }

  private static IOException damage(RocksDBException failure) {
    return new DamagedIndexException(String.valueOf(failure.getMessage()));
  }
}
