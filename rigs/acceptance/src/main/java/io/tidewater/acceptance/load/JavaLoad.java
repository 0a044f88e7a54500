package io.tidewater.acceptance.load;

import io.tidewater.client.JobRequest;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Tidewater;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/// Times one Java producer and one worker, and checks every job off by its number.
///
///     java @build/java.args JavaLoad.java SERVERS
///
/// Each case is timed for five seconds, after two that are only checked.
@SuppressWarnings("FutureReturnValueIgnored") // A job whose enqueue fails is counted as lost.
final class JavaLoad {
  private static final long WARM_UP_NANOS = 2_000_000_000L;
  private static final long TIMED_NANOS = 5_000_000_000L;
  private static final int TYPES = 4_000;

  /// With no threads the calls are asynchronous, and so are the handlers.
  private record Case(int threads, int payloadBytes, long pauseMillis) {}

  private final Case timed;
  private final String queue = "load" + System.nanoTime();
  private final byte[] noise;
  private final long timedFromNanos = System.nanoTime() + WARM_UP_NANOS;
  private final AtomicInteger numbered = new AtomicInteger();
  private final BitSet seen = new BitSet();
  private final AtomicInteger runs = new AtomicInteger();
  private final int window;
  private final Semaphore unfinished;
  private final Histogram enqueues = new ConcurrentHistogram(3);
  private final Histogram deliveries = new ConcurrentHistogram(3);

  private JavaLoad(Case timed) {
    this.timed = timed;
    noise = new byte[timed.payloadBytes()];
    new Random(1).nextBytes(noise);
    window = Math.min(4_000, (32 << 20) / noise.length);
    unfinished = new Semaphore(window);
  }

  static void main(String[] args) throws InterruptedException {
    List<Case> cases = new ArrayList<>();
    for (int threads : new int[] {0, 256, 1}) {
      for (int bytes : new int[] {64, 5_000, 1 << 20}) {
        cases.add(new Case(threads, bytes, 0));
      }
    }
    cases.add(new Case(1, 5_000, 1_000));
    boolean exact = true;
    for (Case each : cases) {
      try (Tidewater producer = Tidewater.connect(args[0]);
          Tidewater consumer = Tidewater.connect(args[0])) {
        exact &= new JavaLoad(each).run(producer, consumer);
      }
    }
    System.exit(exact ? 0 : 1);
  }

  private boolean run(Tidewater producer, Tidewater consumer) throws InterruptedException {
    var worker = consumer.worker(queue).slots(window);
    if (timed.threads() == 0) {
      worker.onAnyAsync(job -> {
        checkOff(job);
        return CompletableFuture.completedFuture(true);
      });
    } else {
      worker.onAny(this::checkOff);
    }
    worker.start().ready().join();
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < Math.max(1, timed.threads()); i++) {
      threads.add(Thread.startVirtualThread(() -> produce(producer)));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    boolean finished = unfinished.tryAcquire(window, 1, TimeUnit.MINUTES);
    synchronized (seen) {
      int lost = numbered.get() - seen.cardinality();
      int repeated = runs.get() - seen.cardinality();
      System.out.printf(
          "%s: %.0f jobs/s, enqueue %s, delivery %s, %d lost, %d repeated%n",
          timed,
          deliveries.getTotalCount() * 1e9 / TIMED_NANOS,
          percentiles(enqueues),
          percentiles(deliveries),
          lost,
          repeated);
      return finished && lost == 0 && repeated == 0;
    }
  }

  private void produce(Tidewater client) {
    while (System.nanoTime() < timedFromNanos + TIMED_NANOS) {
      unfinished.acquireUninterruptibly();
      long sentNanos = System.nanoTime();
      byte[] payload = noise.clone();
      ByteBuffer.wrap(payload).putInt(numbered.getAndIncrement()).putLong(sentNanos);
      int type = (int) Math.pow(TYPES, ThreadLocalRandom.current().nextDouble());
      JobRequest job = JobRequest.of("t" + type, payload).queue(queue);
      if (timed.threads() == 0) {
        client.enqueueAsync(job).thenRun(() -> record(enqueues, sentNanos));
      } else {
        client.enqueue(job);
        record(enqueues, sentNanos);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(timed.pauseMillis()));
    }
  }

  private void checkOff(LeasedJob job) {
    ByteBuffer payload = ByteBuffer.wrap(job.payload());
    int number = payload.getInt();
    record(deliveries, payload.getLong());
    if (payload.equals(ByteBuffer.wrap(noise).position(payload.position()))) {
      synchronized (seen) {
        seen.set(number);
      }
    }
    runs.incrementAndGet();
    unfinished.release();
  }

  private void record(Histogram micros, long sentNanos) {
    if (sentNanos >= timedFromNanos) {
      micros.recordValue((System.nanoTime() - sentNanos) / 1_000);
    }
  }

  private static String percentiles(Histogram micros) {
    return "p50 %.1f ms p99 %.1f ms"
        .formatted(micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
  }
}
