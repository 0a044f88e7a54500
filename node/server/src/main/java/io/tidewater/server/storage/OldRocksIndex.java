package io.tidewater.server.storage;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.platform.ReadableFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** The rows of an index that was set aside, as far as RocksDB can still read them. */
final class OldRocksIndex implements Index, Closeable {
  private static final long CACHE_BYTES = 8 << 20;

  private interface Read<T> {
    T run() throws IOException, RocksDBException;
  }

  private final Path folder;
  private final PatientReads reads;
  private final RocksStore store;
  private boolean closed;

  OldRocksIndex(Path folder, PatientReads reads) throws IOException {
    this.reads = reads;
    this.folder = folder;
    // RocksDB can take a log that it fails to read for one that ends there.
    long reached = -1;
    RocksStore opened = open();
    while (opened.sequence() != reached) {
      reached = opened.sequence();
      opened.close();
      awaitReadableLogs();
      opened = open();
    }
    store = opened;
  }

  private RocksStore open() throws IOException {
    return insist(
        () -> new RocksStore(folder, CACHE_BYTES, CACHE_BYTES, /* readOnly= */ true, false));
  }

  private void awaitReadableLogs() throws IOException {
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(folder, "*.log")) {
      for (Path log : logs) {
        try {
          reads.insist(() -> readThrough(log));
        } catch (DamagedIndexException _) {
          // The writes before its bad sector still count.
        }
      }
    }
  }

  private static long readThrough(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) throws IOException {
    return insist(() -> Optional.ofNullable(store.get(key))).orElse(null);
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
      store.hop(resumeAt[0], toExclusive, noting);
      return true;
    });
  }

  @Override
  public synchronized byte @Nullable [] read(byte[] key, int from, int to) throws IOException {
    byte[] row = get(key);
    if (row == null || row.length >= to) {
      return row == null ? null : Arrays.copyOfRange(row, from, to);
    }
    Path path = folder.resolve("blobs").resolve(HexFormat.of().formatHex(key));
    return reads.insist(() -> readBlob(path, key, from, to));
  }

  private static byte[] readBlob(Path path, byte[] key, int from, int to) throws IOException {
    if (Files.notExists(path)) {
      throw new DamagedIndexException(path + " is missing");
    }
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

  private <T> T insist(Read<T> read) throws IOException {
    if (closed) {
      throw new IOException("the old index is closed");
    }
    return reads.insist(() -> {
      try {
        return read.run();
      } catch (RocksDBException e) {
        String message = String.valueOf(e.getMessage());
        throw mayPass(e) ? new IOException(message, e) : new DamagedIndexException(message);
      }
    });
  }

  /** RocksDB reports some failed reads as corruption, with the cause in the text. */
  private static boolean mayPass(RocksDBException failure) {
    String message = String.valueOf(failure.getMessage());
    Status status = failure.getStatus();
    return !message.contains("No such file or directory")
        && ((status != null && status.getCode() == Status.Code.IOError)
            || message.contains("IO error")
            || Unreadable.isNamedIn(message));
  }
}
