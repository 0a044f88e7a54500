package io.tidewater.transport;

import java.util.concurrent.locks.LockSupport;

/**
 * How long a busy thread lets events gather before its next round. Waking a thread costs more than
 * handling a message, and a thread that sleeps on a timer needs no waking. Thread-safe.
 */
public final class Pace {
  private volatile long roundNanos;

  /** Zero, the default, handles each event as it comes. */
  public void setRoundNanos(long nanos) {
    roundNanos = nanos;
  }

  public void awaitNextRound(long roundStartNanos) {
    long round = roundNanos;
    if (round > 0) {
      LockSupport.parkNanos(roundStartNanos + round - System.nanoTime());
    }
  }
}
