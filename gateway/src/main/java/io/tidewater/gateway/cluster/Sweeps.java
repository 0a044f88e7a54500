package io.tidewater.gateway.cluster;

import io.tidewater.protocol.message.ShardRequest.Operation;
import io.tidewater.protocol.message.ShardRequest.Selection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * An operation on many jobs, run step by step. Its whole state is a cursor, so a caller can go on
 * with it at any node.
 *
 * @param ratePerSecond infinite for no limit
 */
public record Sweeps(
    Cluster cluster,
    Operation operation,
    Selection selection,
    boolean dryRun,
    double ratePerSecond) {
  private static final int STEP_JOBS_MAX = 1_000;

  /** The cursor is empty once nothing is left. */
  public record Progress(long count, String cursor) {}

  /** Runs until nothing is left or, after a step, {@code enough} says so. */
  public CompletableFuture<Progress> run(String cursor, BooleanSupplier enough) {
    CompletableFuture<Progress> result = new CompletableFuture<>();
    step(new Progress(0, cursor), System.nanoTime(), enough, result);
    return result;
  }

  private void step(
      Progress before,
      long startNanos,
      BooleanSupplier enough,
      CompletableFuture<Progress> result) {
    double rate = dryRun ? Double.POSITIVE_INFINITY : ratePerSecond;
    int limit = (int) Math.clamp(rate / 10, 1, STEP_JOBS_MAX);
    var _ =
        cluster
            .admin()
            .step(operation, selection, dryRun, limit, before.cursor())
            .thenAccept(page -> {
              Progress after =
                  new Progress(
                      before.count() + page.count(), Objects.requireNonNullElse(page.cursor(), ""));
              // Waiting before the reply keeps the rate across a caller's consecutive requests.
              long waitNanos =
                  (long) (after.count() * 1e9 / rate) - (System.nanoTime() - startNanos);
              CompletableFuture.delayedExecutor(
                      after.cursor().isEmpty() ? 0 : waitNanos, TimeUnit.NANOSECONDS, Runnable::run)
                  .execute(() -> {
                    if (after.cursor().isEmpty() || enough.getAsBoolean()) {
                      result.complete(after);
                    } else {
                      step(after, startNanos, enough, result);
                    }
                  });
            })
            .exceptionally(failure -> {
              result.completeExceptionally(failure);
              return null;
            });
  }
}
