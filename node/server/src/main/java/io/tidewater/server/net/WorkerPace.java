package io.tidewater.server.net;

import io.tidewater.transport.Pace;

/**
 * Lengthens the rounds of the threads that serve workers, as far as the slack of every recent
 * delivery allows. Longer rounds put more jobs in each write. For the dispatcher's thread.
 */
final class WorkerPace {
  private static final long ROUND_NANOS_MAX = 3_000_000;

  /** A slot waits for about a round and a half between one job and the next. */
  private static final long ROUND_NANOS_PER_SLACK_MILLI = 600_000;

  private static final int TICKS_PER_REVIEW = 10;
  private static final int NO_DELIVERY = Integer.MAX_VALUE;

  private final Pace pace;
  private int slackMillisMin = NO_DELIVERY;
  private int ticks;

  WorkerPace(Pace pace) {
    this.pace = pace;
  }

  void delivered(int slackMillis) {
    slackMillisMin = Math.min(slackMillisMin, slackMillis);
  }

  void tick() {
    if (++ticks >= TICKS_PER_REVIEW) {
      long nanos = slackMillisMin == NO_DELIVERY ? 0 : slackMillisMin * ROUND_NANOS_PER_SLACK_MILLI;
      pace.limitRounds(Math.clamp(nanos, Pace.SERVER_ROUND_NANOS, ROUND_NANOS_MAX));
      pace.setCrowded(nanos >= ROUND_NANOS_MAX);
      slackMillisMin = NO_DELIVERY;
      ticks = 0;
    }
  }
}
