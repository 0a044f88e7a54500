package io.tidewater.server.runtime;

import java.util.concurrent.TimeUnit;

/** How long workers may go unread, by the slack of every recent delivery. */
public final class WorkerSlack {
  private static final int TICKS_PER_REVIEW = 10;
  private static final int NO_DELIVERY = Integer.MAX_VALUE;

  private volatile long harmlessNanos;
  private int millisMin = NO_DELIVERY;
  private int ticks;

  /** For the dispatcher's thread, as is {@link #tick}. */
  public void delivered(int slackMillis) {
    millisMin = Math.min(millisMin, slackMillis);
  }

  public void tick() {
    if (++ticks >= TICKS_PER_REVIEW) {
      // Workers spend it too, by reporting their completions together.
      harmlessNanos = millisMin == NO_DELIVERY ? 0 : TimeUnit.MILLISECONDS.toNanos(millisMin) / 2;
      millisMin = NO_DELIVERY;
      ticks = 0;
    }
  }

  long harmlessNanos() {
    return harmlessNanos;
  }
}
