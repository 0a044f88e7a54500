package io.tidewater.control;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.ClusterMap;
import java.io.IOException;

/**
 * Checks the folders that an operator has put under {@code damaged/}. A salvage takes any files
 * there for its own shards' past, and makes dead letters of their jobs after an accepted loss.
 */
final class AddedFolders {
  /** Releases before this format left no mark on the folders that they made. */
  private static final int FIRST_FORMAT_WITH_MARKS = 7;

  private AddedFolders() {}

  /** Throws, having touched no such folder, unless each is known to be of this node's cluster. */
  static void check(Disk disk, Identity self, ClusterMap map) throws IOException {
    SetAside.forgetDeleted(disk);
    boolean isUpgrade = map.version() > 0 && map.formatVersion() < FIRST_FORMAT_WITH_MARKS;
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
      if (isFromACopy(aside, map)) {
        throw new IOException(
            ("the map in %s has no node where this cluster has it, so those files are probably from"
                    + " a copy of the cluster, such as a drill's. They are untouched: move them out"
                    + " of the data directory. If they are surely this cluster's, replace their"
                    + " control/ with a copy of this node's")
                .formatted(aside.folder()));
      }
      try {
        aside.noteOwn();
      } catch (DiskFullException _) {
        // The folder has passed for now, and a full disk must not keep the node from starting.
      }
    }
  }

  /** A copy has the cluster's ID, and differs only in its addresses. See {@link AddressBook}. */
  private static boolean isFromACopy(SetAside aside, ClusterMap own) throws IOException {
    MapCache.Saved theirs = MapCache.FILE.under(aside.folder()).read(aside.disk());
    return theirs != null
        && own.version() > 0
        && theirs.map().members().stream()
            .filter(member -> !member.address().equals(AddressBook.NOWHERE))
            .noneMatch(member ->
                own.members().stream()
                    .anyMatch(each ->
                        each.id() == member.id() && each.address().equals(member.address())));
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
