package io.tidewater.client.core;

import org.jspecify.annotations.Nullable;

/** Says whether requests for shards go by way of other nodes, and by which. */
interface Proxies {
  boolean areInUse();

  /** {@code detours} is how many nodes have failed to reach this shard. */
  @Nullable Peer of(int shard, int detours);
}
