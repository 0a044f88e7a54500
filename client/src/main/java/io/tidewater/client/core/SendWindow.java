package io.tidewater.client.core;

/**
 * How many items may be on their way to one shard, so that each is answered well within its
 * timeout. What waits in the client can still be held back, and what has left cannot.
 */
final class SendWindow {
  private static final int ITEMS_FIRST = 1_024;
  private static final int ITEMS_MIN = 64;

  private final long timeoutMillis;
  private int size;
  private int out;
  private long cutAtMillis = Long.MIN_VALUE;

  /** With a timeout of {@link Scheduler#NEVER} it sets no limit. */
  SendWindow(long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
    size = timeoutMillis == Scheduler.NEVER ? Integer.MAX_VALUE : ITEMS_FIRST;
  }

  int room() {
    return size - out;
  }

  void sent(int items) {
    out += items;
  }

  /** Comes before {@link #ended}. */
  void answered(int items, long sentAtMillis, long nowMillis) {
    long tookMillis = nowMillis - sentAtMillis;
    if (tookMillis > timeoutMillis / 4 && sentAtMillis >= cutAtMillis) {
      size = Math.max(ITEMS_MIN, Math.min(size, out) / 2);
      cutAtMillis = nowMillis;
    } else if (tookMillis <= timeoutMillis / 8 && out > size / 2) {
      size += items;
    }
  }

  void ended(int items) {
    out -= items;
  }
}
