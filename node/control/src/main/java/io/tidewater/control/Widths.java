package io.tidewater.control;

import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Seating;

/** How many dispatchers a queue needs for its jobs, its workers and their lag. */
final class Widths {
  /** A dispatcher keeps a connection to each shard that feeds it, and 20 heartbeats a second. */
  private static final int SHARDS_PER_DISPATCHER_MAX = 256;

  /** With so many times its usual workers, a dispatcher is relieved however few slots they have. */
  private static final int CROWDING_MAX = 10;

  /** The most dispatchers that a worker uses, however large it is. */
  private static final int SPREAD_MAX = 4;

  /** With so many workers for each dispatcher, chance alone shares their slots out evenly. */
  private static final int EVEN_WORKERS = 64;

  private static final double NARROWING_HEADROOM = 1.5;
  private static final long WATCH_BEFORE_NARROWING_MILLIS = 30_000;

  private Widths() {}

  static int widthFor(Draft draft, Survey survey, String queue) {
    long working =
        draft.members().stream().filter(member -> member.takesWork() && member.dispatch()).count();
    int shards = draft.shards().size();
    // A shard feeds one dispatcher for each queue, so any beyond the shards would idle.
    int limit = Math.clamp(working, 1, shards);
    QueueLoad each = survey.pacing().dispatcherLoad();
    Survey.Queue known = survey.queues().getOrDefault(queue, Survey.Queue.QUIET);
    long needed = Math.max(known.widthMin(), widthFor(known.load(), each, shards));
    int reach = reachOf(known.load(), shards, limit);
    int least = Math.min(rounded(needed, limit), reach);
    QueueLoad ample = known.load().times(NARROWING_HEADROOM);
    int most = rounded(Math.max(needed, widthFor(ample, each, shards)), limit);
    int width = Math.max(draft.widthOf(queue), least);
    return mayNarrow(survey) ? Math.min(width, most) : width;
  }

  /** A new leader of the control group knows no queue's load yet. */
  static boolean mayNarrow(Survey survey) {
    return survey.watchedMillis() >= WATCH_BEFORE_NARROWING_MILLIS;
  }

  /** See {@link Seating#spread}. It changes seldom, as each change moves every large worker. */
  static int spreadFor(Survey.Queue known, int width, Seating before) {
    boolean wasOne = before.isWide() && before.spread() == 1;
    if (known.load().workers() == 0 && before.isWide()) {
      return before.spread();
    }
    long enough = (long) width * (wasOne ? EVEN_WORKERS / 2 : EVEN_WORKERS);
    return width > 1 && known.load().workers() >= enough ? 1 : SPREAD_MAX;
  }

  /** A few large workers would have to go round any more dispatchers than they can sit at. */
  private static int reachOf(QueueLoad load, int shards, int limit) {
    boolean areLarge =
        load.workers() > 0
            && load.slots() / load.workers() >= SPREAD_MAX * Seating.SLOTS_A_DISPATCHER_MIN;
    long most =
        Math.max(SPREAD_MAX * load.workers(), Math.ceilDiv(shards, SHARDS_PER_DISPATCHER_MAX));
    int step = limit;
    while (areLarge && step > most) {
      step /= 2;
    }
    return step;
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
