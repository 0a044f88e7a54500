package io.tidewater.log.store;

import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The ID hashes of a shard's cold jobs, kept only while they are few. A healthy shard always has
 * some delayed or dead jobs, and this spares its enqueues a trip to the index for their sake.
 */
final class ColdHashes {
  private final int capacity;
  private @Nullable Long2LongCounterMap counts = new Long2LongCounterMap(0);

  ColdHashes(int capacity) {
    this.capacity = capacity;
  }

  boolean mayContainAny(long[] hashes) {
    for (long hash : hashes) {
      if (counts == null || counts.containsKey(hash)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the hashes were given up, and are now few enough to be read back. */
  boolean wantsReload(long coldJobs) {
    return counts == null && coldJobs <= capacity / 2;
  }

  void giveUp() {
    counts = null;
  }

  void reload(LongArrayList hashes) {
    counts = new Long2LongCounterMap(0);
    hashes.forEachOrderedLong(this::add);
  }

  void add(long hash) {
    if (counts != null) {
      counts.incrementAndGet(hash);
      counts = counts.size() > capacity ? null : counts;
    }
  }

  void remove(long hash) {
    if (counts != null) {
      counts.decrementAndGet(hash);
    }
  }
}
