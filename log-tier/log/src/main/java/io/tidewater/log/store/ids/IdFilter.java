package io.tidewater.log.store.ids;

/**
 * A Bloom filter of one table's fingerprints, with each one's bits in one word, so that a look-up
 * is one cache miss. With 16 bits an ID it wrongly says "maybe" once in 250 times.
 */
public final class IdFilter {
  private static final int BITS_SET = 6;

  /** How often it has been halved, to save memory. */
  private final int folds;

  private final long[] words;

  public IdFilter(int storedWords, int folds) {
    this.folds = folds;
    words = new long[storedWords >> folds];
  }

  public int folds() {
    return folds;
  }

  /** Takes in a word of the filter as it is stored. */
  public void add(int storedWord, long bits) {
    words[storedWord >> folds] |= bits;
  }

  public boolean mayContain(long fingerprint) {
    return mayBeIn(words[wordOf(fingerprint, words.length)], fingerprint);
  }

  /** In a loop this short, the cache misses overlap. */
  long[] wordsOf(long[] fingerprints) {
    long[] found = new long[fingerprints.length];
    for (int i = 0; i < found.length; i++) {
      found[i] = words[wordOf(fingerprints[i], words.length)];
    }
    return found;
  }

  static boolean mayBeIn(long word, long fingerprint) {
    long bits = bitsOf(fingerprint);
    return (word & bits) == bits;
  }

  /** By the top bits, so that each slice of a table has a run of the words to itself. */
  public static int wordOf(long fingerprint, int words) {
    return (int) (((fingerprint >>> 32) * words) >>> 32);
  }

  public static long bitsOf(long fingerprint) {
    long mixed = (fingerprint ^ fingerprint >>> 32) * 0x9E3779B97F4A7C15L;
    long bits = 0;
    for (int i = 1; i <= BITS_SET; i++) {
      bits |= 1L << (mixed >>> (Long.SIZE - 6 * i));
    }
    return bits;
  }
}
