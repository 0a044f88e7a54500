package io.tidewater.log.store;

/**
 * A Bloom filter of one {@link IdTable}'s fingerprints, with each one's bits in one word, so that a
 * look-up is one cache miss. With 16 bits an ID it wrongly says "maybe" once in 250 times.
 */
final class IdFilter {
  private static final int BITS_SET = 6;

  private final long[] words;

  IdFilter(long bytes) {
    words = new long[Math.clamp(bytes / Long.BYTES, 1, 1 << 30)];
  }

  long bytes() {
    return (long) words.length * Long.BYTES;
  }

  void add(long fingerprint) {
    words[wordOf(fingerprint)] |= bitsOf(fingerprint);
  }

  boolean mayContain(long fingerprint) {
    long bits = bitsOf(fingerprint);
    return (words[wordOf(fingerprint)] & bits) == bits;
  }

  /** By the top bits, as a table's buckets go, so that filling it runs through memory in order. */
  private int wordOf(long fingerprint) {
    return (int) (((fingerprint >>> 32) * words.length) >>> 32);
  }

  private static long bitsOf(long fingerprint) {
    long mixed = (fingerprint ^ fingerprint >>> 32) * 0x9E3779B97F4A7C15L;
    long bits = 0;
    for (int i = 1; i <= BITS_SET; i++) {
      bits |= 1L << (mixed >>> (Long.SIZE - 6 * i));
    }
    return bits;
  }
}
