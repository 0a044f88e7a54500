package io.tidewater.bench.depth;

import io.tidewater.bench.plan.Draws;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.plan.Stamp;
import io.tidewater.bench.plan.Traits;
import io.tidewater.bench.plan.Turn;
import io.tidewater.bench.run.Endpoint;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fills, repeats and drains numbered jobs as fast as a cluster goes, and checks each one off. */
@SuppressWarnings("FutureReturnValueIgnored") // Receipts never fail.
final class Backlog implements AutoCloseable {
  static final String QUEUE = "depth";
  private static final int CLIENTS = 4;
  private static final int SLOTS = 1_000;
  private static final long WINDOW_BYTES = 48_000_000;
  private static final CompletableFuture<Boolean> DONE = CompletableFuture.completedFuture(true);

  final LongAdder wrongAnswers = new LongAdder();
  final LongAdder corrupted = new LongAdder();
  final LongAdder extraRuns = new LongAdder();
  final LongAdder outOfOrder = new LongAdder();
  final AtomicLong drained = new AtomicLong();

  private final Transport transport =
      new Transport(Math.min(2 * CLIENTS, Runtime.getRuntime().availableProcessors()));
  private final List<Tidewater> producers;
  private final List<Tidewater> consumers;
  private final Payloads payloads;
  private final int payloadBytes;
  private final int types;
  private final int tenants;
  private final int window;
  private final Semaphore room;
  private final AtomicLongArray seen = new AtomicLongArray(1 << 24);
  private final AtomicLongArray lastSequenceByKey;
  private volatile @Nullable Receipt refusal;
  private int enqueued;

  Backlog(Endpoint endpoint, int payloadBytes, int types, int keys, int tenants) {
    this.tenants = tenants;
    lastSequenceByKey = new AtomicLongArray(keys);
    this.payloadBytes = payloadBytes;
    this.types = types;
    payloads = new Payloads(1, 1, types);
    window = Math.clamp(WINDOW_BYTES / payloadBytes, 1, 16_000);
    room = new Semaphore(window);
    Tidewater.Builder clients = endpoint.client().transport(transport);
    producers = Stream.generate(clients::connect).limit(CLIENTS).toList();
    consumers = Stream.generate(clients::connect).limit(CLIENTS).toList();
  }

  int enqueued() {
    return enqueued;
  }

  void enqueue(int jobs) throws InterruptedException {
    enqueueWithoutWaiting(jobs);
    awaitAnswers();
  }

  void enqueueWithoutWaiting(int jobs) throws InterruptedException {
    for (int i = 0; i < jobs; i++) {
      send(enqueued++, Receipt.Status.SAVED);
    }
  }

  /** Sends random IDs again from among the latest {@code waiting}. Each must be a duplicate. */
  void repeat(int sends, int waiting) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(enqueued);
    for (int i = 0; i < sends; i++) {
      send(enqueued - 1 - random.nextInt(waiting), Receipt.Status.DUPLICATE);
    }
    awaitAnswers();
  }

  private void send(int number, Receipt.Status expected) throws InterruptedException {
    // A logarithm that is spread evenly gives Zipf's law with exponent 1, near enough.
    int type = (int) Math.pow(types + 1, Draws.JOB.of(1, number).nextDouble()) - 1;
    byte[] payload = payloads.make(new Stamp(number, number, type, 0, 0, false), payloadBytes, 0);
    Receipt refused = refusal;
    if (refused != null) {
      // Going on would time refusals, and then report their jobs as undelivered.
      refused.orThrow();
    }
    room.acquire();
    producers
        .get(number / 256 % CLIENTS)
        .submit(
            new NewJob(
                    payloads.id(number, keyOf(number)),
                    QUEUE,
                    payloads.typeName(type),
                    0,
                    0,
                    Map.of(),
                    payload)
                .with(standingOf(number)))
        .thenAccept(receipt -> {
          if (receipt.status() == Receipt.Status.NOT_SAVED) {
            refusal = receipt;
          }
          wrongAnswers.add(receipt.status() == expected ? 0 : 1);
          room.release();
        });
  }

  private @Nullable Standing standingOf(int number) {
    return tenants == 0
        ? null
        : new Turn(Draws.STANDING.of(1, number).nextInt(tenants), Priority.NORMAL).standing();
  }

  private int keyOf(int number) {
    return lastSequenceByKey.length() == 0 ? Traits.NO_KEY : number % lastSequenceByKey.length();
  }

  void awaitAnswers() throws InterruptedException {
    room.acquire(window);
    room.release(window);
  }

  /** Starts workers. Closing them waits until their outcomes are confirmed. */
  List<Worker> startWorkers() {
    return consumers.stream()
        .map(client -> client.worker(QUEUE).slots(SLOTS).onAnyAsync(this::checkOff).start())
        .toList();
  }

  private CompletableFuture<Boolean> checkOff(LeasedJob job) {
    Stamp stamp = payloads.verify(job.id(), job.type(), job.payload());
    if (stamp == null) {
      corrupted.increment();
    } else {
      int key = keyOf(stamp.send());
      if (key != Traits.NO_KEY) {
        long sequence = job.sequence().orElse(-1);
        outOfOrder.add(lastSequenceByKey.getAndSet(key, sequence) > sequence ? 1 : 0);
      }
      long bit = 1L << stamp.send();
      if ((seen.getAndAccumulate(stamp.send() / Long.SIZE, bit, (a, b) -> a | b) & bit) == 0) {
        drained.incrementAndGet();
      } else {
        extraRuns.increment();
      }
    }
    return DONE;
  }

  @Override
  public void close() {
    producers.forEach(Tidewater::abort);
    consumers.forEach(Tidewater::abort);
    transport.close();
  }
}
