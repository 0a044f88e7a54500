package io.tidewater.client.core;

import io.tidewater.protocol.JobPage;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one bulk change. If a shard falls silent over a request, the run goes on through
 * those that answer. It then fails even if that shard returns, as its count may lack that request.
 */
public final class SweepRun {
  private final Sweeps sweeps;
  private final Sweep sweep;
  private @Nullable String cursor;
  private @Nullable Failure doubt;

  /** Whether to ask a shard if it answers before it is given work. A new bound has shown that. */
  private final boolean checksShards;

  private long checkedHash = -1;

  SweepRun(Sweeps sweeps, Sweep sweep, @Nullable String cursor) {
    this.sweeps = sweeps;
    this.sweep = sweep;
    this.cursor = cursor;
    checksShards = sweep.isBounded() || (sweep.needsBound() && cursor != null);
  }

  /** The page's cursor is null only once every shard is done. */
  public CompletableFuture<JobPage> step(int limit) {
    return sweeps
        .step(sweep, limit, cursor, sweep.changesJobs() ? this : null)
        .thenCompose(page -> {
          cursor = page.cursor();
          return cursor == null && doubt != null
              ? CompletableFuture.failedFuture(doubt)
              : CompletableFuture.completedFuture(page);
        });
  }

  /** What to fail with if the run is stopped now. */
  public @Nullable Failure failureIfStopped() {
    return doubt;
  }

  /** True once for each place at which the run enters a shard. */
  boolean isToCheck(long hash) {
    boolean isNew = hash != checkedHash;
    checkedHash = hash;
    return checksShards && isNew;
  }

  void noteUnanswered(Failure failure) {
    doubt = failure;
  }
}
