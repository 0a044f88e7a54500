package io.tidewater.control;

/** Turns readings of {@link Tiers#intake} into a rate. */
final class IntakeMeter {
  private static final long SAMPLE_MILLIS_MIN = 500;

  private long count;
  private long readAtMillis;
  private long perSecond;

  IntakeMeter(long nowMillis) {
    readAtMillis = nowMillis;
  }

  long perSecond(long newCount, long nowMillis) {
    if (nowMillis - readAtMillis >= SAMPLE_MILLIS_MIN) {
      perSecond = (newCount - count) * 1_000 / (nowMillis - readAtMillis);
      count = newCount;
      readAtMillis = nowMillis;
    }
    return perSecond;
  }
}
