package io.tidewater.log.limits;

import io.tidewater.protocol.message.LimitMessage;

/** The starts that a rate has earned and no dispatcher holds. */
final class StartBucket {
  /** Starts that were not asked for are kept this long, which covers a request that is late. */
  private static final long DEPTH_MILLIS = 2 * LimitMessage.ASK_MILLIS;

  private double starts = 1;
  private double perMilli;
  private long filledAtMillis;

  StartBucket(long now) {
    filledAtMillis = now;
  }

  /**
   * Takes one dispatcher's starts, after adding those that it has returned.
   *
   * @param handedOut how many the dispatchers may still have, which adds to any burst
   * @param ahead how many others wait for a start, and are to get one first
   * @param takers how many share what there is
   */
  int take(double ratePerSecond, int returned, long handedOut, int ahead, int takers, long now) {
    perMilli = ratePerSecond / 1_000;
    double depth = perMilli * DEPTH_MILLIS;
    double room = 1 + Math.clamp(2 * depth - handedOut, 0, depth);
    starts = Math.min(starts + perMilli * (now - filledAtMillis) + returned, room);
    filledAtMillis = now;
    int taken =
        takers == 0 ? 0 : (int) Math.max(0, Math.min(starts - ahead, Math.ceil(depth / takers)));
    starts -= taken;
    return taken;
  }

  /** Whether a new bucket would allow no more than this one. */
  boolean mayBeForgotten(long now) {
    return now - filledAtMillis > 10 * DEPTH_MILLIS
        && starts + perMilli * (now - filledAtMillis) >= 1;
  }
}
