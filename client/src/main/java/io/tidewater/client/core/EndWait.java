package io.tidewater.client.core;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.ShardRequest.AwaitEnd;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A look-up that waits for its job to finish or die. It waits at the shard a second at a time, so a
 * caller that has gone leaves nothing there, and a silent leader is soon found out.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each step passes its failure on to the result.
final class EndWait {
  /** After this a wait at the shard gives way to a look-up, which finds the present leader. */
  static final long PATIENCE_MILLIS = AwaitEnd.WAIT_MILLIS_MAX + 500;

  final CompletableFuture<Optional<JobView>> result = new CompletableFuture<>();
  private final Scheduler scheduler;
  private final ShardCalls lookups;
  private final ShardCalls waits;
  private final String id;
  private final long untilMillis;
  private final Caller caller;

  EndWait(
      Scheduler scheduler,
      ShardCalls lookups,
      ShardCalls waits,
      String id,
      long waitMillis,
      Caller caller) {
    this.scheduler = scheduler;
    this.lookups = lookups;
    this.waits = waits;
    this.id = id;
    this.caller = caller;
    untilMillis = scheduler.now() + waitMillis;
  }

  void start(@Nullable String queue, @Nullable JobKey only) {
    // A slow read that began during the wait may be from before the job's end.
    boolean isLast = millisLeft() <= 0;
    then(lookups.lookUp(queue, id, true, only), job -> found(job, isLast));
  }

  private void found(Optional<JobView> job, boolean isLast) {
    if (isLast || job.isEmpty() || !isUnfinished(job.get())) {
      result.complete(job);
    } else if (millisLeft() > 0) {
      await(job.get().job().queue(), job.get().key());
    } else {
      start(job.get().job().queue(), job.get().key());
    }
  }

  private void await(String queue, JobKey key) {
    waits
        .ask(key.hash(), (request, shard) -> new AwaitEnd(request, shard, queue, key, millisLeft()))
        .whenComplete((page, failure) -> {
          if (failure == null && page.count() > 0 && millisLeft() > 0) {
            await(queue, key);
          } else {
            // By its key, so that no other job with its ID is taken for it.
            start(queue, key);
          }
        });
  }

  private static boolean isUnfinished(JobView job) {
    return job.end() == null && job.state() != JobView.State.DEAD;
  }

  private long millisLeft() {
    return caller.waits() ? untilMillis - scheduler.now() : 0;
  }

  private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
    step.thenAccept(next)
        .exceptionally(failure -> {
          result.completeExceptionally(failure);
          return null;
        });
  }
}
