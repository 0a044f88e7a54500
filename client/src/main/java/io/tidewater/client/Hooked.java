package io.tidewater.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Puts handlers inside a {@link HandlerHook}, if there is one. */
record Hooked(@Nullable HandlerHook hook) {
  Handler blocking(Handler handler) {
    if (hook == null) {
      return handler;
    }
    AsyncHandler hooked =
        async(job -> {
          handler.handle(job);
          return CompletableFuture.completedFuture(job);
        });
    return job -> {
      try {
        hooked.handle(job).toCompletableFuture().get();
      } catch (ExecutionException e) {
        if (e.getCause() instanceof Error error) {
          throw error;
        }
        throw e.getCause() instanceof Exception cause ? cause : e;
      }
    };
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller gets the stage itself.
  AsyncHandler async(AsyncHandler handler) {
    HandlerHook around = hook;
    if (around == null) {
      return handler;
    }
    return job -> {
      AtomicReference<@Nullable CompletionStage<?>> inner = new AtomicReference<>();
      CompletableFuture<?> outer =
          around
              .around(
                  job,
                  () -> {
                    CompletionStage<?> started = start(handler, job);
                    inner.set(started);
                    return started;
                  })
              .toCompletableFuture();
      // Cancelling a stage does not reach the one that it came from.
      outer.whenComplete((value, thrown) -> {
        if (outer.isCancelled() && inner.get() instanceof CompletableFuture<?> started) {
          started.cancel(true);
        }
      });
      return outer;
    };
  }

  private static CompletionStage<?> start(AsyncHandler handler, LeasedJob job) {
    try {
      return handler.handle(job);
    } catch (Throwable thrown) {
      return CompletableFuture.failedFuture(thrown);
    }
  }
}
