package io.tidewater.log.store.resend;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * A Bloom filter of the last five minutes' calls. It is a line of parts, as no bit can be unset.
 * Past its memory it says "maybe" more often, and is still never wrong.
 */
final class CallFilter {
  private static final int WORDS_MIN = 1_024;
  private static final int WORDS_MAX = 2 << 20;

  /** A part that has so many mistakes about one call in 10,000 for one of them. */
  private static final int CALLS_PER_WORD = 3;

  private static final int WORDS_PER_CALL = 3;
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  private static final class Part {
    private final long[] words;
    private final long begunMillis;
    private long addedMillis;
    private long calls;

    Part(int words, long nowMillis) {
      this.words = new long[words];
      begunMillis = nowMillis;
    }

    void add(long call, long nowMillis) {
      long hash = call;
      for (int i = 0; i < WORDS_PER_CALL; i++) {
        hash = mixed(hash);
        words[placeOf(hash)] |= bitsOf(hash);
      }
      addedMillis = nowMillis;
      calls++;
    }

    boolean mayHave(long call) {
      long hash = call;
      for (int i = 0; i < WORDS_PER_CALL; i++) {
        hash = mixed(hash);
        if ((bitsOf(hash) & ~words[placeOf(hash)]) != 0) {
          return false;
        }
      }
      return true;
    }

    private int placeOf(long hash) {
      return (int) (((hash >>> 32) * words.length) >>> 32);
    }
  }

  private final ArrayDeque<Part> parts = new ArrayDeque<>();
  private final LongSupplier bytesMax;

  CallFilter(LongSupplier bytesMax) {
    this.bytesMax = bytesMax;
  }

  void add(long call, long nowMillis) {
    Part last = parts.peekLast();
    if (last == null
        || nowMillis - last.begunMillis > SenderMarks.KEEP_MILLIS
        || (last.calls >= (long) CALLS_PER_WORD * last.words.length
            && last.words.length < wordsMax())) {
      forgetOld(nowMillis);
      last =
          new Part(Math.clamp(last == null ? 0 : 2 * last.calls, WORDS_MIN, wordsMax()), nowMillis);
      parts.add(last);
    }
    last.add(call, nowMillis);
  }

  boolean mayHave(long call) {
    for (Part part : parts) {
      if (part.mayHave(call)) {
        return true;
      }
    }
    return false;
  }

  void forgetOld(long nowMillis) {
    parts.removeIf(part -> nowMillis - part.addedMillis > SenderMarks.KEEP_MILLIS);
  }

  long memoryBytes() {
    return parts.stream().mapToLong(part -> (long) Long.BYTES * part.words.length).sum();
  }

  /** Two parts of this size may be kept at once, beside the smaller ones that led up to them. */
  private int wordsMax() {
    return Math.clamp(bytesMax.getAsLong() / 3 / Long.BYTES, WORDS_MIN, WORDS_MAX);
  }

  private static long mixed(long value) {
    long product = (value + MIXER) * MIXER;
    product = (product ^ (product >>> 32)) * MIXER;
    return product ^ (product >>> 29);
  }

  /** A shift takes six bits of its distance. */
  private static long bitsOf(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }
}
