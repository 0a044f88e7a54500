package io.tidewater.server.storage;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** The {@link Index} on RocksDB, through full disks and damage. */
public final class RocksIndex implements Index, Closeable {
  /** The page cache serves whatever a larger one would hold, and gives way under pressure. */
  private static final long CACHE_BYTES_MAX = 48 << 20;

  private interface Call {
    void run(RocksStore store) throws RocksDBException, IOException;
  }

  private final Path folder;
  private final long cacheBytes;
  private final long writeBufferBytes;

  private final WriteMark mark;
  private final Blobs blobs;

  /** RocksDB cannot open without writing. */
  private final Reserve forOpening;

  /** Finished jobs free a full disk only after the index has recorded them. */
  private final Reserve forWriting;

  /** Calls share it, and the store is closed with it held alone. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final AtomicBoolean writtenSinceTidy = new AtomicBoolean();
  private @Nullable RocksStore store;
  private volatile boolean ranOutOfRoom;

  RocksIndex(Path folder, long memoryBytes, long quotaBytes) throws IOException {
    this.folder = folder;
    cacheBytes = Math.min(memoryBytes / 2, CACHE_BYTES_MAX);
    writeBufferBytes = Math.max(Math.min(cacheBytes / 4, quotaBytes / 256), 1 << 20);

    forOpening = new Reserve(folder, "RESERVE-OPEN", 1 << 20);
    forWriting = new Reserve(folder, "RESERVE-WRITE", workingBytes());
    mark = new WriteMark(folder.resolve("WRITTEN"));
    blobs = new Blobs(folder.resolve("blobs"), this);
    try {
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

  /** Returns the sequence number that it found. */
  private long open() throws IOException {
    forOpening.releaseIfShort();
    forWriting.releaseIfShort();
    try {
      store = new RocksStore(folder, cacheBytes, writeBufferBytes);
    } catch (RocksDBException e) {
      throw explain(e);
    }
    long sequence = store.sequence();
    if (sequence < mark.read()) {
      throw new DamagedIndexException("the index in " + folder + " has lost durable writes");
    }
    mark.write(sequence);
    return sequence;
  }

  @Override
  public void write(List<Change> changes) throws IOException {
    forWriting.releaseIfShort();
    if (ranOutOfRoom && usableBytes() > 2 * writeBufferBytes) {
      reopen();
    }
    List<Change> toRows = blobs.prepare(changes);
    call(open -> {
      open.write(toRows);
      mark.write(open.sequence());
    });
    blobs.deleteFiles(changes);
    writtenSinceTidy.set(true);
  }

  /** After a full disk RocksDB may refuse writes for good, though it is meant to recover. */
  private void reopen() throws IOException {
    lock.writeLock().lock();
    try {
      if (ranOutOfRoom && store != null) {
        ranOutOfRoom = false;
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
    call(open -> open.compact(from, to));
  }

  @Override
  public void hop(byte[] from, byte[] toExclusive, Hopper visitor) throws IOException {
    call(open -> open.hop(from, toExclusive, visitor));
  }

  @Override
  public void dropFormatOneIds() throws IOException {
    call(RocksStore::dropFormatOneIds);
  }

  @Override
  public long diskBytes() {
    return blobs.diskBytes()
        + Stream.of(Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]))
            .mapToLong(File::length)
            .sum();
  }

  @Override
  public long workingBytes() {
    return 4 * writeBufferBytes;
  }

  /**
   * To be called every few seconds. It keeps up the reserves. Once writes pause it flushes the last
   * deletions, which would otherwise keep what they delete on disk.
   */
  public void tidy() throws IOException {

    forOpening.restore();
    forWriting.restore();
    if (!writtenSinceTidy.getAndSet(false) && usableBytes() > workingBytes()) {
      call(RocksStore::startFlush);
    }
  }

  private long usableBytes() {
    return folder.toFile().getUsableSpace();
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
        || (status != null && status.getSubCode() == Status.SubCode.NoSpace)) {
      ranOutOfRoom = true;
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
