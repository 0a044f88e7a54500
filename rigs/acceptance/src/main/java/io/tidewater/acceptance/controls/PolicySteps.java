package io.tidewater.acceptance.controls;

import static io.tidewater.acceptance.controls.Stock.DEEP;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import io.tidewater.protocol.NewJob;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Sets each policy on backlogged types, and watches from a worker that it holds. */
final class PolicySteps {
  private final Sheet sheet;
  private final Tidewater client;
  private final Operator operator;
  private final String first;
  private final String second;
  private final AtomicLong firstStarts = new AtomicLong();
  private final AtomicLong secondStarts = new AtomicLong();
  private final AtomicInteger running = new AtomicInteger();
  private final AtomicInteger mostRunning = new AtomicInteger();

  PolicySteps(Sheet sheet, Tidewater client, Operator operator, int firstType) {
    this.sheet = sheet;
    this.client = client;
    this.operator = operator;
    first = Stock.name(firstType);
    second = Stock.name(firstType + 1);
  }

  void run() {
    try (var _ = worker(List.of(first))) {
      sheet.exactly(operator + ": policy pause; starts in 1 s", 0, () -> startsAfter("paused", 1));
      sheet.between(
          operator + ": policy resume; starts in 1 s", 500, 2_000, () -> startsAfter("paused", 0));
      sheet.between(
          operator + ": policy rate 200; starts in 1 s",
          180,
          220,
          () -> startsAfter("rate_per_s", 200));
      client.admin().deletePolicy(DEEP, first);
      sheet.exactly(
          operator + ": policy concurrency 7; most at once",
          7,
          () -> {
            startsAfter("concurrency", 7);
            return (long) mostRunning.get();
          });
      client.admin().deletePolicy(DEEP, first);
    }
    try (var _ = worker(List.of(first, second))) {
      sheet.between(
          operator + ": policy weight 3; percent of starts",
          70,
          80,
          () -> 100 * startsAfter("weight", 3) / (firstStarts.get() + secondStarts.get()));
      client.admin().deletePolicy(DEEP, first);
    }
    sheet.exactly(operator + ": policy remember_ms; duplicates", 2_000, this::remembered);
    sheet.between(
        operator + ": policy queue quota 4 MB; 1 KB jobs saved", 3_400, 4_400, this::savedInQuota);
  }

  private Worker worker(List<String> types) {
    return client
        .worker(DEEP)
        .types(types)
        .slots(40)
        .onAnyAsync(job -> {
          (job.type().equals(first) ? firstStarts : secondStarts).incrementAndGet();
          mostRunning.accumulateAndGet(running.incrementAndGet(), Math::max);
          return new CompletableFuture<Boolean>()
              .completeOnTimeout(true, 20, TimeUnit.MILLISECONDS)
              .thenRun(running::decrementAndGet);
        })
        .start();
  }

  /** Gives the change a second to take hold. */
  private long startsAfter(String field, long value) throws IOException, InterruptedException {
    operator.setPolicy(DEEP, first, field, value);
    Thread.sleep(1_000);
    firstStarts.set(0);
    secondStarts.set(0);
    mostRunning.set(0);
    Thread.sleep(1_000);
    return firstStarts.get();
  }

  private long remembered() throws IOException, InterruptedException {
    operator.setPolicy(DEEP, first, "remember_ms", 20_000);
    Thread.sleep(500);
    List<NewJob> finished = new ArrayList<>();
    CompletableFuture<Boolean> enough = new CompletableFuture<>();
    try (var _ =
        client
            .worker(DEEP)
            .onAsync(
                first,
                job -> {
                  if (finished.size() < 2_000) {
                    finished.add(JobRequest.of(first, "").queue(DEEP).id(job.id()).toNewJob());
                  } else {
                    enough.complete(true);
                  }
                  return CompletableFuture.completedFuture(true);
                })
            .start()) {
      enough.orTimeout(15, TimeUnit.SECONDS).join();
    }
    client.admin().deletePolicy(DEEP, first);
    return countOf(finished, Receipt.Status.DUPLICATE);
  }

  private long savedInQuota() throws IOException, InterruptedException {
    String queue = "runaway-" + System.nanoTime();
    operator.setPolicy(queue, "*", "queue_quota_bytes", 4_000_000);
    Thread.sleep(500);
    long saved = 0;
    for (int i = 0; i < 80; i++) {
      List<NewJob> jobs = new ArrayList<>();
      while (jobs.size() < 100) {
        byte[] payload = new byte[1_000];
        RandomGenerator.getDefault().nextBytes(payload);
        jobs.add(JobRequest.of("flood", payload).queue(queue).toNewJob());
      }
      saved += countOf(jobs, Receipt.Status.SAVED);
    }
    client.admin().deletePolicy(queue, "*");
    return saved;
  }

  private long countOf(List<NewJob> jobs, Receipt.Status status) {
    return client.submitAll(jobs).join().stream().filter(job -> job.status() == status).count();
  }
}
