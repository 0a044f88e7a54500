package io.tidewater.server.storage;

import io.tidewater.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A {@link DiskFile} on a file channel. Its threads must never be interrupted. */
final class ChannelFile implements DiskFile {
  /**
   * The JDK copies a heap buffer through a native one of the same size, which each thread keeps.
   */
  private static final int STEP_BYTES = 512 << 10;

  private static final long SHRINK_STEP_BYTES = 2 << 20;
  private static final long XFS_TYPE = 0x58465342;
  private static final Object SHRINKING = new Object();

  private final Path path;
  private final FileChannel channel;
  private @Nullable FileChannel uncached;
  private volatile Runnable closed = () -> {};

  ChannelFile(Path path) throws IOException {
    this.path = path;
    this.channel =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
            Folders.privateFile());
  }

  @Override
  public void write(long position, ByteBuffer bytes) throws IOException {
    write(channel, position, bytes);
  }

  @Override
  public void writeUncached(long position, ByteBuffer bytes) throws IOException {
    // The JDK leaks a native buffer when it copies from the heap for such a write.
    boolean able = bytes.isDirect() && (position | bytes.remaining()) % BLOCK_BYTES == 0;
    write(able ? uncached() : channel, position, bytes);
  }

  private synchronized FileChannel uncached() throws IOException {
    if (uncached == null) {
      try {
        uncached =
            Files.getFileStore(path).getBlockSize() > BLOCK_BYTES
                ? channel
                : FileChannel.open(path, StandardOpenOption.WRITE, directOption());
      } catch (IOException | UnsupportedOperationException _) {
        // Some file systems have no way past their cache.
        uncached = channel;
      }
    }
    return uncached;
  }

  /** Naming it in the source draws a compiler warning that cannot be suppressed. */
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedOperationException(e);
    }
  }

  private void write(FileChannel target, long position, ByteBuffer bytes) throws IOException {
    try {
      for (long at = position; bytes.hasRemaining(); ) {
        int written = target.write(nextStep(bytes), at);
        bytes.position(bytes.position() + written);
        at += written;
      }
    } catch (IOException e) {
      throw FullDisk.explain(path, e);
    }
  }

  @Override
  public void read(long position, ByteBuffer into) throws IOException {
    for (long at = position; into.hasRemaining(); ) {
      int read = channel.read(nextStep(into), at);
      if (read < 0) {
        return;
      }
      into.position(into.position() + read);
      at += read;
    }
  }

  @Override
  public void prefetch(long position, int length) {
    natively(
        path,
        false,
        descriptor -> {
          Libc.fadvise(descriptor, position, length, Libc.FADV_WILLNEED);
          return true;
        });
  }

  private static ByteBuffer nextStep(ByteBuffer bytes) {
    int length = bytes.isDirect() ? bytes.remaining() : Math.min(bytes.remaining(), STEP_BYTES);
    return bytes.slice(bytes.position(), length);
  }

  /** Some other file systems, such as ZFS, accept the call and reserve nothing. */
  @Override
  public boolean allocate(long from, long to) {
    Libc.FileSystem system = Libc.statfs(path);
    return system != null
        && (system.type() == FreeSpace.EXT_TYPE || system.type() == XFS_TYPE)
        && natively(path, false, descriptor -> Libc.allocate(descriptor, from, to - from) == 0);
  }

  /** Freeing much in one go can hold up the log's syncs while the device discards it. */
  @Override
  public void truncate(long size) throws IOException {
    synchronized (SHRINKING) {
      for (long left = channel.size(); left > size; left = channel.size()) {
        channel.truncate(Math.max(size, left - SHRINK_STEP_BYTES));
      }
    }
  }

  @Override
  public boolean punch(long from, long to) {
    return natively(
        path,
        false,
        descriptor -> {
          synchronized (SHRINKING) {
            for (long at = from; at < to; at += SHRINK_STEP_BYTES) {
              if (Libc.punchHole(descriptor, at, Math.min(SHRINK_STEP_BYTES, to - at)) < 0) {
                return false;
              }
            }
          }
          return true;
        });
  }

  @Override
  public long usedBytes() throws IOException {
    return usedBytes(path, size());
  }

  /** Of a file of this size, which need not be open. */
  static long usedBytes(Path path, long size) {
    return natively(
        path,
        size,
        descriptor -> {
          long bytes = 0;
          for (long data = 0, hole;
              data >= 0 && data < size;
              data = Libc.lseek(descriptor, hole, Libc.SEEK_DATA)) {
            hole = Libc.lseek(descriptor, data, Libc.SEEK_HOLE);
            if (hole < 0) {
              return size;
            }
            bytes += hole - data;
          }
          return bytes;
        });
  }

  /** A channel does not show its own descriptor. */
  private static <T> T natively(Path path, T otherwise, IntFunction<T> call) {
    int descriptor = Libc.open(path, Libc.O_WRONLY);
    if (descriptor < 0) {
      return otherwise;
    }
    try {
      return call.apply(descriptor);
    } finally {
      Libc.close(descriptor);
    }
  }

  /** Never reports a full disk: the kernel may have dropped the pages, so no retry is safe. */
  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public long size() throws IOException {
    return channel.size();
  }

  @Override
  public synchronized void close() throws IOException {
    if (uncached != null) {
      uncached.close();
    }
    channel.close();
    closed.run();
  }

  void whenClosed(Runnable action) {
    closed = action;
  }
}
