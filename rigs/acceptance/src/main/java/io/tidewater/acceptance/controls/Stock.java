package io.tidewater.acceptance.controls;

import io.tidewater.client.JobFailure;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.NewJob;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * A backlog in 4,000 Zipf types whose counts are known. Of each 20 jobs, 18 wait in {@link #DEEP},
 * and {@link #FAILED} gets one dead letter and one job in backoff.
 */
final class Stock {
  static final String DEEP = "deep";
  static final String FAILED = "failed";
  static final int TYPES = 4_000;
  private static final int WINDOW = 16_000;

  enum Kind {
    WAITING,
    DEAD,
    IN_BACKOFF
  }

  final int jobs;
  private final long[][] counts = new long[Kind.values().length][TYPES];

  @SuppressWarnings("EnumOrdinal")
  Stock(int jobs) {
    this.jobs = jobs;
    for (int job = 0; job < jobs; job++) {
      counts[kindOf(job).ordinal()][typeOf(job)]++;
    }
  }

  @SuppressWarnings("EnumOrdinal")
  long count(Kind kind, int type) {
    return counts[kind.ordinal()][type];
  }

  static Kind kindOf(int job) {
    return job % 20 == 0 ? Kind.DEAD : job % 20 == 1 ? Kind.IN_BACKOFF : Kind.WAITING;
  }

  static int typeOf(int job) {
    return (int) Math.pow(TYPES + 1, new SplittableRandom(job).nextDouble()) - 1;
  }

  static String name(int type) {
    return "type-" + type;
  }

  static String idOf(int job) {
    return "job-%032d".formatted(job);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Receipts never fail.
  void fill(Tidewater client) throws InterruptedException {
    Semaphore room = new Semaphore(WINDOW);
    Semaphore failed = new Semaphore(0);
    SplittableRandom random = new SplittableRandom(1);
    try (var _ =
        client
            .worker(FAILED)
            .slots(2_000)
            .onConfirmed((_, _, _) -> failed.release())
            .onAnyAsync(job ->
                CompletableFuture.failedFuture(
                    job.payload()[0] == 0
                        ? JobFailure.permanent("no such user")
                        : JobFailure.retryIn(Duration.ofDays(1), "a bad deploy")))
            .start()) {
      for (int job = 0; job < jobs; job++) {
        byte[] payload = new byte[64];
        random.nextBytes(payload);
        payload[0] = (byte) (kindOf(job) == Kind.DEAD ? 0 : 1);
        String queue = kindOf(job) == Kind.WAITING ? DEEP : FAILED;
        room.acquire();
        client
            .submit(new NewJob(idOf(job), queue, name(typeOf(job)), 0, 0, Map.of(), payload))
            .thenAccept(receipt -> {
              if (receipt.status() != Receipt.Status.SAVED) {
                System.out.println("WRONG: " + receipt);
              }
              room.release();
            });
      }
      room.acquire(WINDOW);
      failed.acquire(jobs / 10);
    }
  }
}
