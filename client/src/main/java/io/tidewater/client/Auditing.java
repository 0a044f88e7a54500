package io.tidewater.client;

import static io.tidewater.protocol.access.FinishedOperation.DONE;

import io.tidewater.client.core.Caller;
import io.tidewater.protocol.access.FinishedOperation;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Has each finished operation logged once, however many requests and nodes it took. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the caller through the result.
record Auditing(Engine engine, Caller caller) {
  private static final long WAIT_MILLIS_MAX = 1_000;

  interface Work<T> {
    T run() throws IOException;
  }

  <T> CompletableFuture<T> after(
      String action, CompletableFuture<T> work, ToLongFunction<T> count) {
    var result = new CompletableFuture<T>();
    work.whenComplete((value, failure) ->
        report(action, DONE, failure == null ? count.applyAsLong(value) : 0, failure)
            .thenRun(() -> {
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(causeOf(failure));
              }
            }));
    return result;
  }

  /** Blocking. */
  <T> T run(String action, String success, Work<T> work, LongSupplier count) throws IOException {
    T result;
    try {
      result = work.run();
    } catch (IOException | RuntimeException e) {
      report(action, success, count.getAsLong(), e).join();
      throw e;
    }
    report(action, success, count.getAsLong(), null).join();
    return result;
  }

  /** It never fails. Waiting for it keeps a program that ends at once from losing the line. */
  CompletableFuture<?> report(
      String action, String success, long count, @Nullable Throwable failure) {
    String outcome =
        failure == null
            ? success
            : causeOf(failure) instanceof TidewaterException e ? e.code() : "failed";
    var finished = new FinishedOperation(action, outcome, count);
    Consumer<FinishedOperation> auditor = caller.auditor();
    if (auditor != null) {
      auditor.accept(finished);
      return CompletableFuture.completedFuture(true);
    }
    var logged = new CompletableFuture<Boolean>();
    engine
        .call(core -> core.report(finished, () -> !logged.isDone()))
        .whenComplete((reply, trouble) -> logged.complete(true));
    return logged.completeOnTimeout(false, WAIT_MILLIS_MAX, TimeUnit.MILLISECONDS);
  }

  private static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
