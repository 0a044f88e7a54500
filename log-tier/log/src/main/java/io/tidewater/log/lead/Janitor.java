package io.tidewater.log.lead;

import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Walks a shard's jobs in the background and removes, or mends, those that waste space. */
public final class Janitor {
  private static final int JOBS_PER_STEP = 4_096;
  private static final long REST_MILLIS = 500;

  private final ShardStore store;
  private final Proposals proposals;
  private final Consumer<JobRef> remedy;
  private final Sequences.Kind kind;
  private final Predicate<JobRef> isWaste;
  private final boolean stopsAtCleanStep;
  private long from;
  private long nextStepMillis;
  private boolean busy;

  /** One that {@code stopsAtCleanStep} keeps to the oldest jobs, where waste gathers first. */
  public Janitor(
      ShardStore store,
      Proposals proposals,
      Sequences.Kind kind,
      Predicate<JobRef> isWaste,
      Consumer<JobRef> remedy,
      boolean stopsAtCleanStep) {
    this.store = store;
    this.proposals = proposals;
    this.remedy = remedy;
    this.kind = kind;
    this.isWaste = isWaste;
    this.stopsAtCleanStep = stopsAtCleanStep;
  }

  /** Takes the next step if one is due, and runs the action if that step ends a whole walk. */
  public void tick(Runnable walked) {
    if (busy || store.nowMillis() < nextStepMillis) {
      return;
    }
    busy = true;
    long[] candidates = new Sequences(store).list(kind, from, Long.MAX_VALUE, JOBS_PER_STEP);
    new StoreReads(store)
        .find(
            candidates,
            jobs -> {
              List<JobRef> waste = jobs.values().stream().filter(isWaste).toList();
              waste.forEach(remedy);
              boolean ended = candidates.length < JOBS_PER_STEP;
              from =
                  ended || (stopsAtCleanStep && waste.isEmpty())
                      ? 0
                      : candidates[candidates.length - 1] + 1;
              if (ended || waste.isEmpty()) {
                nextStepMillis = store.nowMillis() + (kind == Sequences.Kind.ALL ? 0 : REST_MILLIS);
              }
              if (ended) {
                walked.run();
              }
              if (waste.isEmpty()) {
                busy = false;
              } else {
                proposals.afterCommit(() -> busy = false);
              }
            });
  }
}
