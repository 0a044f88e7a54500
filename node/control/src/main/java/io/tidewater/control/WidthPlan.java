package io.tidewater.control;

import io.tidewater.protocol.ClusterMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives each queue as few dispatchers as its load needs, so that each has a large pool of slots.
 */
final class WidthPlan {

  /**
   * What makes another dispatcher worth while, in a cluster that has nodes to spare. With less,
   * each has too few slots to keep healthy types apart from slow ones.
   */
  static final double JOBS_PER_SECOND_MIN = 3_000;

  /** As on the smallest cluster, one dispatcher keeps up with the logs of three like nodes. */
  private static final int NODES_PER_DISPATCHER = 3;

  /** A dispatcher keeps a connection to each shard that feeds it, and 20 heartbeats a second. */
  private static final int SHARDS_PER_DISPATCHER_MAX = 256;

  private static final double NARROWING_HEADROOM = 1.5;
  private static final long WATCH_BEFORE_NARROWING_MILLIS = 30_000;

  private WidthPlan() {}

  static void plan(Draft draft, Survey survey) {
    List<ClusterMap.Member> working =
        draft.members().stream().filter(ClusterMap.Member::takesWork).toList();
    // A shard feeds one dispatcher for each queue, so any beyond the shards would idle.
    long limit =
        Math.min(
            working.stream().filter(ClusterMap.Member::dispatch).count(), draft.shards().size());
    Set<String> queues = new TreeSet<>(survey.queueRates().keySet());
    queues.addAll(draft.base().queueWidths().keySet());
    for (String queue : queues) {
      double rate = survey.queueRates().getOrDefault(queue, 0.0);
      int least = widthFor(rate, working.size(), draft.shards().size(), limit, survey.pacing());
      int most =
          widthFor(
              rate * NARROWING_HEADROOM,
              working.size(),
              draft.shards().size(),
              limit,
              survey.pacing());
      if (draft.widthOf(queue) < least) {
        draft.setWidth(queue, least);
      } else if (draft.widthOf(queue) > most
          && survey.watchedMillis() >= WATCH_BEFORE_NARROWING_MILLIS) {
        draft.setWidth(queue, most);
      }
    }
  }

  private static int widthFor(double rate, int nodes, int shards, long limit, Pacing pacing) {
    // Shards cannot be shared, so the busiest dispatcher takes a whole number of them.
    int shardsEach =
        Math.max(1, (int) Math.min(shards, shards * pacing.dispatcherRateMax() / rate));
    if (rate >= Heartbeats.BUSY_QUEUE_JOBS_PER_SECOND) {
      shardsEach = Math.min(shardsEach, SHARDS_PER_DISPATCHER_MAX);
    }
    long needed = Math.ceilDiv(shards, shardsEach);
    long useful = Math.min((long) (rate / JOBS_PER_SECOND_MIN), nodes / NODES_PER_DISPATCHER);
    long width = Math.max(needed, useful);
    // Once every node dispatches, each shard feeds its own, which is even and saves a hop.
    return Math.clamp(2 * width > limit && width > 1 ? limit : width, 1, (int) Math.max(1, limit));
  }
}
