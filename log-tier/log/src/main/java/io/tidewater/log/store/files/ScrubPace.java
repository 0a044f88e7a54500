package io.tidewater.log.store.files;

import io.tidewater.protocol.Clock;

/** One budget for the scrubs of all a node's replicas, which take turns at it. */
public final class ScrubPace {
  private static final long BYTES_PER_MILLI = 4_000;
  private static final long TURN_MILLIS_MIN = 25;

  private final Clock clock;
  private long spentUntilMillis = Long.MIN_VALUE;

  public ScrubPace(Clock clock) {
    this.clock = clock;
  }

  /** Counts what a replica has just read, and returns when it may go on. */
  public long nextTurnAfter(long bytes) {
    spentUntilMillis =
        Math.max(spentUntilMillis, clock.monotonicMillis())
            + Math.max(TURN_MILLIS_MIN, bytes / BYTES_PER_MILLI);
    return spentUntilMillis;
  }
}
