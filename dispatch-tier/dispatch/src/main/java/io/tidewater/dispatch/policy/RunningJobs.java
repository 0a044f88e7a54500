package io.tidewater.dispatch.policy;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A pool's running jobs in order of their starts, with the one in the middle always at hand. */
final class RunningJobs<D extends Demand> {
  /** Up to one job in so many may be a straggler, so it takes more than that to tell anything. */
  private static final int STRAGGLER_SHARE = 4;

  /** A job's place in the order. {@link Run} extends it, so that a step costs one cache miss. */
  static class Link<D extends Demand> {
    private long serial;
    private long finishesBefore;
    private @Nullable Run<D> older;
    private @Nullable Run<D> newer;
  }

  /** Follows one rank, which each start or end moves by a place at most. */
  private final class Cursor {
    private @Nullable Run<D> at;
    private int olderJobs;

    @Nullable Run<D> seek(int rank) {
      Run<D> run = at;
      if (run == null) {
        run = newest;
        olderJobs = count - 1;
      }
      for (; run != null && olderJobs != rank; olderJobs += Integer.signum(rank - olderJobs)) {
        run = olderJobs < rank ? link(run).newer : link(run).older;
      }
      at = run;
      return run;
    }

    void removing(Link<D> job) {
      if (job == at) {
        at = job.newer;
      } else if (at != null && job.serial < link(at).serial) {
        olderJobs--;
      }
    }
  }

  private final int[] byTier = new int[Tier.ALL.size()];
  private final Cursor median = new Cursor();
  private final Cursor elder = new Cursor();
  private int count;
  private int flows;
  private long finishes;
  private @Nullable Run<D> newest;

  /** The first that {@link #visitStartedBefore} has not seen. */
  private @Nullable Run<D> unvisited;

  int count() {
    return count;
  }

  @SuppressWarnings("EnumOrdinal")
  int in(Tier tier) {
    return byTier[tier.ordinal()];
  }

  int shared() {
    return in(Tier.CATCHING_UP)
        + in(Tier.BACKLOG)
        + in(Tier.LIMITED)
        + in(Tier.SLOW)
        + in(Tier.HUNG);
  }

  /** The jobs that were expected back on time when they started. */
  int orderly() {
    return in(Tier.PROVEN) + in(Tier.CATCHING_UP) + in(Tier.LONG) + in(Tier.BACKLOG);
  }

  /** How many types have a job running. */
  int flows() {
    return flows;
  }

  /** This and {@link #remove} follow the change in the flow's own count. */
  void add(Run<D> run) {
    Link<D> job = run;
    job.serial = finishes + count;
    job.finishesBefore = finishes;
    job.older = newest;
    if (newest != null) {
      link(newest).newer = run;
    }
    newest = run;
    unvisited = unvisited == null ? run : unvisited;
    flows += run.flow().conduct().running() == 1 ? 1 : 0;
    tally(run, 1);
  }

  void remove(Run<D> run) {
    Link<D> job = run;
    median.removing(job);
    elder.removing(job);
    if (job.older != null) {
      link(job.older).newer = job.newer;
    }
    if (job.newer != null) {
      link(job.newer).older = job.older;
    } else {
      newest = job.older;
    }
    unvisited = unvisited == run ? job.newer : unvisited;
    job.older = null;
    job.newer = null;
    flows -= run.flow().conduct().running() == 0 ? 1 : 0;
    finishes++;
    tally(run, -1);
  }

  /** Whether slots come back as they should: most jobs are in time, and others have ended since. */
  boolean areFlowing(long now) {
    return count == 0
        || (!elder().isOverdue(now - Times.LONG_RUN)
            && !median().isOverdue(now)
            && STRAGGLER_SHARE * (finishes - link(median()).finishesBefore) >= count);
  }

  /** When the running jobs began, but for the stragglers. */
  long mostStartedAt(long now) {
    return count == 0 ? now : elder().startedAt();
  }

  long medianAge(long now) {
    return count == 0 ? 0 : now - median().startedAt();
  }

  /** That of the type whose job is about as old as most; null if none runs. */
  @Nullable Conduct typicalConduct() {
    return count == 0 ? null : median().flow().conduct();
  }

  /** Each job is visited once. */
  void visitStartedBefore(long time, Consumer<Run<D>> visitor) {
    for (; unvisited != null && unvisited.startedAt() < time; unvisited = link(unvisited).newer) {
      visitor.accept(unvisited);
    }
  }

  private Run<D> median() {
    return Objects.requireNonNull(median.seek((count - 1) / 2));
  }

  private Run<D> elder() {
    return Objects.requireNonNull(elder.seek(count / STRAGGLER_SHARE));
  }

  private Link<D> link(Run<D> run) {
    return run;
  }

  @SuppressWarnings("EnumOrdinal")
  private void tally(Run<D> run, int change) {
    count += change;
    byTier[run.tier().ordinal()] += change;
  }
}
