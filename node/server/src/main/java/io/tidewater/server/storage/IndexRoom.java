package io.tidewater.server.storage;

import io.tidewater.log.ballast.Ballast;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import java.io.IOException;

/**
 * A file that holds the room in which a node sets its replicas aside and makes a new index. Unlike
 * the ballast, it is never spent on jobs. Blocking.
 */
public record IndexRoom(Disk disk) {
  private static final String NAME = "index-room";
  private static final String TRIAL = "index-room-trial";
  private static final int BYTES = 1 << 20;

  /** Makes the file, if it is missing and the disk has room to spare. */
  public void keep() throws IOException {
    try (DiskFile file = disk.open(NAME)) {
      if (file.size() < BYTES && disk.usableBytes() > 2L * BYTES) {
        file.write(0, Ballast.noise(BYTES, -1));
        file.sync();
      }
    } catch (DiskFullException _) {
      // The next call tries again.
    }
  }

  /** Frees that much if the disk lacks it, from the ballast if there is one. */
  public void use() throws IOException {
    while (!hasRoom()) {
      if (!Ballast.deletePiece(disk)) {
        disk.deleteDurably(NAME);
        return;
      }
    }
  }

  /** Only a write tells for sure, as the free space that a file system reports may be its own. */
  private boolean hasRoom() throws IOException {
    if (disk.usableBytes() < BYTES / 2) {
      return false;
    }
    try (DiskFile file = disk.open(TRIAL)) {
      file.write(0, Ballast.noise(BYTES / 2, -2));
      file.sync();
      return true;
    } catch (DiskFullException _) {
      return false;
    } finally {
      disk.deleteDurably(TRIAL);
    }
  }
}
