package io.tidewater.protocol;

/** Counts durations in buckets that end at 1, 2, 4 ms and so on. For one thread. */
public final class Histogram {
  /** The last has no end, and starts after more than two hours. */
  public static final int BUCKETS = 25;

  /** The counts since the node started. */
  public record Counts(long[] buckets, long sumMillis) {}

  private final long[] buckets = new long[BUCKETS];
  private long sumMillis;

  public static long endMillisOf(int bucket) {
    return 1L << bucket;
  }

  public void add(long millis, int times) {
    int bucket = millis <= 1 ? 0 : Long.SIZE - Long.numberOfLeadingZeros(millis - 1);
    buckets[Math.min(bucket, BUCKETS - 1)] += times;
    sumMillis += Math.max(0, millis) * times;
  }

  public Counts counts() {
    return new Counts(buckets.clone(), sumMillis);
  }
}
