package io.tidewater.client;

import io.tidewater.client.core.Failure;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.BatchHandle;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds a batch's parts, and numbers them. Code that runs again, and adds the same parts in the same
 * order to a final job with the same ID, fills the same batch. For one thread.
 */
public final class BatchWriter {
  /** So many parts may await their answers, after which {@link #add} waits for the oldest. */
  private static final int UNANSWERED_MAX = 8_192;

  private final Tidewater client;
  private final Engine engine;
  private final Receipt finalJob;
  private final String handle;
  private final BatchHandle batch;
  private final ArrayDeque<CompletableFuture<Receipt>> unanswered = new ArrayDeque<>();
  private int parts;

  /** It stays, so that no later call can pass over a part that may be missing. */
  private @Nullable RuntimeException failure;

  BatchWriter(Tidewater client, Engine engine, Receipt finalJob) {
    if (finalJob.batch() == null) {
      throw new TidewaterException.NotDone(
          Failure.INVALID, "id is held by a job that has no parts");
    }
    this.client = client;
    this.engine = engine;
    this.finalJob = finalJob;
    handle = finalJob.batch();
    batch = parse(handle);
  }

  static BatchHandle parse(String handle) {
    BatchHandle batch = BatchHandle.parse(handle);
    if (batch == null) {
      throw new TidewaterException.NotDone(Failure.INVALID, BatchHandle.MALFORMED);
    }
    return batch;
  }

  public String handle() {
    return handle;
  }

  public Receipt finalJob() {
    return finalJob;
  }

  /** Sends the next part, and returns its number. It throws if an earlier one was not saved. */
  public int add(JobRequest part) {
    awaitAllBut(UNANSWERED_MAX);
    unanswered.add(keepingFailure(() -> client.enqueueAsync(part.partOf(batch, handle, parts))));
    return parts++;
  }

  /** Adds a part that is the final job of a batch of its own. Waits until that is saved. */
  public BatchWriter addBatch(JobRequest finalJobOfPart) {
    return keepingFailure(() -> client.batch(finalJobOfPart.partOf(batch, handle, parts++)));
  }

  /**
   * Waits until every part is saved, and then gives the batch its count if it has none. Without
   * this an open batch only times out, so code that fails halfway does not start the final job.
   *
   * @throws TidewaterException also if the batch has another count
   */
  public void finish() {
    awaitAllBut(0);
    if (batch.parts() == Awaits.OPEN) {
      engine.await(() -> engine.call(core -> core.closeBatch(batch, parts)));
    } else if (batch.parts() != parts) {
      throw new TidewaterException.NotDone(
          Failure.INVALID,
          "the batch has " + batch.parts() + " parts, but " + parts + " were added");
    }
  }

  private void awaitAllBut(int count) {
    throwAnyFailure();
    while (unanswered.size() > count) {
      keepingFailure(() -> engine.await(unanswered.remove()::copy).orThrow());
    }
  }

  private <T> T keepingFailure(Supplier<T> step) {
    throwAnyFailure();
    try {
      return step.get();
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  private void throwAnyFailure() {
    if (failure != null) {
      throw failure;
    }
  }
}
