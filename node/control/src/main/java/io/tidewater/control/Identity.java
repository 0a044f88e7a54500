package io.tidewater.control;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFullException;
import io.tidewater.protocol.ClusterMap;
import java.io.IOException;
import java.util.random.RandomGenerator;

/** Whose data directory this is. {@code clusterId} is 0 until the node has joined a cluster. */
record Identity(int node, long clusterId) {
  static final StoredFile<Identity> FILE = new StoredFile<>("identity", Identity.class);

  /** Reads the identity, or gives an empty directory one. {@code wantedId} is 0 for any. */
  static Identity establish(Disk disk, int wantedId, RandomGenerator random) throws IOException {
    Identity stored = FILE.read(disk);
    // The cached map repeats the identity, so damage to one of the two files loses nothing.
    MapCache.Saved cached = MapCache.FILE.read(disk);
    Identity known =
        cached != null ? new Identity(cached.node(), cached.map().clusterId()) : stored;
    if (known != null && wantedId != 0 && known.node() != wantedId) {
      throw new IOException(
          "the data directory belongs to node " + known.node() + ", not to node " + wantedId);
    }
    if (known == null && wantedId == 0 && FILE.exists(disk)) {
      throw new IOException("the data directory's identity is damaged; start the node with its ID");
    }
    Identity identity =
        known != null
            ? known
            : new Identity(wantedId != 0 ? wantedId : random.nextInt(1, 1_000_000_000), 0);
    AddedFolders.check(disk, identity, cached == null ? ClusterMap.NONE : cached.map());
    if (!identity.equals(stored)) {
      try {
        FILE.write(disk, cached == null ? 1 : cached.map().formatVersion(), identity);
      } catch (DiskFullException e) {
        if (cached == null && !FILE.exists(disk)) {
          throw e;
        }
        // The map or the settings name the node, and a full disk must not keep it from starting.
      }
    }
    return identity;
  }
}
