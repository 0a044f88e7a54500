package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.protocol.Delivery;
import java.util.List;

/**
 * How long a delivery's jobs may hold their slots for nothing, so that messages can be grouped. By
 * Little's law a delay takes as many slots as jobs start within it.
 */
final class Slack {
  static final int MILLIS_MAX = 35;

  /** Below this rate of the whole queue there is little to save, and nothing waits. */
  private static final long STARTS_PER_SECOND_MIN = 2_000;

  /** The delay may take one in so many of the free slots, and of the busy ones. */
  private static final int FREE_SLOTS_PER_SPENT = 8;

  private static final int BUSY_SLOTS_PER_SPENT = 50;

  /** And of the time for which jobs stand in line at their downstream. */
  private static final int LINE_MILLIS_PER_SPENT = 3;

  private Slack() {}

  static int millisOf(Taker taker, List<Delivery> jobs) {
    Pool pool = taker.pool();
    if (pool.key().polled() || taker.hasLimitedJob()) {
      return 0;
    }
    JobQueue queue = pool.queue();
    long millis =
        millisOf(
            queue.startsPerSecondInAll(),
            queue.startsPerSecond(),
            pool.freeSlots(),
            pool.running(),
            pool.line().millis());
    for (Delivery job : jobs) {
      millis = Math.min(millis, Math.min(job.leaseMillis(), job.maxRunMillis()) / 20);
    }
    return (int) millis;
  }

  static long millisOf(
      long startsInAll, long startsPerSecond, int freeSlots, int busySlots, long lineMillis) {
    int slots = freeSlots / FREE_SLOTS_PER_SPENT + busySlots / BUSY_SLOTS_PER_SPENT;
    return startsInAll < STARTS_PER_SECOND_MIN
        ? 0
        : Math.min(
            1_000L * slots / startsPerSecond + lineMillis / LINE_MILLIS_PER_SPENT, MILLIS_MAX);
  }
}
