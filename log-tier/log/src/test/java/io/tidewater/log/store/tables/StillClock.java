package io.tidewater.log.store.tables;

import io.tidewater.protocol.Clock;

/** A clock at which no time passes. */
public final class StillClock implements Clock {
  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public long monotonicNanos() {
    return 0;
  }
}
