package io.tidewater.consensus.wal;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * All that is done to the log's files apart from appending. The state-machine thread adds chores,
 * and any other does them, in order. The writer does only those that it has had to wait for.
 */
final class FileChores {
  private interface Chore {
    void run() throws IOException;
  }

  private final Disk disk;
  private final Queue<Chore> waiting = new ConcurrentLinkedQueue<>();
  private long added;
  private volatile long done;

  /** A sync that has failed may seem to succeed if it is tried again. */
  private @Nullable IOException failure;

  /**
   * Files must leave the log in order. The sync can wait until another does, and a backlog's new
   * file has brought one by then.
   */
  private boolean deletionIsUnsynced;

  FileChores(Disk disk) {
    this.disk = disk;
  }

  /** How many there have been so far, for {@link #finish}. */
  long count() {
    return added;
  }

  /** A torn first batch could otherwise leave the old header over what looks like damage. */
  void clear(SegmentFile file) {
    add(() -> {
      syncDeletion();
      file.writeZeros(0, BatchHeader.BLOCK_BYTES);
      file.sync();
    });
  }

  void unlink(SegmentFile file) {
    add(() -> {
      syncDeletion();
      file.delete();
      deletionIsUnsynced = true;
    });
  }

  void unlinkDurably(SegmentFile file) {
    unlink(file);
    add(this::syncDeletion);
  }

  /** If there is no room, the writer finds that out in its own {@link #open}. */
  void create(SegmentFile file) {
    addIfRoom(() -> open(file));
  }

  /** Only a whole file is reused, since only that is sure to need no more room on the disk. */
  void fillOut(SegmentFile file, int segmentBytes) {
    addIfRoom(() -> {
      file.writeZeros(file.size(), segmentBytes);
      file.sync();
    });
  }

  /** Makes an emptied file that was once given away the log's again, or else deletes it. */
  void recycle(String name, SegmentFile file, int segmentBytes) {
    add(() -> {
      try {
        if (clearIfFree(name, segmentBytes)) {
          disk.rename(name, file.name());
          return;
        }
      } catch (DiskFullException _) {
        // Its room is then of more use.
      }
      disk.delete(name);
    });
  }

  private boolean clearIfFree(String name, int segmentBytes) throws IOException {
    syncDeletion();
    try (DiskFile old = disk.open(name)) {
      if (old.size() != segmentBytes || disk.isLinked(name)) {
        return false;
      }
      old.write(0, ByteBuffer.allocate(BatchHeader.BLOCK_BYTES));
      old.sync();
      return true;
    }
  }

  /**
   * Does the first so many, and blocks. After a {@link DiskFullException} it may be tried again.
   */
  void finish(long count) throws IOException {
    while (done < count) {
      doNext(count);
    }
  }

  private synchronized void doNext(long count) throws IOException {
    if (failure != null) {
      throw failure;
    }
    try {
      if (done < count) {
        waiting.element().run();
        waiting.remove();
        done = done + 1;
      }
    } catch (IOException e) {
      failure = e instanceof DiskFullException ? null : e;
      throw e;
    }
  }

  /** Makes a new file's name durable. Blocks. */
  synchronized void open(SegmentFile file) throws IOException {
    file.open();
    syncFolder();
  }

  private void add(Chore chore) {
    waiting.add(chore);
    added++;
  }

  private void addIfRoom(Chore chore) {
    add(() -> {
      try {
        chore.run();
      } catch (DiskFullException _) {
        // The log goes on without it.
      }
    });
  }

  private void syncDeletion() throws IOException {
    if (deletionIsUnsynced) {
      syncFolder();
    }
  }

  private void syncFolder() throws IOException {
    try {
      disk.syncFolder(SegmentFile.FOLDER);
      deletionIsUnsynced = false;
    } catch (IOException e) {
      throw new IOException("cannot sync the write-ahead log's folder: " + e.getMessage(), e);
    }
  }
}
