package io.tidewater.log.salvage;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.mirror.Mirroring;
import org.jspecify.annotations.Nullable;

/** Whether a replica saw its shard open for jobs. Until then it has only copies of a parent's. */
public enum Opening {
  SEEN,
  NOT_SEEN,
  UNKNOWN;

  /** {@code whole}: no entry of the replica's is missing from what gave that range. */
  public static Opening of(Changes.@Nullable Range range, boolean whole) {
    if (range != null) {
      return SEEN;
    }
    return whole ? NOT_SEEN : UNKNOWN;
  }

  /** Whether the map has dropped the shard, and the replica has no job of its own. */
  boolean isDiscarded(int shard, Topology topology) {
    boolean unlisted = topology.shard(shard) == null && topology.map().coversAllHashes();
    Mirroring mirroring = Mirroring.of(topology.map());
    // A standby has only ever dropped shards that were empty.
    boolean madeWay = mirroring != null && shard < mirroring.firstShard();
    return madeWay
        || (this == NOT_SEEN && unlisted)
        || (this != SEEN && topology.hasFailedToForm(shard));
  }
}
