package io.tidewater.server.node.load;

import io.tidewater.protocol.Clock;

final class ManualClock implements Clock {
  long nanos;

  @Override
  public long wallMillis() {
    return monotonicMillis();
  }

  @Override
  public long monotonicNanos() {
    return nanos;
  }
}
