package io.tidewater.log.store.files;

import io.tidewater.protocol.Clock;

/**
 * Spreads out a node's checkpoints. Each takes a moment of the log's thread to begin and to end,
 * and the log asks every shard to spill at once, so together they would hold up enqueues.
 */
public final class CheckpointPace {
  /** They get one part in so many of the thread. */
  private static final int PARTS = 16;

  /** The process may have been paused. */
  private static final long REST_NANOS_MAX = 200_000_000;

  private final Clock clock;
  private final PaymentTurn paymentTurn = new PaymentTurn();
  private long restUntilNanos;

  public CheckpointPace(Clock clock) {
    this.clock = clock;
    restUntilNanos = clock.monotonicNanos();
  }

  public PaymentTurn paymentTurn() {
    return paymentTurn;
  }

  public boolean isResting() {
    return clock.monotonicNanos() - restUntilNanos < 0;
  }

  /** Counts the work that began then, and has just ended. */
  public void workedSince(long startNanos) {
    long now = clock.monotonicNanos();
    long owedNanos = Math.max(0, restUntilNanos - now) + (PARTS - 1) * (now - startNanos);
    restUntilNanos = now + Math.min(owedNanos, REST_NANOS_MAX);
  }
}
