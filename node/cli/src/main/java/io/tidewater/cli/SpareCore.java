package io.tidewater.cli;

import java.util.function.LongSupplier;

/**
 * Tells a thread that never sleeps whether it has a core to itself. Time that it did not run is
 * time that the node, a neighbour or a quota needed.
 */
final class SpareCore {
  private static final long WAIT_NANOS_ALLOWED = 500_000_000;

  /** Beyond that, it may wait for one part in so many of its time. */
  private static final int PARTS = 4;

  private final LongSupplier nowNanos;
  private final LongSupplier ranNanos;
  private final long startNanos;
  private final long ranAtStartNanos;
  private boolean lost;

  SpareCore(LongSupplier nowNanos, LongSupplier ranNanos) {
    this.nowNanos = nowNanos;
    this.ranNanos = ranNanos;
    startNanos = nowNanos.getAsLong();
    ranAtStartNanos = ranNanos.getAsLong();
  }

  /** Once false, it stays so. */
  boolean remains() {
    long elapsed = nowNanos.getAsLong() - startNanos;
    long waited = elapsed - (ranNanos.getAsLong() - ranAtStartNanos);
    lost |= waited > WAIT_NANOS_ALLOWED + elapsed / PARTS;
    return !lost;
  }
}
