package io.tidewater.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs around each enqueue, on the caller's thread, as for tracing or metrics. */
@FunctionalInterface
public interface EnqueueHook {
  /**
   * Must call {@code next} once, with the job or a changed copy. Its future never fails: the
   * receipt says what happened.
   */
  CompletableFuture<Receipt> around(
      JobRequest job, Function<JobRequest, CompletableFuture<Receipt>> next);
}
