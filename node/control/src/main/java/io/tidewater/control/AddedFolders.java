package io.tidewater.control;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.SetAside;
import java.io.IOException;

/**
 * Checks the folders that an operator has put under {@code damaged/}. A salvage takes any files
 * there for its own shards' past, and deletes them once those shards lack nothing.
 */
final class AddedFolders {
  /** Releases before this format left no mark on the folders that they made. */
  private static final int FIRST_FORMAT_WITH_MARKS = 7;

  private AddedFolders() {}

  /** Throws, having touched no such folder, unless each is known to be of this node's cluster. */
  static void check(Disk disk, Identity self, int format) throws IOException {
    SetAside.forgetDeleted(disk);
    boolean isUpgrade = format < FIRST_FORMAT_WITH_MARKS;
    for (SetAside aside : SetAside.on(disk)) {
      if (aside.isOwn()) {
        continue;
      }
      long cluster = clusterOf(aside);
      if (cluster != 0 && cluster != self.clusterId()) {
        throw new IOException(
            aside.folder()
                + " is from a cluster that this node is no member of. It is untouched:"
                + " move it out of the data directory");
      }
      if (cluster == 0 && !isUpgrade) {
        throw new IOException(
            ("this node did not make %s, and cannot tell which cluster it is from. It is untouched:"
                    + " move it out of the data directory, or add the control/ folder that belongs"
                    + " to those files. If that is lost, and they are surely this cluster's, add a"
                    + " copy of this node's")
                .formatted(aside.folder()));
      }
      try {
        aside.noteOwn();
      } catch (DiskFullException _) {
        // The folder has passed for now, and a full disk must not keep the node from starting.
      }
    }
  }

  /** 0 if it is not known. */
  private static long clusterOf(SetAside aside) throws IOException {
    MapCache.Saved cached = MapCache.FILE.under(aside.folder()).read(aside.disk());
    if (cached != null) {
      return cached.map().clusterId();
    }
    Identity stored = Identity.FILE.under(aside.folder()).read(aside.disk());
    return stored == null ? 0 : stored.clusterId();
  }
}
