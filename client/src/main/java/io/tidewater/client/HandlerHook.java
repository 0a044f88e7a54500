package io.tidewater.client;

import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/** Runs around each handler, on the handler's thread, as for tracing or metrics. */
@FunctionalInterface
public interface HandlerHook {
  /**
   * {@code next} calls the handler, and gives a stage that ends as the handler does, so it never
   * throws. The stage that the hook returns decides the job.
   */
  CompletionStage<?> around(LeasedJob job, Supplier<CompletionStage<?>> next);
}
