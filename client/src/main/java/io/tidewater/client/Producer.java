package io.tidewater.client;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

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
  CompletableFuture<Receipt> submitWithinBound(NewJob given) {
    if (engine.isOwnThread()) {
      return submit(given);
    }
    NewJob job = prepare(given);
    int bytes = Math.min(ClientCore.bytesOf(job), bufferBytes);
    try {
      room.acquire(bytes);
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
    engine.run(() -> engine.core().enqueue(job, hearing));
    return result;
  }

  CompletableFuture<Receipt> submit(NewJob given) {
    NewJob job = prepare(given);
    CompletableFuture<Receipt> result = new CompletableFuture<>();
    Hearing hearing = result::complete;
    engine.run(() -> engine.core().enqueue(job, hearing));
    return result;
  }

  CompletableFuture<List<Receipt>> submitAll(List<NewJob> given) {
    List<NewJob> jobs = given.stream().map(this::prepare).toList();
    if (jobs.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<List<Receipt>> result = new CompletableFuture<>();
    Receipt[] receipts = new Receipt[jobs.size()];
    AtomicInteger missing = new AtomicInteger(receipts.length);
    engine.run(() -> {
      for (int i = 0; i < receipts.length; i++) {
        int place = i;
        Hearing hearing =
            receipt -> {
              receipts[place] = receipt;
              if (missing.decrementAndGet() == 0) {
                result.complete(Arrays.asList(receipts));
              }
            };
        engine.core().enqueue(jobs.get(i), hearing);
      }
    });
    return result;
  }

  private NewJob prepare(NewJob job) {
    checkComplete(job);
    return compression ? Compression.compress(job) : job;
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
