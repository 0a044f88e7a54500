package io.tidewater.server.storage;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.platform.ReadableFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The rows of an index that was set aside, as far as RocksDB can still read them. */
final class OldRocksIndex implements Index, Closeable {
  private static final long CACHE_BYTES = 8 << 20;
  private static final int TRIES = 8;

  private interface Read<T> {
    T run() throws IOException, RocksDBException;
  }

  private final Path folder;
  private final RocksStore store;
  private boolean closed;

  OldRocksIndex(Path folder) throws IOException {
    this.folder = folder;
    store =
        insist(() -> new RocksStore(folder, CACHE_BYTES, CACHE_BYTES, /* readOnly= */ true, false));
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) throws IOException {
    return insist(() -> Optional.ofNullable(opened().get(key))).orElse(null);
  }

  @Override
  public synchronized void hop(byte[] from, byte[] toExclusive, Hopper visitor) throws IOException {
    byte[][] resumeAt = {from};
    Hopper noting =
        row -> {
          byte[] next = visitor.visit(row);
          resumeAt[0] =
              next != null && next.length > 0
                  ? next
                  : Arrays.copyOf(row.key(), row.key().length + 1);
          return next;
        };
    insist(() -> {
      opened().hop(resumeAt[0], toExclusive, noting);
      return true;
    });
  }

  @Override
  public byte @Nullable [] read(byte[] key, int from, int to) throws IOException {
    byte[] row = get(key);
    if (row == null || row.length >= to) {
      return row == null ? null : Arrays.copyOfRange(row, from, to);
    }
    Path path = folder.resolve("blobs").resolve(HexFormat.of().formatHex(key));
    try (ReadableFile file = ScatteredFile.open(path)) {
      BlobFile.Mender refuse =
          (_, _) -> {
            throw new DamagedIndexException(path + " is damaged");
          };
      byte[] part = BlobFile.read(file, key, from, to, refuse);
      if (part == null) {
        throw new DamagedIndexException(path + " is damaged or missing");
      }
      return part;
    }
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

  /** A read that failed only in passing would bring finished jobs back. */
  private static <T> T insist(Read<T> read) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return read.run();
      } catch (RocksDBException e) {
        String message = String.valueOf(e.getMessage());
        if (tries == TRIES || !Unreadable.isNamedIn(message)) {
          throw new DamagedIndexException(message);
        }
      }
    }
  }
}
