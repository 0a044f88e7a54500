package io.tidewater.client.core;

/** One of the core's concerns, as the core drives it. */
interface Part {
  /** The map, or the health of a node, has changed. */
  void reconsider();

  /** Sends what the last batch of events gave rise to. */
  void flush();

  /**
   * Until then it is spared its flushes. It must call {@link Cluster#noteFirstUse} as it begins.
   */
  default boolean hasBeenUsed() {
    return true;
  }

  /** Fails whatever is waiting. */
  void abandon(String code, String reason);
}
