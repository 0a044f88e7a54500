package io.tidewater.client.core;

/**
 * How long a node has lately taken to answer. While all its answers are slow, a wait of that length
 * says nothing against it, and a probe for each would add to its load. See journal/beat-by-need.md.
 */
final class AnswerTime {
  private static final long REMEMBERED_MILLIS = 3_000;

  /** A link that loses packets holds up several answers in a row too, but seldom so many. */
  private static final int SAMPLES = 4;

  private final long[] samples = new long[SAMPLES];
  private int nextSample;
  private long sampledAtMillis = Long.MIN_VALUE / 2;

  /** Answers that end one pause come together, so only a call made since the last sample counts. */
  void note(long askedAtMillis, long nowMillis) {
    if (askedAtMillis >= sampledAtMillis) {
      samples[nextSample] = nowMillis - askedAtMillis;
      nextSample = (nextSample + 1) % SAMPLES;
      sampledAtMillis = nowMillis;
    }
  }

  /** As of that time: the quickest of the last samples, or 0 if they are old. */
  long millisAt(long atMillis) {
    long quickest = atMillis - sampledAtMillis > REMEMBERED_MILLIS ? 0 : Long.MAX_VALUE;
    for (long millis : samples) {
      quickest = Math.min(quickest, millis);
    }
    return quickest;
  }
}
