package io.tidewater.dispatch.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.platform.Component;

/**
 * The time for which a dispatcher has not been listening, because it lacked a core or was paused.
 * Runs are timed at the dispatcher, so this time would otherwise pass for the handlers'.
 */
public final class Lag {
  private static final long TICK = MILLISECONDS.toNanos(Component.TICK_MILLIS);

  private long awakeAt;
  private long total;
  private long stallEndedAt = Times.NEVER;

  /** Call it for each event. While jobs run, there is one at every tick. */
  public void isAwake(long now) {
    // A tick that is late by less than another is a loop's usual jitter.
    long missed = now - awakeAt > 2 * TICK ? now - awakeAt - TICK : 0;
    awakeAt = now;
    total += missed;
    stallEndedAt = missed > Times.BEHIND ? now : stallEndedAt;
  }

  /** Since the dispatcher started. */
  long total() {
    return total;
  }

  /** When it last woke from a gap long enough to empty a downstream's line, or to end leases. */
  long stallEndedAt() {
    return stallEndedAt;
  }
}
