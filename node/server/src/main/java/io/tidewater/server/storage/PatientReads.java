package io.tidewater.server.storage;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Sectors;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads of an index that will be deleted once it has been read. A failure counts as damage only if
 * it lasts, and is down to a bad sector on a disk that otherwise works. Any other is thrown as it
 * is, which stops the node and keeps the index. Blocking, and for one thread at a time.
 */
final class PatientReads {
  static final long PATIENCE_MILLIS = 30_000;
  private static final long PAUSE_MILLIS = 100;
  private static final int SCAN_BYTES = 1 << 20;

  /** The message of its failure names the file, and the place in it. */
  interface Read<T> {
    T run() throws IOException;
  }

  interface Pause {
    void sleep(long millis) throws InterruptedException;
  }

  private final Disk disk;
  private final String folder;
  private final Pause pause;
  private final Set<String> givenUp = new HashSet<>();

  PatientReads(Disk disk, String folder, Pause pause) {
    this.disk = disk;
    this.folder = folder;
    this.pause = pause;
  }

  <T> T insist(Read<T> read) throws IOException {
    for (long waitedMillis = 0; ; waitedMillis += PAUSE_MILLIS) {
      try {
        return read.run();
      } catch (DamagedIndexException e) {
        throw e;
      } catch (IOException e) {
        String message = String.valueOf(e.getMessage());
        if (givenUp.contains(message) || waitedMillis >= PATIENCE_MILLIS) {
          throw verdictOn(message);
        }
      }
      try {
        pause.sleep(PAUSE_MILLIS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("stopped while reading " + folder);
      }
    }
  }

  private IOException verdictOn(String message) {
    try {
      if (givenUp.contains(message) || namesBadSector(message)) {
        givenUp.add(message);
        return new DamagedIndexException(message);
      }
    } catch (IOException _) {
      // More than a sector fails.
    }
    return new IOException(
        ("cannot read %s: %s. Start the node again once the disk works. If that file is lost for"
                + " good, delete it first; finished jobs may then run again")
            .formatted(folder, message));
  }

  private boolean namesBadSector(String message) throws IOException {
    for (String parent : List.of(folder, folder + "/blobs")) {
      for (String file : disk.list(parent)) {
        String name = parent + "/" + file;
        boolean named = message.contains(name + ":") || message.contains(name + " ");
        if (named && hasBadSector(name)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasBadSector(String name) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(SCAN_BYTES);
    boolean whole = true;
    try (DiskFile file = disk.open(name)) {
      for (long at = 0; at < file.size(); at += SCAN_BYTES) {
        buffer.clear().limit((int) Math.min(SCAN_BYTES, file.size() - at));
        whole &= Sectors.readForGood(disk, name, file, at, buffer);
      }
    }
    return !whole;
  }
}
