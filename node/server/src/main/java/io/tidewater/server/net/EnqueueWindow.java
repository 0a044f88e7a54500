package io.tidewater.server.net;

import java.util.Arrays;

/**
 * How many bytes of enqueues a node works on at once: as many as keep an enqueue's time close to
 * what it takes when nothing waits. More would add only delay, for every sender.
 */
final class EnqueueWindow {
  private static final long BYTES_MIN = 256 << 10;

  /** The delay that is allowed beyond twice the unloaded time, to ride out a slow sync. */
  private static final long QUEUEING_NANOS = 25_000_000;

  private static final long EPOCH_NANOS = 5_000_000_000L;

  /** Shards differ in how far their followers are. Those that share a place share a figure. */
  private static final int SHARD_PLACES = 64;

  private static final long UNKNOWN = Long.MAX_VALUE;

  private long[] quickestNanos = unknown();
  private long[] quickestBeforeNanos = unknown();
  private long epochStartNanos;
  private long limitBytes = BYTES_MIN;
  private long usedBytes;
  private long cutNotBeforeNanos;
  private boolean probing;

  EnqueueWindow(long nowNanos) {
    epochStartNanos = nowNanos;
    cutNotBeforeNanos = nowNanos;
  }

  /** Once an epoch it lets the window run empty, or a standing queue would pass for unloaded. */
  boolean hasRoom() {
    probing &= usedBytes > 0;
    return !probing && usedBytes < limitBytes;
  }

  void take(long bytes) {
    usedBytes += bytes;
  }

  void release(long bytes) {
    usedBytes -= bytes;
  }

  /**
   * Notes the time that a saved enqueue took, and returns how much of it was spent in queues.
   *
   * @param heldBytes its size if others wait for its room, and else 0
   */
  long learn(int shard, long tookNanos, long heldBytes, long nowNanos) {
    if (nowNanos - epochStartNanos >= EPOCH_NANOS) {
      epochStartNanos = nowNanos;
      quickestBeforeNanos = quickestNanos;
      quickestNanos = unknown();
      probing = heldBytes > 0;
    }
    int place = Math.floorMod(shard, SHARD_PLACES);
    quickestNanos[place] = Math.min(quickestNanos[place], tookNanos);
    long unloadedNanos = Math.min(quickestNanos[place], quickestBeforeNanos[place]);
    long targetNanos = 2 * unloadedNanos + QUEUEING_NANOS;
    if (tookNanos <= targetNanos) {
      // The nearer to the target, the slower it grows.
      limitBytes += (long) (heldBytes * (1 - (double) tookNanos / targetNanos));
    } else if (nowNanos - cutNotBeforeNanos >= 0) {
      double kept = Math.max(0.5, (double) targetNanos / tookNanos);
      limitBytes = Math.max(BYTES_MIN, (long) (limitBytes * kept));
      cutNotBeforeNanos = nowNanos + tookNanos;
    }
    return Math.max(0, tookNanos - 2 * unloadedNanos);
  }

  private static long[] unknown() {
    long[] nanos = new long[SHARD_PLACES];
    Arrays.fill(nanos, UNKNOWN);
    return nanos;
  }
}
