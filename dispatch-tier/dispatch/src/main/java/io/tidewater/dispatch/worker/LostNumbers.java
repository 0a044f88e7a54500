package io.tidewater.dispatch.worker;

import org.agrona.collections.LongHashSet;

/**
 * The latest subscriptions and polls that their clients have given up. A closed connection may
 * still deliver one, long after the notice has come by another way.
 */
final class LostNumbers {
  /** At least so many are kept and at most twice as many, in 512 KiB. */
  private static final int KEPT = 16_384;

  private LongHashSet newer = new LongHashSet();
  private LongHashSet older = new LongHashSet();

  void add(long number, String queue) {
    if (newer.size() == KEPT) {
      older = newer;
      newer = new LongHashSet();
    }
    newer.add(keyOf(number, queue));
  }

  boolean contains(long number, String queue) {
    long key = keyOf(number, queue);
    return newer.contains(key) || older.contains(key);
  }

  /** The queue counts, as a notice needs rights only to the one that it names. */
  private static long keyOf(long number, String queue) {
    return number ^ ((long) queue.hashCode() << Integer.SIZE);
  }
}
