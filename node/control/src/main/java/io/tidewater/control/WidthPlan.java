package io.tidewater.control;

import io.tidewater.protocol.QueueLoad;
import java.util.Set;
import java.util.TreeSet;

/** Gives each queue as many dispatchers as its jobs, its workers and their lag call for. */
final class WidthPlan {

  /** A dispatcher keeps a connection to each shard that feeds it, and 20 heartbeats a second. */
  private static final int SHARDS_PER_DISPATCHER_MAX = 256;

  /** With so many times its usual workers, a dispatcher is relieved however few slots they have. */
  private static final int CROWDING_MAX = 10;

  private static final double NARROWING_HEADROOM = 1.5;
  private static final long WATCH_BEFORE_NARROWING_MILLIS = 30_000;

  private WidthPlan() {}

  static void plan(Draft draft, Survey survey) {
    long working =
        draft.members().stream().filter(member -> member.takesWork() && member.dispatch()).count();
    int shards = draft.shards().size();
    // A shard feeds one dispatcher for each queue, so any beyond the shards would idle.
    int limit = Math.clamp(working, 1, shards);
    QueueLoad each = survey.pacing().dispatcherLoad();
    Set<String> queues = new TreeSet<>(survey.queues().keySet());
    queues.addAll(draft.base().queueWidths().keySet());
    for (String queue : queues) {
      Survey.Queue known = survey.queues().getOrDefault(queue, new Survey.Queue(QueueLoad.NONE, 1));
      long needed = Math.max(known.widthMin(), widthFor(known.load(), each, shards));
      int least = rounded(needed, limit);
      QueueLoad ample = known.load().times(NARROWING_HEADROOM);
      int most = rounded(Math.max(needed, widthFor(ample, each, shards)), limit);
      if (draft.widthOf(queue) < least) {
        draft.setWidth(queue, least);
      } else if (draft.widthOf(queue) > most
          && survey.watchedMillis() >= WATCH_BEFORE_NARROWING_MILLIS) {
        draft.setWidth(queue, most);
      }
    }
  }

  private static long widthFor(QueueLoad load, QueueLoad each, int shards) {
    long useful =
        Math.max(load.jobsPerSecond() / each.jobsPerSecond(), load.workers() / each.workers());
    long affordable = Math.min(useful, load.slots() / each.slots());
    long forWorkers = Math.ceilDiv(load.workers(), CROWDING_MAX * each.workers());
    long forShards =
        load.jobsPerSecond() < LoadMeter.BUSY_QUEUE_JOBS_PER_SECOND
            ? 1
            : Math.ceilDiv(shards, SHARDS_PER_DISPATCHER_MAX);
    return Math.max(affordable, Math.max(forWorkers, forShards));
  }

  /**
   * Up to the limit, or a half or a quarter of it and so on, since each change moves workers. At
   * the limit each shard feeds its own node, which is even and saves a hop.
   */
  private static int rounded(long width, int limit) {
    int step = limit;
    while (step > 1 && step / 2 >= Math.max(width, 1)) {
      step /= 2;
    }
    return step;
  }
}
