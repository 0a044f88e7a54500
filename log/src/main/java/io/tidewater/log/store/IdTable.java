package io.tidewater.log.store;

/**
 * Finds the cold jobs of a range of sequence numbers by ID hash. It is written once, and lists
 * finished jobs too until a merge replaces it. An entry is one long: as much of the hash as fits,
 * and then the job's distance from {@code first}. The top bits choose its bucket, an index row.
 *
 * @param inUse false while the table is being written, and once it has been replaced
 */
record IdTable(long id, long first, long last, long entries, int bucketBits, boolean inUse) {
  static final long SPAN_MAX = Integer.MAX_VALUE;
  private static final int ENTRIES_PER_BUCKET_MAX = 512;

  static IdTable of(long id, long first, long last, long entries, int bucketBitsMin) {
    int bucketBits = bitsOf((entries - 1) / ENTRIES_PER_BUCKET_MAX);
    return new IdTable(id, first, last, entries, Math.max(bucketBits, bucketBitsMin), true);
  }

  static int bitsOf(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** A shard's hashes share their top bits, so an entry takes the others. */
  static long keyOf(long hash) {
    return Long.reverse(hash);
  }

  IdTable outOfUse() {
    return new IdTable(id, first, last, entries, bucketBits, false);
  }

  /** The part of a key, or of an entry of a narrower table, that this table keeps. */
  long fingerprintOf(long key) {
    return key & (-1L << bitsOf(last - first));
  }

  long entryOf(long key, long sequence) {
    return fingerprintOf(key) | (sequence - first);
  }

  long sequenceOf(long entry) {
    return first + (entry ^ fingerprintOf(entry));
  }

  int bucketOf(long key) {
    return (int) (key >>> 1 >>> (Long.SIZE - 1 - bucketBits));
  }

  int buckets() {
    return 1 << bucketBits;
  }
}
