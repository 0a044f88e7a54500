package io.tidewater.client;

import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.protocol.Outcome;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a worker's handlers for the jobs that its subscription starts. */
final class Runs implements Subscription.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  /** A handler of either kind. */
  sealed interface Action {}

  record Blocking(Handler handler) implements Action {}

  record Async(AsyncHandler handler) implements Action {}

  private final Engine engine;
  private final Function<String, @Nullable Action> actions;
  private final Executor executor;
  private final Worker.@Nullable Listener listener;
  private final Map<Lease, Thread> threads = new ConcurrentHashMap<>();
  private @Nullable Subscription subscription;

  Runs(
      Engine engine,
      Function<String, @Nullable Action> actions,
      Executor executor,
      Worker.@Nullable Listener listener) {
    this.engine = engine;
    this.actions = actions;
    this.executor = executor;
    this.listener = listener;
  }

  /** Only on the core's thread, as is {@link #subscription}. */
  Subscription subscribe(Demand demand) {
    subscription = engine.core().subscribe(demand, this);
    return subscription;
  }

  Subscription subscription() {
    return Objects.requireNonNull(subscription);
  }

  void interruptAll() {
    threads.keySet().forEach(this::interrupt);
  }

  @Override
  public void start(Lease lease) {
    LeasedJob job = new LeasedJob(lease);
    Action action = actions.apply(job.type());
    try {
      if (action instanceof Async async) {
        job.expand();
        async.handler.handle(job).whenComplete((value, thrown) -> finish(lease, thrown));
      } else if (action instanceof Blocking blocking) {
        executor.execute(() -> finish(lease, run(blocking.handler, job, lease)));
      } else {
        finish(lease, JobFailure.release());
      }
    } catch (Throwable thrown) {
      finish(lease, thrown);
    }
  }

  @Override
  public void overran(Lease lease) {
    interrupt(lease);
  }

  @Override
  public void putOff(String reason) {
    LOG.warn("A dispatcher has put this worker off: {}", reason);
  }

  @Override
  public void confirmed(Lease lease, Outcome outcome, Outcome.Status status) {
    try {
      if (listener != null) {
        listener.confirmed(new LeasedJob(lease), outcome.action(), status);
      }
    } catch (RuntimeException e) {
      LOG.warn("A worker's listener failed", e);
    }
  }

  private @Nullable Throwable run(Handler handler, LeasedJob job, Lease lease) {
    threads.put(lease, Thread.currentThread());
    try {
      job.expand();
      handler.handle(job);
      return null;
    } catch (Throwable thrown) {
      return thrown;
    } finally {
      threads.remove(lease);
      // An interrupt meant for this job must not reach the next one on a pooled thread.
      Thread.interrupted();
    }
  }

  /** The map's lock on the entry keeps the thread from moving on to another job meanwhile. */
  private void interrupt(Lease lease) {
    threads.computeIfPresent(
        lease,
        (key, thread) -> {
          thread.interrupt();
          return thread;
        });
  }

  private void finish(Lease lease, @Nullable Throwable thrown) {
    Throwable cause =
        thrown instanceof CompletionException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    if (cause == null) {
      engine.run(
          () -> subscription().finish(lease, Outcome.Action.COMPLETE, "", Outcome.BY_POLICY));
      return;
    }
    JobFailure failure =
        cause instanceof JobFailure chosen ? chosen : JobFailure.retry(describe(cause));
    String error = String.valueOf(failure.getMessage());
    engine.run(
        () -> subscription().finish(lease, failure.action(), error, failure.retryInMillis()));
  }

  /** The error is kept with the job rather than logged, since it may quote the payload. */
  private static String describe(Throwable thrown) {
    StringWriter text = new StringWriter();
    thrown.printStackTrace(new PrintWriter(text));
    return text.toString().strip();
  }
}
