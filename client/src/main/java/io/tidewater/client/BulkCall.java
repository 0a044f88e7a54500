package io.tidewater.client;

import io.tidewater.client.core.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call of a {@link BulkHandler}. Its jobs have not started while it fills, so they can still be
 * cancelled or expire. It fills on the core's thread, and then runs on a handler's.
 */
final class BulkCall {
  /**
   * How long it waits for the other checks once one has its answer. A stopped shard must not hold
   * it up.
   */
  private static final long STRAGGLER_MILLIS = 500;

  private final Engine engine;
  private final Subscription subscription;
  private final BulkHandler handler;
  private final BiConsumer<Run, @Nullable Throwable> ended;
  private final List<Run> runs = new ArrayList<>();

  /**
   * @param ended is told once of each run, with what its handler threw, if anything
   */
  BulkCall(
      Engine engine,
      Subscription subscription,
      BulkHandler handler,
      BiConsumer<Run, @Nullable Throwable> ended) {
    this.engine = engine;
    this.subscription = subscription;
    this.handler = handler;
    this.ended = ended;
  }

  /** Gives how many it has. */
  int add(Run run) {
    runs.add(run);
    return runs.size();
  }

  /** Instead of {@link #perform}. */
  void giveBack() {
    keepOnly(run -> false);
  }

  void perform() {
    Throwable failure = null;
    try {
      awaitFresh();
      keepOnly(Run::beginLease);
      if (runs.stream().anyMatch(run -> run.lease.canExpire())) {
        awaitTelling();
        awaitFresh();
      }
      keepOnly(Run::joinCall);
      if (!runs.isEmpty()) {
        handler.handle(new ArrayList<>(runs.stream().map(run -> run.job).toList()));
      }
    } catch (Throwable thrown) {
      failure = thrown;
    }
    boolean wasInterrupted = Thread.interrupted();
    for (Run run : runs) {
      run.leaveCall(wasInterrupted);
      ended.accept(run, failure);
    }
  }

  private void awaitFresh() throws InterruptedException, ExecutionException {
    while (!runs.stream().allMatch(run -> subscription.isFresh(run.lease))) {
      List<Run> asked = List.copyOf(runs);
      List<CompletableFuture<Boolean>> checks =
          asked.stream().map(run -> new CompletableFuture<Boolean>()).toList();
      engine.run(() -> {
        for (int i = 0; i < asked.size(); i++) {
          subscription.check(asked.get(i).lease, checks.get(i)::complete);
        }
      });
      CompletableFuture<?>[] all = checks.toArray(CompletableFuture<?>[]::new);
      CompletableFuture.anyOf(all).get();
      CompletableFuture.allOf(all)
          .completeOnTimeout(null, STRAGGLER_MILLIS, TimeUnit.MILLISECONDS)
          .get();
      var answers = checks.iterator();
      keepOnly(run -> answers.next().getNow(false));
    }
  }

  /** The word leaves before the handler runs, since that may end the process. */
  private void awaitTelling() throws InterruptedException {
    List<Run> starting = List.copyOf(runs);
    CountDownLatch told = new CountDownLatch(1);
    engine.run(() -> {
      starting.forEach(run -> subscription.tellOfStart(run.lease));
      engine.afterWrite(told::countDown);
    });
    told.await();
  }

  /** Asks once about each run, in order. The others go back, or fail for a reason of their own. */
  private void keepOnly(Predicate<Run> stays) {
    List<Run> all = List.copyOf(runs);
    runs.clear();
    for (Run run : all) {
      if (stays.test(run)) {
        runs.add(run);
      } else {
        ended.accept(run, JobFailure.release());
      }
    }
  }
}
