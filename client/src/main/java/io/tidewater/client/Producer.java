package io.tidewater.client;

import io.tidewater.client.core.Caller;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Origin;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compresses jobs on their callers' threads, hands them to the core, and bounds the bytes that
 * await an answer.
 */
final class Producer {
  private final Engine engine;
  private final int bufferBytes;
  private final boolean compression;
  private final Semaphore room;

  Producer(Engine engine, int bufferBytes, boolean compression) {
    this.compression = compression;
    this.engine = engine;
    this.bufferBytes = bufferBytes;
    room = new Semaphore(bufferBytes, /* fair= */ true);
  }

  /** Waits for room, except on the I/O thread, which is the one that makes room. */
  CompletableFuture<Receipt> submitWithinBound(NewJob given, JobId id) {
    id.sending(given.id());
    NewJob job = prepare(given, compression);
    int bytes = engine.isOwnThread() ? 0 : Math.min(ClientCore.bytesOf(job), bufferBytes);
    try {
      if (bytes > 0) {
        room.acquire(bytes);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidewaterException.NotDone("interrupted", "the wait for room was interrupted");
    }
    CompletableFuture<Receipt> result = new CompletableFuture<>();
    Hearing hearing =
        receipt -> {
          room.release(bytes);
          result.complete(receipt);
        };
    engine.run(() -> {
      ClientCore core = engine.core();
      core.enqueue(
          OrderedId.isUnnamed(job.id()) ? job.withId(id.choose(() -> core.newIdFor(job))) : job,
          hearing);
    });
    return result;
  }

  CompletableFuture<Receipt> submit(NewJob given) {
    NewJob job = prepare(given, compression);
    CompletableFuture<Receipt> result = new CompletableFuture<>();
    Hearing hearing = result::complete;
    engine.run(() -> engine.core().enqueue(job, hearing));
    return result;
  }

  CompletableFuture<List<Receipt>> submitAll(
      List<NewJob> given, @Nullable List<Origin> origins, Caller caller) {
    List<NewJob> jobs = given.stream().map(job -> prepare(job, compression)).toList();
    if (jobs.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<List<Receipt>> result = new CompletableFuture<>();
    Receipt[] receipts = new Receipt[jobs.size()];
    AtomicInteger missing = new AtomicInteger(receipts.length);
    IntFunction<ClientCore.EnqueueListener> hearings =
        place ->
            (Hearing)
                receipt -> {
                  receipts[place] = receipt;
                  if (missing.decrementAndGet() == 0) {
                    result.complete(Arrays.asList(receipts));
                  }
                };
    engine.run(() -> engine.core().enqueueAll(jobs, origins, caller, hearings));
    return result;
  }

  /** Shares nothing with the caller, as a job may be sent after its call has ended as unknown. */
  static NewJob prepare(NewJob given, boolean compression) {
    checkComplete(given);
    NewJob job = compression ? Compression.compress(given) : given;
    return job.withContent(
        job.headers().isEmpty() ? Map.of() : new LinkedHashMap<>(job.headers()),
        job.plainBytes() == given.plainBytes() ? job.payload().clone() : job.payload(),
        job.plainBytes());
  }

  /** A null must fail its caller here, not the thread that serves every caller. */
  private static void checkComplete(NewJob job) {
    Objects.requireNonNull(job.id(), "id");
    Objects.requireNonNull(job.queue(), "queue");
    Objects.requireNonNull(job.type(), "type");
    Objects.requireNonNull(job.payload(), "payload");
    job.headers()
        .forEach((name, value) -> {
          Objects.requireNonNull(name, "header name");
          Objects.requireNonNull(value, "header value");
        });
  }

  private interface Hearing extends ClientCore.EnqueueListener {
    void hear(Receipt receipt);

    @Override
    default void saved(String id, EnqueueResult result) {
      hear(Receipt.saved(id, result));
    }

    @Override
    default void failed(String id, Failure failure) {
      hear(Receipt.failed(id, failure));
    }
  }
}
