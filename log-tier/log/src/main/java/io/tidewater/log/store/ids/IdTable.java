package io.tidewater.log.store.ids;

import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cold jobs of a range of sequence numbers by ID. It is written once, and lists finished
 * jobs too until a merge replaces it. An entry's head is one long: as much of the hash as fits, and
 * then the job's distance from {@code first}. The top bits choose its bucket, and the very top ones
 * its slice, which is one blob of the index.
 *
 * @param inUse false while the table is being written, and once it has been replaced
 * @param byQueue set where a key stands for queue and ID, and not for the ID alone
 */
public record IdTable(
    long id,
    long first,
    long last,
    long entries,
    int sliceBits,
    int bucketBits,
    boolean inUse,
    @Extension(30) @Nullable Boolean byQueue) {
  public static final long SPAN_MAX = Integer.MAX_VALUE;

  /** A look-up reads a whole bucket, and a leader keeps four bytes in memory for each. */
  private static final int ENTRIES_PER_BUCKET_MAX = 32;

  /** Small tables are many, so their filters get twice the bits, at little cost. */
  private static final long SMALL_TABLE_ENTRIES = 1 << 18;

  static IdTable of(long id, long first, long last, long entries, int sliceBits, boolean byQueue) {
    int bucketBits = Math.max(sliceBits, bitsOf((entries - 1) / ENTRIES_PER_BUCKET_MAX));
    return new IdTable(
        id, first, last, entries, sliceBits, bucketBits, true, byQueue ? true : null);
  }

  static int bitsOf(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  IdTable outOfUse() {
    return new IdTable(id, first, last, entries, sliceBits, bucketBits, false, byQueue);
  }

  boolean isByQueue() {
    return byQueue != null;
  }

  public long keyOf(String queue, long hash) {
    return isByQueue() ? ScopedId.keyOf(queue, hash) : ScopedId.keyOf(hash);
  }

  /** The part of a key, or of a head of a narrower table, that this table keeps. */
  public long fingerprintOf(long key) {
    return key & (-1L << bitsOf(last - first));
  }

  long headOf(long key, long sequence) {
    return fingerprintOf(key) | (sequence - first);
  }

  public long sequenceOf(long head) {
    return first + (head ^ fingerprintOf(head));
  }

  public int bucketOf(long key) {
    return (int) (key >>> 1 >>> (Long.SIZE - 1 - bucketBits));
  }

  int buckets() {
    return 1 << bucketBits;
  }

  public int slices() {
    return 1 << sliceBits;
  }

  int bucketsPerSlice() {
    return 1 << (bucketBits - sliceBits);
  }

  /** A slice begins with the place where each of its buckets ends. Its filter's words follow. */
  int filterAt() {
    return Integer.BYTES * bucketsPerSlice();
  }

  /** It is rounded up, so that the filter can be halved many times. */
  int filterWordsPerSlice() {
    int bytesPerEntry = entries < SMALL_TABLE_ENTRIES ? 4 : 2;
    int words = (int) Math.max(1, entries * bytesPerEntry / Long.BYTES / slices());
    int unit = Math.max(1, Integer.highestOneBit(words) / 16);
    return Math.ceilDiv(words, unit) * unit;
  }

  int filterWords() {
    return filterWordsPerSlice() * slices();
  }

  int entriesAt() {
    return filterAt() + Long.BYTES * filterWordsPerSlice();
  }
}
