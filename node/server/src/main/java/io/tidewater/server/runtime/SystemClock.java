package io.tidewater.server.runtime;

import io.tidewater.protocol.Clock;

/** The machine's clocks. Monotonic time starts near zero, as it does in the simulator. */
public final class SystemClock implements Clock {
  private final long originNanos = System.nanoTime();

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long monotonicNanos() {
    return System.nanoTime() - originNanos;
  }
}
