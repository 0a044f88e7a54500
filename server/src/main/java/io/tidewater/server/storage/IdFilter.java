package io.tidewater.server.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * A Bloom filter of one shard's ID hashes, with each hash's bits in one word, so that a look-up is
 * one cache miss. It wrongly says "maybe" about 3% of the time when full. Thread-safe.
 */
final class IdFilter {
  private static final int IDS_PER_WORD = 8;
  private static final int WORDS_MIN = 1 << 10;

  private final AtomicLongArray words;
  private final LongAdder added = new LongAdder();
  private final LongAdder removed = new LongAdder();

  /** Leaves room for half as many IDs again. */
  IdFilter(long ids, long bytesMax) {
    words = new AtomicLongArray(wordsFor(ids, bytesMax));
  }

  private static int wordsFor(long ids, long bytesMax) {
    return Math.clamp(
        Math.min(ids * 3 / 2 / IDS_PER_WORD, bytesMax / Long.BYTES), WORDS_MIN, 1 << 30);
  }

  void add(long hash) {
    long mixed = mix(hash);
    words.accumulateAndGet(wordOf(mixed), bitsOf(mixed), (word, bits) -> word | bits);
    added.increment();
  }

  /** A removed ID's bits stay, until the filter is replaced. */
  void countRemoval() {
    removed.increment();
  }

  boolean mayContain(long hash) {
    long mixed = mix(hash);
    long bits = bitsOf(mixed);
    return (words.get(wordOf(mixed)) & bits) == bits;
  }

  /** An estimate, since writes are blind. */
  long liveIds() {
    return Math.max(0, added.sum() - removed.sum());
  }

  /** Whether a new filter would be worth a scan, being much emptier or much smaller. */
  boolean isWornOut(long bytesMax) {
    int wanted = wordsFor(liveIds(), bytesMax);
    boolean full = added.sum() > (long) IDS_PER_WORD * words.length();
    boolean couldBeEmptier = wanted > words.length() * 5L / 4 || removed.sum() > added.sum() / 4;
    return (full && couldBeEmptier) || wanted < words.length() / 4;
  }

  /** A shard's hashes share their top bits. */
  private static long mix(long hash) {
    return Hashing.xxh3_64().hashLongToLong(hash);
  }

  private int wordOf(long mixed) {
    return (int) (((mixed >>> 32) * words.length()) >>> 32);
  }

  private static long bitsOf(long mixed) {
    return 1L << (mixed & 63)
        | 1L << (mixed >>> 6 & 63)
        | 1L << (mixed >>> 12 & 63)
        | 1L << (mixed >>> 18 & 63);
  }
}
