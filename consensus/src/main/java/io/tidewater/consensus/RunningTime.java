package io.tidewater.consensus;

import io.tidewater.protocol.Clock;

/**
 * The time for which this node has been running its loop. A pause counts for little, so a node that
 * wakes from one hears from its peers before it takes their silence for a failure.
 */
final class RunningTime {
  private static final long STEP_MILLIS_MAX = 50;

  private final Clock clock;
  private long lastTickMillis;
  private long millis;

  RunningTime(Clock clock) {
    this.clock = clock;
    lastTickMillis = clock.monotonicMillis();
  }

  void tick() {
    long now = clock.monotonicMillis();
    millis += Math.min(now - lastTickMillis, STEP_MILLIS_MAX);
    lastTickMillis = now;
  }

  long millis() {
    return millis;
  }
}
