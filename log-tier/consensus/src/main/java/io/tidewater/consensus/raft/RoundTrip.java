package io.tidewater.consensus.raft;

import io.tidewater.protocol.Clock;

/** How long a follower takes to put entries on its disk and say so. It times one send at a time. */
final class RoundTrip {
  private static final int SAMPLES_AVERAGED = 8;

  private final Clock clock;
  private long usualNanos;
  private long timedIndex;
  private long timedFromNanos;
  private long lastIndex;
  private long lastSentNanos;

  RoundTrip(Clock clock) {
    this.clock = clock;
  }

  void sent(long index) {
    lastIndex = index;
    lastSentNanos = clock.monotonicNanos();
    if (timedIndex == 0) {
      timedIndex = index;
      timedFromNanos = lastSentNanos;
    }
  }

  void durable(long index) {
    if (timedIndex != 0 && index >= timedIndex) {
      usualNanos += (clock.monotonicNanos() - timedFromNanos - usualNanos) / SAMPLES_AVERAGED;
      timedIndex = index < lastIndex ? lastIndex : 0;
      timedFromNanos = lastSentNanos;
    }
  }

  /** What was sent may never be answered. */
  void abandon() {
    timedIndex = 0;
  }

  long usualNanos() {
    return usualNanos;
  }

  /** The length of the present wait, or 0. */
  long waitedNanos() {
    return timedIndex == 0 ? 0 : clock.monotonicNanos() - timedFromNanos;
  }
}
