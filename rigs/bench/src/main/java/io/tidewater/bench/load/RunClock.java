package io.tidewater.bench.load;

import io.tidewater.bench.plan.Ticks;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** Time since a run's start, which every process knows as one moment on the wall clock. */
public final class RunClock {
  private final InstantSource wallClock;
  private final long startMillis;
  private final long startNanos;

  public RunClock(long startMillis) {
    this(InstantSource.system(), startMillis);
  }

  RunClock(InstantSource wallClock, long startMillis) {
    this.wallClock = wallClock;
    this.startMillis = startMillis;
    startNanos = startByWallClock();
  }

  private long startByWallClock() {
    // The two clocks cannot be read at once, so keep the closest of several pairs of readings.
    long start = Long.MAX_VALUE;
    for (int i = 0; i < 100; i++) {
      Instant wall = wallClock.instant();
      long nanos = System.nanoTime();
      start = Math.min(start, nanos + wall.until(Instant.ofEpochMilli(startMillis)).toNanos());
    }
    return start;
  }

  /** How far the wall clock has been set forward since this was made, or back if negative. */
  public long stepMillis() {
    return Math.round((startNanos - startByWallClock()) / 1e6);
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
