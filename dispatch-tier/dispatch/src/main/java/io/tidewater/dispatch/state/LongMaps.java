package io.tidewater.dispatch.state;

import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;

/** Maps that start small and can be made small again. */
public final class LongMaps {
  private LongMaps() {}

  /** Gives back the table that a burst left behind, which nothing pays for. */
  public static void trim(Long2ObjectHashMap<?> map) {
    if (map.capacity() > 64 + 16 * map.size()) {
      map.compact();
    }
  }

  public static <T> Long2ObjectHashMap<T> create() {
    return new Long2ObjectHashMap<>(8, Hashing.DEFAULT_LOAD_FACTOR, false);
  }
}
