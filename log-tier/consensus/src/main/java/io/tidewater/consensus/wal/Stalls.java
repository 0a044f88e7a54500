package io.tidewater.consensus.wal;

import org.jspecify.annotations.Nullable;

/** Tells a disk that stalls again and again from one that was slow for one stretch. */
public final class Stalls {
  public static final long MILLIS_MIN = 60;

  private static final long GAP_MILLIS_MAX = 60_000;

  /** The disk counts as well again once so many stalls have failed to come. */
  private static final int MISSED_STALLS = 3;

  /** A shorter stall says nothing of when such long ones come. */
  private static final long LONG_MILLIS = 4 * MILLIS_MIN;

  private long lastMillis;
  private long lastEndMillis = -2 * GAP_MILLIS_MAX;
  private boolean wasQuickSince;
  private long repeatedMillis;
  private long expectedUntilMillis;

  void wrote(long tookMillis, long nowMillis) {
    long gapMillis = nowMillis - tookMillis - lastEndMillis;
    boolean repeats = gapMillis <= GAP_MILLIS_MAX;
    wasQuickSince |= tookMillis < MILLIS_MIN;
    if (tookMillis < (repeats && lastMillis >= LONG_MILLIS ? LONG_MILLIS : MILLIS_MIN)) {
      return;
    }
    if (repeats && wasQuickSince) {
      repeatedMillis = Math.min(tookMillis, lastMillis);
      expectedUntilMillis = Math.max(expectedUntilMillis, nowMillis + MISSED_STALLS * gapMillis);
    }
    wasQuickSince = false;
    lastMillis = tookMillis;
    lastEndMillis = nowMillis;
  }

  @Nullable Long repeatedMillis(long nowMillis) {
    return nowMillis < expectedUntilMillis ? repeatedMillis : null;
  }
}
