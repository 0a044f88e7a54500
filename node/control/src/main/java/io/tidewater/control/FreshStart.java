package io.tidewater.control;

import io.tidewater.protocol.Eras;
import java.util.stream.Stream;

/**
 * The cluster that is founded in place of one whose every map is lost. It has none of the old
 * shards' IDs, so each node that joins it salvages them as shards that the map has lost. Their jobs
 * thus come back as dead letters, and none starts without the policies that held it back.
 *
 * @param era that of its first map and shards
 */
record FreshStart(int copies, long era) {
  /** Other nodes may have shards from later eras than any here. */
  private static final int ERAS_SKIPPED = 10;

  /** Goes by what is on this node's disk. */
  static FreshStart of(Tiers tiers, boolean hasSeeds) {
    long lastEra =
        Stream.concat(tiers.shardsOnDisk().stream(), tiers.shardsSetAside().stream())
            .mapToLong(Eras::ofShard)
            .max()
            .orElse(0);
    return new FreshStart(copiesFor(tiers.votersOnDisk(), hasSeeds), lastEra + ERAS_SKIPPED);
  }

  /** A shard that was moving has one voter more than it has copies. */
  private static int copiesFor(int voters, boolean hasSeeds) {
    if (voters == 0) {
      return hasSeeds ? 3 : 1;
    }
    return Math.min(5, voters % 2 == 0 ? voters - 1 : voters);
  }
}
