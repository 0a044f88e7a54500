package io.tidewater.protocol;

/**
 * The map's history enters a new era with each accepted loss of the control group. Every era has
 * its own block of versions and of shard IDs, since the lost disks may have used any number of the
 * last one for something else.
 */
public final class Eras {
  private static final long VERSIONS = 1_000_000_000_000L;
  private static final int SHARD_IDS = 1_000_000;

  private Eras() {}

  public static long ofVersion(long version) {
    return version / VERSIONS;
  }

  public static long ofShard(int shard) {
    return shard / SHARD_IDS;
  }

  public static long firstVersionOf(long era) {
    return era * VERSIONS;
  }

  /** The era's shards have higher IDs than this. */
  public static int shardIdBefore(long era) {
    return Math.toIntExact(era * SHARD_IDS);
  }
}
