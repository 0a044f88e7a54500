package io.tidewater.log.limits;

import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.LimitMessage.Want;

/** The starts that a rate has earned and no dispatcher holds. */
final class StartBucket {
  /** Starts that were not asked for are kept this long, which covers a request that is late. */
  private static final long DEPTH_MILLIS = 2 * LimitMessage.ASK_MILLIS;

  /** As long as it takes to earn all that a bucket and its dispatchers can have saved up. */
  static final long SAVINGS_MILLIS = 2 * DEPTH_MILLIS;

  private final StartWindow window = new StartWindow();
  private double starts;
  private double perMilli;
  private long filledAtMillis;

  /** It has {@code starts}, at most 1, at {@code fromMillis}, and gives none before then. */
  StartBucket(double starts, long fromMillis) {
    this.starts = starts;
    filledAtMillis = fromMillis;
  }

  /**
   * Takes one dispatcher's starts, after adding those that it has returned.
   *
   * @param handedOut how many the dispatchers may still have, which adds to any burst
   * @param ahead how many others wait for a start, and are to get one first
   * @param takers how many share what there is
   */
  int take(
      double ratePerSecond,
      long holder,
      Want want,
      long handedOut,
      int ahead,
      int takers,
      long now) {
    window.setRate(ratePerSecond);
    settle(holder, want, now);
    perMilli = ratePerSecond / 1_000;
    if (now < filledAtMillis) {
      return 0;
    }
    double depth = perMilli * DEPTH_MILLIS;
    double room = 1 + Math.clamp(2 * depth - handedOut, 0, depth);
    starts = Math.min(starts + perMilli * (now - filledAtMillis), room);
    filledAtMillis = now;
    double free = Math.min(starts, (double) window.room(now)) - ahead;
    int taken = takers == 0 ? 0 : (int) Math.max(0, Math.min(free, Math.ceil(depth / takers)));
    starts -= taken;
    window.hand(holder, taken, now);
    return taken;
  }

  /** Takes back the starts that a dispatcher has not used. */
  void settle(long holder, Want want, long now) {
    window.settle(holder, want.keptStarts(), want.unusedStarts(), now);
    if (now >= filledAtMillis) {
      starts += want.unusedStarts();
    }
  }

  /** Drops what it has saved up. The starts that it has handed out still count. */
  void emptyUntil(long millis) {
    starts = 0;
    filledAtMillis = millis;
  }

  /** An earlier issuer stopped at that time, and its last answers may be on their way. */
  void succeed(long endMillis, int dispatchers) {
    window.inherit(dispatchers, endMillis + LimitMessage.STARTS_LAST_MILLIS_MAX);
  }

  /** Whether a new bucket would allow no more than this one. */
  boolean mayBeForgotten(long now) {
    return now - filledAtMillis > 10 * DEPTH_MILLIS
        && starts + perMilli * (now - filledAtMillis) >= 1
        && window.isEmpty(now);
  }
}
