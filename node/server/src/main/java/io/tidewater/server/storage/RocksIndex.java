package io.tidewater.server.storage;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import io.tidewater.platform.WriteChain;
import io.tidewater.platform.WriteMark;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * The {@link Index} on RocksDB, through full disks and damage. Where room is short it does nothing
 * in the background, and refuses a write that might not fit, so that a caller can make room for one
 * write at a time.
 */
public final class RocksIndex implements Index, Closeable {
  /** The page cache serves whatever a larger one would hold, and gives way under pressure. */
  private static final long CACHE_BYTES_MAX = 48 << 20;

  /** RocksDB writes a manifest and its options as it opens, or as an option changes. */
  private static final long OPENING_BYTES = 256 << 10;

  /** A compaction that fails fills the disk for a moment. */
  private static final int TIDIES_PER_RETRY = 10;

  private static final int TIDIES_TO_RESUME = 3;

  private interface Call {
    void run(RocksStore store) throws RocksDBException, IOException;
  }

  private final Path folder;
  private final long cacheBytes;
  private final long writeBufferBytes;

  private final LongSupplier usableBytes;
  private final WriteMark mark;
  private final Blobs blobs;

  /** Calls share it, and the store is closed with it held alone. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final AtomicBoolean writtenSinceTidy = new AtomicBoolean();
  private @Nullable RocksStore store;
  private @Nullable WriteChain chain;
  private volatile boolean ranOutOfRoom;
  private int tidiesSinceFailure;

  /** It outlasts the shortage, since room that a caller has made is taken back after one write. */
  private final AtomicInteger crampedTidies = new AtomicInteger();

  RocksIndex(Path folder, long memoryBytes, long quotaBytes) throws IOException {
    this(folder, memoryBytes, quotaBytes, new FreeSpace(folder)::usableBytes);
  }

  RocksIndex(Path folder, long memoryBytes, long quotaBytes, LongSupplier usableBytes)
      throws IOException {
    NativeLibraries.load(folder);
    this.folder = folder;
    this.usableBytes = usableBytes;
    cacheBytes = Math.min(memoryBytes / 2, CACHE_BYTES_MAX);
    writeBufferBytes = Math.max(Math.min(cacheBytes / 4, quotaBytes / 256), 1 << 20);

    mark = new WriteMark(new ChannelFile(folder.resolve("WRITTEN")));
    blobs = new Blobs(folder.resolve("blobs"), this);
    try {
      // Earlier versions kept reserves of their own.
      Files.deleteIfExists(folder.resolve("RESERVE-OPEN"));
      Files.deleteIfExists(folder.resolve("RESERVE-WRITE"));
      open();
      blobs.recover();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  static boolean existsIn(Path folder) {
    return Files.exists(folder.resolve("CURRENT"));
  }

  /** With no room it opens only for reading. Returns the sequence number that it found. */
  private long open() throws IOException {
    RocksMender.mendLogs(folder, mark.read());
    rewriteLogs();
    try {
      requireRoom(bytesToOpen());
      store = openStore(false);
      ranOutOfRoom = false;
    } catch (DiskFullException e) {
      if (!existsIn(folder)) {
        throw e;
      }
      store = openStore(true);
      ranOutOfRoom = true;
    }
    long sequence = store.sequence();
    if (sequence < mark.read()) {
      throw new DamagedIndexException("the index in " + folder + " has lost durable writes");
    }
    chain = WriteChain.verify(this);
    mark.write(sequence);
    return sequence;
  }

  /**
   * RocksDB replays its logs, goes on in a new one, and never syncs the old. If their last sync
   * failed, the kernel takes their pages for clean, and only writing them again makes them durable.
   */
  private void rewriteLogs() throws IOException {
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(folder, "*.log")) {
      for (Path log : logs) {
        try (DiskFile file = new ChannelFile(log)) {
          file.rewrite(0, file.size());
        }
      }
    }
  }

  /** RocksDB flushes a log that overfills its write buffer, and finding no room then takes long. */
  private long bytesToOpen() {
    long logBytes = bytesOfFiles(".log");
    return OPENING_BYTES + (logBytes > writeBufferBytes ? logBytes : 0);
  }

  private long bytesOfFiles(String suffix) {
    return Stream.of(Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]))
        .filter(file -> file.getName().endsWith(suffix))
        .mapToLong(File::length)
        .sum();
  }

  private RocksStore openStore(boolean readOnly) throws IOException {
    try {
      return new RocksStore(folder, cacheBytes, writeBufferBytes, readOnly, !isCramped());
    } catch (RocksDBException e) {
      throw explain(e);
    }
  }

  @Override
  public void write(List<Change> changes) throws IOException {
    prepareToWrite(changes);
    List<Change> toRows = blobs.prepare(changes);
    call(open ->
        Objects.requireNonNull(chain)
            .write(
                toRows,
                linked -> {
                  try {
                    open.write(linked);
                  } catch (RocksDBException e) {
                    throw explain(e);
                  }
                  mark.write(open.sequence());
                }));
    // RocksDB takes damage in its log for a torn tail, and silently drops what follows.
    mark.sync();
    blobs.deleteFiles(changes);
    writtenSinceTidy.set(true);
  }

  private void prepareToWrite(List<Change> changes) throws IOException {
    if (ranOutOfRoom) {
      reopen();
    }
    long bytes = changes.stream().mapToLong(RocksIndex::bytesOf).sum();
    if (isCrampedAfter(2 * bytes)) {
      requireRoom(bytes + OPENING_BYTES);
      call(open -> {
        open.setCompacting(false);
        // Left to fill up, the buffer would be flushed when no room has been made for that.
        long bufferedBytes = open.bufferedBytes();
        if (bufferedBytes > 0 && bufferedBytes + bytes > writeBufferBytes * 3 / 4) {
          requireRoom(bufferedBytes + OPENING_BYTES);
          open.flush(true);
          requireRoom(bytes + OPENING_BYTES);
        }
      });
    }
  }

  private static long bytesOf(Change change) {
    return switch (change) {
      case Put put -> 32L + put.key().length + put.value().length;
      case PutBlob put -> 4_096 + put.value().length * 9L / 8;
      case Delete delete -> 32L + delete.key().length;
      case DeleteRange _ -> 96;
    };
  }

  private void requireRoom(long bytes) throws DiskFullException {
    if (usableBytes.getAsLong() < bytes) {
      throw new DiskFullException("no room for " + bytes + " bytes of the index in " + folder);
    }
  }

  private boolean isCramped() {
    return isCrampedAfter(0);
  }

  private boolean isCrampedAfter(long bytes) {
    if (usableBytes.getAsLong() - bytes < 4 * writeBufferBytes) {
      crampedTidies.set(TIDIES_TO_RESUME);
    }
    return crampedTidies.get() > 0;
  }

  /** After a full disk RocksDB may refuse writes for good, though it is meant to recover. */
  private void reopen() throws IOException {
    lock.writeLock().lock();
    try {
      if (ranOutOfRoom && store != null) {
        requireRoom(bytesToOpen());
        long sequence = store.sequence();
        store.close();
        store = null;
        if (open() != sequence) {
          // To a restart this is a crash during the write, which the log tier is ready for.
          throw new IOException("a write that failed has reached the index in " + folder);
        }
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) throws IOException {
    var value = new AtomicReference<byte @Nullable []>();
    call(open -> value.set(open.get(key)));
    return value.get();
  }

  @Override
  public byte @Nullable [] read(byte[] key, int from, int to) throws IOException {
    return blobs.read(key, from, to);
  }

  @Override
  public void compact(byte[] from, byte[] to) throws IOException {
    prepareToWrite(List.of());
    call(open -> open.compact(from, to));
  }

  @Override
  public long bytesToShed() throws IOException {
    var bytes = new AtomicLong();
    call(open -> {
      if (crampedTidies.get() > 0 || open.hasFailedInBackground()) {
        bytes.set(open.bytesToShed());
      }
    });
    return bytes.get() == 0 ? 0 : bytes.get() + OPENING_BYTES;
  }

  @Override
  public void shed() throws IOException {
    crampedTidies.set(TIDIES_TO_RESUME);
    call(open -> {
      if (open.hasFailedInBackground()) {
        ranOutOfRoom = true;
      }
    });
    prepareToWrite(List.of());
    call(RocksStore::shed);
  }

  @Override
  public void hop(byte[] from, byte[] toExclusive, Hopper visitor) throws IOException {
    call(open -> open.hop(from, toExclusive, visitor));
  }

  @Override
  public void dropFormatOneIds() throws IOException {
    var present = new AtomicBoolean();
    call(open -> present.set(open.hasFormatOneIds()));
    if (present.get()) {
      prepareToWrite(List.of());
      call(RocksStore::dropFormatOneIds);
    }
  }

  @Override
  public long diskBytes() {
    return blobs.diskBytes() + bytesOfFiles("");
  }

  /**
   * To be called every few seconds. It resumes compaction once there is room. Once writes pause it
   * flushes the last deletions, which would otherwise keep what they delete on disk.
   */
  public void tidy() throws IOException {
    sumTables();
    crampedTidies.updateAndGet(left -> Math.max(0, left - 1));
    boolean written = writtenSinceTidy.getAndSet(false);
    if (!ranOutOfRoom && !isCramped()) {
      call(open -> {
        open.setCompacting(true);
        // Until it is reopened, RocksDB wants room for all of a compaction's input, garbage too.
        if (open.hasFailedInBackground() && ++tidiesSinceFailure >= TIDIES_PER_RETRY) {
          tidiesSinceFailure = 0;
          ranOutOfRoom = true;
        }
        if (!written) {
          open.flush(false);
        }
      });
    }
    if (ranOutOfRoom) {
      reopen();
    }
  }

  private void sumTables() throws IOException {
    Set<String> tables = new TreeSet<>();
    call(open -> tables.addAll(open.tables()));
    SecondSums sums = RocksMender.tableSums(folder);
    sums.keepOnly(tables);
    tables.removeAll(sums.names());
    for (String table : tables) {
      try {
        if (RocksStore.isSound(folder.resolve(table))) {
          sums.record(table);
        }
      } catch (IOException _) {
        // It has been compacted away, or its next reader finds out what is wrong.
      }
    }
  }

  private void call(Call call) throws IOException {
    lock.readLock().lock();
    try {
      if (store == null) {
        throw new IOException("the index in " + folder + " is closed");
      }
      call.run(store);
    } catch (RocksDBException e) {
      throw explain(e);
    } finally {
      lock.readLock().unlock();
    }
  }

  private IOException explain(RocksDBException failure) {
    String message = "index in " + folder + ": " + failure.getMessage();
    Status status = failure.getStatus();
    if (FullDisk.isNamedIn(message)
        || (status != null && status.getSubCode() == Status.SubCode.NoSpace)
        // It is open only for reading.
        || (ranOutOfRoom && status != null && status.getCode() == Status.Code.NotSupported)) {
      ranOutOfRoom = true;
      return new DiskFullException(message);
    }
    if ((status != null && status.getCode() == Status.Code.Corruption)
        || message.contains("No such file or directory")) {
      return new DamagedIndexException(message);
    }
    return Unreadable.isNamedIn(message)
        ? Unreadable.of(message)
        : new IOException(message, failure);
  }

  @Override
  public void close() throws IOException {
    try {
      sumTables();
    } catch (IOException _) {
      // It never opened, or is closed. A table without its sum is only harder to mend.
    }
    lock.writeLock().lock();
    try (mark;
        blobs) {
      if (store != null) {
        store.close();
        store = null;
      }
    } finally {
      lock.writeLock().unlock();
    }
  }
}
