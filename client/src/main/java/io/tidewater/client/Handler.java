package io.tidewater.client;

/** Runs a job on a thread of its own. Returning completes the job, and throwing fails it. */
@FunctionalInterface
public interface Handler {
  /**
   * The thread is interrupted if the policy's {@code max_run_ms} passes, or the worker's grace.
   * Returning after that does not complete the job.
   *
   * @throws JobFailure to choose how the job is retried
   */
  void handle(LeasedJob job) throws Exception;
}
