package io.tidewater.acceptance.controls;

import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.NewJob;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/**
 * 1 KB jobs at a fixed rate in the backlog's own queue, timed from when each was due to be sent.
 */
final class HealthyLoad {
  private static final List<String> TYPES =
      IntStream.range(0, 200).mapToObj(type -> "healthy-" + type).toList();

  final Recorder enqueueMicros = new Recorder(3);
  final Recorder waitMicros = new Recorder(3);
  private final AtomicLong unfinished = new AtomicLong();
  private final Tidewater client;
  private final Thread sender;
  private volatile boolean stopping;

  HealthyLoad(String servers, int jobsPerSecond) {
    client = Tidewater.connect(servers);
    client
        .worker(Stock.DEEP)
        .types(TYPES)
        .slots(1_000)
        .onAnyAsync(job -> {
          record(waitMicros, ByteBuffer.wrap(job.payload()).getLong());
          unfinished.decrementAndGet();
          return CompletableFuture.completedFuture(true);
        })
        .start()
        .ready()
        .join();
    sender = Thread.ofPlatform().daemon().start(() -> send(jobsPerSecond));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Receipts never fail.
  private void send(int jobsPerSecond) {
    SplittableRandom random = new SplittableRandom(2);
    for (long next = System.nanoTime(); !stopping; next += 1_000_000_000 / jobsPerSecond) {
      long dueNanos = next;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(200_000);
      }
      byte[] payload = new byte[1_000];
      random.nextBytes(payload);
      ByteBuffer.wrap(payload).putLong(dueNanos);
      String type = TYPES.get(random.nextInt(TYPES.size()));
      unfinished.incrementAndGet();
      client
          .submit(new NewJob("", Stock.DEEP, type, 0, 0, Map.of(), payload))
          .thenAccept(receipt -> {
            if (receipt.status() == Receipt.Status.SAVED) {
              record(enqueueMicros, dueNanos);
            }
          });
    }
  }

  private static void record(Recorder recorder, long sinceNanos) {
    recorder.recordValue(Math.max(0, System.nanoTime() - sinceNanos) / 1_000);
  }

  /** Returns how many more jobs were sent than ran. */
  long stop() throws InterruptedException {
    stopping = true;
    sender.join();
    Thread.sleep(3_000);
    client.close();
    return unfinished.get();
  }
}
