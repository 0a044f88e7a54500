package io.tidewater.client;

import java.util.concurrent.CompletionStage;

/** Starts a job on the client's I/O thread, and so must not block. */
@FunctionalInterface
public interface AsyncHandler {
  /**
   * The job holds its slot until the stage ends, which completes or fails it. The stage is
   * cancelled where a blocking handler would be interrupted.
   */
  CompletionStage<?> handle(LeasedJob job) throws Exception;
}
