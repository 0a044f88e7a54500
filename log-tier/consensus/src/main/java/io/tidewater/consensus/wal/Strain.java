package io.tidewater.consensus.wal;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Penalty;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Tells when the disk is the limit: its writes are slow for long enough to reach the enqueues' p99.
 * Writing less then cures the symptom, so the verdict is held for a time, which doubles whenever
 * the disk turns out to be no better. The log's writer reports, and any thread may ask.
 */
public final class Strain {
  /** A shorter write leaves a commit under the floor at which a node counts as lagging. */
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** One long write is a hiccup, and counts for no more than this. */
  private static final long COUNTED_NANOS_MAX = 2 * SLOW_NANOS;

  private static final long EXCESS_NANOS_MAX = 3 * COUNTED_NANOS_MAX;

  /** Slow writes may take one part in so many of the time. */
  private static final int TOLERATED_PARTS = 100;

  private static final Penalty HOLD_NANOS =
      new Penalty(TimeUnit.SECONDS.toNanos(30), TimeUnit.MINUTES.toNanos(8));

  private final Clock clock;
  private final LongSupplier waitedForCoreNanos;
  private long lastWaitedNanos;
  private long waitReadAtNanos;
  private long lastEndNanos;
  private long excessNanos;
  private long holdNanos;
  private volatile long strainedUntilNanos;
  private final AtomicLong slowWrites = new AtomicLong();

  /** {@code waitedForCoreNanos} is the writer's total, and is read on its thread. */
  Strain(Clock clock, LongSupplier waitedForCoreNanos) {
    this.clock = clock;
    this.waitedForCoreNanos = waitedForCoreNanos;
    lastEndNanos = clock.monotonicNanos();
    waitReadAtNanos = lastEndNanos;
    strainedUntilNanos = lastEndNanos;
  }

  /** A write has just been synced. It may have waited for the one before, which does not count. */
  void wrote(long askedAtNanos) {
    long now = clock.monotonicNanos();
    long tookNanos = now - Math.max(askedAtNanos, lastEndNanos) - takeWaitForCore(now);
    excessNanos = Math.max(0, excessNanos - (now - lastEndNanos) / TOLERATED_PARTS);
    lastEndNanos = now;
    if (tookNanos < SLOW_NANOS) {
      return;
    }
    slowWrites.incrementAndGet();
    excessNanos = Math.min(EXCESS_NANOS_MAX, excessNanos + Math.min(tookNanos, COUNTED_NANOS_MAX));
    if (excessNanos == EXCESS_NANOS_MAX) {
      long wellNanos = now - strainedUntilNanos;
      if (wellNanos >= 0) {
        holdNanos = HOLD_NANOS.after(wellNanos < holdNanos ? holdNanos : 0);
      }
      strainedUntilNanos = now + holdNanos;
    }
  }

  /**
   * A writer that waits for a core is no sign of a slow disk. A reading takes some microseconds, so
   * there is one after each slow write, and otherwise only now and then.
   */
  private long takeWaitForCore(long now) {
    if (now - waitReadAtNanos < SLOW_NANOS) {
      return 0;
    }
    long before = lastWaitedNanos;
    lastWaitedNanos = waitedForCoreNanos.getAsLong();
    waitReadAtNanos = now;
    return lastWaitedNanos - before;
  }

  public boolean isStrained() {
    return clock.monotonicNanos() < strainedUntilNanos;
  }

  /** It grows with each slow write, so work beside the log can tell whether it was in the way. */
  public long slowWrites() {
    return slowWrites.get();
  }
}
