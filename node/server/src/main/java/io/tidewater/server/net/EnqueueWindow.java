package io.tidewater.server.net;

import java.util.Arrays;

/**
 * How many bytes of enqueues a node works on at once: as many as keep an enqueue's time close to
 * what it takes when nothing waits. More would add only delay, for every sender.
 */
final class EnqueueWindow {
  private static final long BYTES_MIN = 64 << 10;

  /** The delay that is allowed beyond twice the unloaded time, while light senders share it. */
  private static final long SHARED_QUEUEING_NANOS = 5_000_000;

  /** Among heavy senders alone it matters more that a slow sync costs no throughput. */
  private static final long QUEUEING_NANOS = 250_000_000;

  private static final long SHARED_FOR_NANOS = 10_000_000_000L;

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
  private long sharedUntilNanos;
  private boolean probing;
  private boolean drainIsAhead;

  EnqueueWindow(long nowNanos) {
    epochStartNanos = nowNanos;
    cutNotBeforeNanos = nowNanos;
    sharedUntilNanos = nowNanos;
  }

  void servedLightSender(long nowNanos) {
    sharedUntilNanos = nowNanos + SHARED_FOR_NANOS;
  }

  /** The last sender that seemed light was only starting. */
  void forgetLightSender(long nowNanos) {
    sharedUntilNanos = nowNanos;
  }

  /** While the drain has a surplus, delay is for the drain to cure, and not for the senders. */
  void setDrainAhead(boolean ahead) {
    drainIsAhead = ahead;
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
    boolean shared = nowNanos - sharedUntilNanos < 0;
    long targetNanos = 2 * unloadedNanos + (shared ? SHARED_QUEUEING_NANOS : QUEUEING_NANOS);
    if (drainIsAhead) {
      limitBytes += heldBytes;
    } else if (tookNanos <= targetNanos) {
      // The nearer to the target, the slower it grows.
      limitBytes += (long) (heldBytes * (1 - (double) tookNanos / targetNanos));
    } else if (nowNanos - cutNotBeforeNanos >= 0) {
      double kept = Math.max(0.5, (double) targetNanos / tookNanos);
      long inUse = Math.min(limitBytes, 2 * usedBytes + BYTES_MIN);
      limitBytes = Math.max(BYTES_MIN, (long) (inUse * kept));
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
