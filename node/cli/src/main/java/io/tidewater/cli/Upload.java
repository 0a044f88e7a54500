package io.tidewater.cli;

import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Text;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Enqueues a stream of jobs with bounded memory, and reports their results in the same order. */
final class Upload implements AutoCloseable {
  private static final int WINDOW_BYTES = 16 << 20;
  private static final int JOB_OVERHEAD_BYTES = 1 << 10;

  private final Tidewater client;
  private final Output output;
  private final Semaphore window = new Semaphore(WINDOW_BYTES);
  private final ExecutorService reporter = Executors.newSingleThreadExecutor();
  private final Map<EnqueueResult.Status, Long> counts = new ConcurrentHashMap<>();
  private volatile boolean broken;

  Upload(Tidewater client, Output output) {
    this.client = client;
    this.output = output;
  }

  void add(long line, NewJob job) throws InterruptedException {
    int bytes = JOB_OVERHEAD_BYTES + Math.toIntExact(job.contentBytes());
    window.acquire(bytes);
    CompletableFuture<Receipt> pending = client.submit(job);
    report(
        bytes,
        () -> {
          Receipt receipt = pending.join();
          record(line, receipt.id(), receipt.result());
        });
  }

  void reject(long line, String id, String problem) throws InterruptedException {
    window.acquire(JOB_OVERHEAD_BYTES);
    report(
        JOB_OVERHEAD_BYTES,
        () -> record(line, id, EnqueueResult.failed(EnqueueResult.Status.INVALID, problem)));
  }

  private void report(int bytes, Runnable task) {
    reporter.execute(() -> {
      try {
        task.run();
      } catch (UserError e) {
        broken = true;
      } finally {
        window.release(bytes);
      }
    });
  }

  private void record(long line, String id, EnqueueResult result) {
    counts.merge(result.status(), 1L, Long::sum);
    if (output.isJson()) {
      output.print(JobForms.of(id, result).and(json -> json.writeNumberProperty("line", line)), "");
    }
    String problem =
        switch (result.status()) {
          case SAVED, DUPLICATE -> null;
          case INVALID, FORBIDDEN, QUOTA_EXHAUSTED -> result.message();
          case UNKNOWN -> describeUnknown(id, result);
        };
    if (problem != null) {
      output.note("line " + line + ": " + Text.printable(problem));
    }
  }

  static String describeUnknown(String id, EnqueueResult result) {
    return "may or may not be saved as " + id + ": " + result.message();
  }

  long count(EnqueueResult.Status status) {
    return counts.getOrDefault(status, 0L);
  }

  long saved() {
    return count(EnqueueResult.Status.SAVED) + count(EnqueueResult.Status.DUPLICATE);
  }

  /** Whether further jobs would most likely fail too, or their results go unreported. */
  boolean isStuck() {
    return broken
        || count(EnqueueResult.Status.QUOTA_EXHAUSTED) + count(EnqueueResult.Status.UNKNOWN) > 0;
  }

  /** Such as "998 saved, 2 invalid". */
  String summary() {
    return Stream.of(EnqueueResult.Status.values())
        .filter(status -> status == EnqueueResult.Status.SAVED || count(status) > 0)
        .map(
            status -> String.format(Locale.ROOT, "%,d %s", count(status), JobForms.wordFor(status)))
        .collect(Collectors.joining(", "));
  }

  /** Waits for every result. */
  @Override
  public void close() {
    reporter.close();
  }
}
