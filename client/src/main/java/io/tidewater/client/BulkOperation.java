package io.tidewater.client;

import io.tidewater.client.core.Caller;
import io.tidewater.client.core.Sweep;
import io.tidewater.client.core.SweepRun;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.access.Actions;
import io.tidewater.protocol.access.FinishedOperation;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An operation on many jobs. Set its options, then {@link #run} or {@link #start} it, once. It goes
 * in durable steps, so one that stops or fails leaves the rest untouched and can be repeated. It
 * changes no job that was enqueued, or died, after it began.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the caller through the result.
public final class BulkOperation {
  private static final int STEP_JOBS_MAX = 1_000;
  private static final int STEPS_PER_SECOND = 10;

  private final Engine engine;
  private final Operation operation;
  private final Selection selection;
  private final Caller caller;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final AtomicBoolean started = new AtomicBoolean();
  private final AtomicLong count = new AtomicLong();
  private final AtomicLong skipped = new AtomicLong();
  private @Nullable Instant bound;
  private boolean dryRun;
  private double ratePerSecond = Double.POSITIVE_INFINITY;
  private LongConsumer progress = total -> {};
  private volatile @Nullable String cursor;
  private volatile boolean stopping;
  private @Nullable SweepRun resting;
  private boolean hasEnded;

  BulkOperation(Engine engine, Operation operation, Selection selection, Caller caller) {
    this.caller = caller;
    this.engine = engine;
    this.operation = operation;
    this.selection = selection;
  }

  /** Counts the jobs that it would touch, and changes nothing. */
  public BulkOperation dryRun(boolean countOnly) {
    dryRun = countOnly;
    return this;
  }

  /** Touches at most this many jobs a second. By default there is no limit. */
  public BulkOperation rate(double jobsPerSecond) {
    if (!(jobsPerSecond > 0)) {
      throw new IllegalArgumentException("rate must be above 0, got " + jobsPerSecond);
    }
    ratePerSecond = jobsPerSecond;
    return this;
  }

  /**
   * Ends at this time, in place of asking the cluster for its own. Give an {@link Admin#bound}, so
   * that a second run spares what has come since the first.
   */
  public BulkOperation boundedAt(Instant time) {
    bound = time;
    return this;
  }

  /** Goes on from where an earlier run of the same operation stopped. */
  public BulkOperation from(@Nullable String earlierCursor) {
    cursor = earlierCursor;
    return this;
  }

  /** Is told the count after each step, on the client's I/O thread. */
  public BulkOperation onProgress(LongConsumer listener) {
    progress = listener;
    return this;
  }

  /** Runs it to the end, and returns the number of jobs. */
  public long run() {
    return engine.await(this::start);
  }

  /** The future gives the number of jobs, once it has ended or been stopped. */
  public CompletableFuture<Long> start() {
    Sweep whole = new Sweep(operation, selection, dryRun, caller);
    Sweep sweep = bound == null ? whole : whole.boundedAt(bound.toEpochMilli());
    if (started.compareAndSet(false, true)) {
      engine.run(() -> step(engine.core().sweepRun(sweep, cursor)));
    }
    return result;
  }

  /**
   * Ends it after the present step, with a failure if a shard has left a request unanswered. Safe
   * on any thread.
   */
  public void stop() {
    stopping = true;
    engine.run(() -> {
      if (resting != null) {
        end(resting);
      }
    });
  }

  /** Where to go on {@link #from}. Once the result is in, null means that nothing is left. */
  public @Nullable String cursor() {
    return cursor;
  }

  /** The number of jobs so far. Safe on any thread. */
  public long count() {
    return count.get();
  }

  /**
   * The dead letters that a redrive has left so far, as their IDs are in use or their payloads were
   * replaced.
   */
  public long skipped() {
    return skipped.get();
  }

  private void step(SweepRun sweep) {
    resting = null;
    if (hasEnded || result.isDone()) {
      return;
    }
    double rate = dryRun ? Double.POSITIVE_INFINITY : ratePerSecond;
    int limit = (int) Math.max(1, Math.min(STEP_JOBS_MAX, rate / STEPS_PER_SECOND));
    long startNanos = System.nanoTime();
    sweep
        .step(limit)
        .thenAccept(page -> {
          cursor = page.cursor();
          skipped.addAndGet(page.skipped());
          progress.accept(count.addAndGet(page.count()));
          if (cursor == null || stopping) {
            end(sweep);
          } else {
            long dueNanos = startNanos + (long) (page.count() * 1e9 / rate);
            resting = sweep;
            engine.after(dueNanos - System.nanoTime(), () -> step(sweep));
          }
        })
        .exceptionally(thrown -> {
          fail(thrown);
          return null;
        });
  }

  private void end(SweepRun sweep) {
    Throwable failure = sweep.failureIfStopped();
    if (failure == null) {
      report(null).thenRun(() -> result.complete(count()));
    } else {
      fail(failure);
    }
  }

  private void fail(Throwable thrown) {
    Throwable failure = partial(TidewaterException.translate(thrown));
    // A selection that cannot be sent may not be describable either, and the call must still end.
    CompletableFuture.completedFuture(failure)
        .thenCompose(this::report)
        .whenComplete((reported, trouble) -> result.completeExceptionally(failure));
  }

  private CompletableFuture<?> report(@Nullable Throwable failure) {
    resting = null;
    hasEnded = true;
    String success =
        dryRun ? FinishedOperation.DRY_RUN : cursor == null ? FinishedOperation.DONE : "stopped";
    return new Auditing(engine, caller)
        .report(Actions.of(operation, selection), success, count(), failure);
  }

  private Throwable partial(Throwable thrown) {
    return thrown instanceof TidewaterException e && count() > 0 && !dryRun
        ? new TidewaterException.Unknown(
            e.code(), e.getMessage() + ", after " + count() + " jobs", null)
        : thrown;
  }
}
