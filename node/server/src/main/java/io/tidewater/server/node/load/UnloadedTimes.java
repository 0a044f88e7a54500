package io.tidewater.server.node.load;

import java.util.Arrays;

/** What an enqueue takes when nothing waits: the quickest of the last one or two epochs. */
final class UnloadedTimes {
  private static final long EPOCH_NANOS = 5_000_000_000L;

  /** Shards differ in how far their followers are. Those that share a place share a figure. */
  private static final int SHARD_PLACES = 64;

  private long[] quickestNanos = unknown();
  private long[] quickestBeforeNanos = unknown();
  private long epochStartNanos;

  UnloadedTimes(long nowNanos) {
    epochStartNanos = nowNanos;
  }

  /** Returns whether a new epoch begins. */
  boolean advanceTo(long nowNanos) {
    boolean isOver = nowNanos - epochStartNanos >= EPOCH_NANOS;
    if (isOver) {
      epochStartNanos = nowNanos;
      quickestBeforeNanos = quickestNanos;
      quickestNanos = unknown();
    }
    return isOver;
  }

  /** Notes the time of an enqueue, and returns the shard's unloaded time. */
  long add(int shard, long tookNanos) {
    int place = Math.floorMod(shard, SHARD_PLACES);
    quickestNanos[place] = Math.min(quickestNanos[place], tookNanos);
    return Math.min(quickestNanos[place], quickestBeforeNanos[place]);
  }

  private static long[] unknown() {
    long[] nanos = new long[SHARD_PLACES];
    Arrays.fill(nanos, Long.MAX_VALUE);
    return nanos;
  }
}
