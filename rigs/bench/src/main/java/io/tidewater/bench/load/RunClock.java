package io.tidewater.bench.load;

import io.tidewater.bench.plan.Ticks;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Time since a run's start, which every process knows as one moment on the wall clock. */
public final class RunClock {
  private final long startMillis;
  private final long startNanos;

  public RunClock(long startMillis) {
    this.startMillis = startMillis;
    // The two clocks cannot be read at once, so keep the closest of several pairs of readings.
    long start = Long.MAX_VALUE;
    for (int i = 0; i < 100; i++) {
      Instant wall = Instant.now();
      long nanos = System.nanoTime();
      start = Math.min(start, nanos + wall.until(Instant.ofEpochMilli(startMillis)).toNanos());
    }
    startNanos = start;
  }

  public long nanos() {
    return System.nanoTime() - startNanos;
  }

  public int ticks() {
    return (int) (nanos() / Ticks.NANOS);
  }

  public double seconds() {
    return nanos() / 1e9;
  }

  /** Rounded up, so that a queue that keeps to it is never early. */
  long wallMillisAt(double seconds) {
    return startMillis + (long) Math.ceil(seconds * 1_000);
  }

  public void sleepUntil(double seconds) throws InterruptedException {
    for (long left; (left = (long) (seconds * 1e9) - nanos()) > 0; ) {
      TimeUnit.NANOSECONDS.sleep(left);
    }
  }
}
