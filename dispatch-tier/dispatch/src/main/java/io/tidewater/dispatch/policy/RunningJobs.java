package io.tidewater.dispatch.policy;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A pool's running jobs in order of their starts, with the one in the middle always at hand. */
final class RunningJobs<D extends Demand> {
  private final Map<Tier, int[]> byTier = new EnumMap<>(Tier.class);
  private int count;
  private int flows;
  private int catchingUp;
  private long finishes;
  private int countAtMedian;
  private @Nullable Run<D> newest;

  /** The first that {@link #visitStartedBefore} has not seen. */
  private @Nullable Run<D> unvisited;

  private @Nullable Run<D> median;
  private @Nullable Run<D> elder;
  private long medianFoundAt = Times.NEVER;

  int count() {
    return count;
  }

  int in(Tier tier) {
    int[] jobs = byTier.get(tier);
    return jobs == null ? 0 : jobs[0];
  }

  int shared() {
    return in(Tier.BACKLOG) + in(Tier.LIMITED) + in(Tier.SLOW) + in(Tier.HUNG);
  }

  /** How many types have a job running. */
  int flows() {
    return flows;
  }

  int catchingUp() {
    return catchingUp;
  }

  /** This and {@link #remove} follow the change in the flow's own count. */
  void add(Run<D> run) {
    run.finishesBefore = finishes;
    run.older = newest;
    if (newest != null) {
      newest.newer = run;
    }
    newest = run;
    unvisited = unvisited == null ? run : unvisited;
    flows += run.flow.conduct.running() == 1 ? 1 : 0;
    tally(run, 1);
  }

  void remove(Run<D> run) {
    if (run.older != null) {
      run.older.newer = run.newer;
    }
    if (run.newer != null) {
      run.newer.older = run.older;
    } else {
      newest = run.older;
    }
    unvisited = unvisited == run ? run.newer : unvisited;
    median = median == run ? run.newer : median;
    elder = elder == run ? run.newer : elder;
    run.older = null;
    run.newer = null;
    flows -= run.flow.conduct.running() == 0 ? 1 : 0;
    finishes++;
    tally(run, -1);
  }

  /** A job about as old as most. In a slowdown it started at the onset or later. */
  @Nullable Run<D> median(long now) {
    if (now - medianFoundAt >= Times.NOISE || count > countAtMedian + countAtMedian / 4) {
      medianFoundAt = now;
      countAtMedian = count;
      median = olderBy(newest, count / 2);
      elder = olderBy(median, count / 4);
    }
    return median == null ? newest : median;
  }

  /** Whether slots come back as they should: most jobs are in time, and others have ended since. */
  boolean areFlowing(long now) {
    Run<D> middle = median(now);
    boolean manyStuck = elder != null && elder.isOverdue(now - Times.LONG_RUN);
    return middle == null
        || (!manyStuck
            && !middle.isOverdue(now)
            && 4 * (finishes - middle.finishesBefore) >= count);
  }

  /** When the running jobs began, but for the oldest quarter, which may be stragglers. */
  long mostStartedAt(long now) {
    Run<D> middle = median(now);
    return elder != null ? elder.startedAt : middle != null ? middle.startedAt : now;
  }

  private @Nullable Run<D> olderBy(@Nullable Run<D> from, int places) {
    Run<D> run = from;
    for (int step = 0; step < places && run != null && run.older != null; step++) {
      run = run.older;
    }
    return run;
  }

  /** Each job is visited once. */
  void visitStartedBefore(long time, Consumer<Run<D>> visitor) {
    for (; unvisited != null && unvisited.startedAt < time; unvisited = unvisited.newer) {
      visitor.accept(unvisited);
    }
  }

  private void tally(Run<D> run, int change) {
    count += change;
    byTier.computeIfAbsent(run.tier, _ -> new int[1])[0] += change;
    catchingUp += run.caughtUp ? change : 0;
  }
}
