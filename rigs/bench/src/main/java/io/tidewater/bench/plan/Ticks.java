package io.tidewater.bench.plan;

/** Times in a run are counts of 10 microseconds from its start, so that one fits in an int. */
public final class Ticks {
  public static final int PER_SECOND = 100_000;
  public static final int PER_MILLI = 100;
  public static final int NANOS = 10_000;
  public static final int NEVER = Integer.MAX_VALUE;

  private Ticks() {}

  /** Times beyond the range become {@link #NEVER}. */
  public static int ofSeconds(double seconds) {
    return (int) (seconds * PER_SECOND);
  }

  public static double toSeconds(int ticks) {
    return ticks / (double) PER_SECOND;
  }
}
