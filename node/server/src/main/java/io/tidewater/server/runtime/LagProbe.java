package io.tidewater.server.runtime;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Times an empty message on the way that a worker's takes: an I/O thread, the dispatcher's, and the
 * main one. It counts from when the message was due, so that a frozen process shows too.
 */
public final class LagProbe {
  /** At random within this, so as not to keep step with whatever rations the CPU. */
  private static final long GAP_NANOS_MAX = 80_000_000;

  private final Loops loops;
  private final LongConsumer lagged;
  private boolean underWay;

  /** {@code lagged} is given nanoseconds, on the main loop. */
  public LagProbe(Loops loops, LongConsumer lagged) {
    this.loops = loops;
    this.lagged = lagged;
  }

  /** Sends one off, unless the last has yet to arrive. For the main loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task only hands on.
  public void send() {
    if (!underWay) {
      underWay = true;
      long gapNanos = ThreadLocalRandom.current().nextLong(GAP_NANOS_MAX);
      long dueNanos = System.nanoTime() + gapNanos;
      Runnable arrive =
          () -> {
            underWay = false;
            // A node that lets messages gather on purpose is not slow.
            long pacedNanos = loops.dispatch().beatNanos();
            lagged.accept(Math.max(0, System.nanoTime() - dueNanos - pacedNanos));
          };
      loops
          .front()
          .group()
          .schedule(
              () -> loops.dispatch().executeDraining(() -> loops.main().execute(arrive)),
              gapNanos,
              TimeUnit.NANOSECONDS);
    }
  }
}
