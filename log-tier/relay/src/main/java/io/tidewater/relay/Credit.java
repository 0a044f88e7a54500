package io.tidewater.relay;

import io.tidewater.protocol.Clock;

/** The bytes that a relay may send in one round without being asked. */
final class Credit {
  /** A dispatcher that is heard from, and grants nothing for this long, has no room. */
  private static final long AWAITED_MILLIS_MAX = 100;

  private static final long NOT_AWAITED = Long.MAX_VALUE;

  private final Clock clock;
  private long bytes;
  private long peakBytes;
  private long awaitedSinceMillis;

  /** The round's first grant is awaited. */
  Credit(Clock clock) {
    this.clock = clock;
    awaitedSinceMillis = clock.monotonicMillis();
  }

  boolean trySpend(int jobBytes) {
    boolean covers = jobBytes <= bytes;
    bytes -= covers ? jobBytes : 0;
    return covers;
  }

  void refund(int jobBytes) {
    bytes += jobBytes;
  }

  /** For a job that is not covered. Returns false if more credit is not to be expected. */
  boolean awaitMoreFor(int jobBytes) {
    // That a larger one is not covered does not mean that the dispatcher sees its credit as low.
    boolean isExpected = jobBytes <= peakBytes / 16;
    if (isExpected && !isAwaited()) {
      awaitedSinceMillis = clock.monotonicMillis();
    }
    return isExpected;
  }

  boolean isAwaited() {
    return awaitedSinceMillis != NOT_AWAITED;
  }

  /** Follows every word from the dispatcher, also one that grants nothing. */
  void grant(long moreBytes) {
    bytes += moreBytes;
    peakBytes = Math.max(peakBytes, bytes);
    if (moreBytes > 0) {
      awaitedSinceMillis = NOT_AWAITED;
    } else if (awaitedSinceMillis < clock.monotonicMillis() - AWAITED_MILLIS_MAX) {
      awaitedSinceMillis = NOT_AWAITED;
      peakBytes = bytes;
    }
  }
}
