package peers;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.AtomicHistogram;

/** The jobs of one step, checked off by ID. A job costs two bits, so a step can last minutes. */
final class Step {
  private static final long NEVER_MICROS = 3_600_000_000L;
  private static int steps;

  final int number = ++steps, jobs, rate;
  final Checklist acks, deliveries;
  final AtomicInteger sent = new AtomicInteger(), saved = new AtomicInteger();
  final AtomicInteger done = new AtomicInteger(), duplicates = new AtomicInteger();
  final AtomicLong bytes = new AtomicLong();
  final long t0;

  Step(int jobs, int rate) {
    this.jobs = jobs;
    this.rate = rate;
    acks = new Checklist();
    deliveries = new Checklist();
    t0 = System.nanoTime() + 10_000_000;
  }

  long due(int id) {
    return rate == 0 ? t0 : t0 + id * Driver.SECOND / rate;
  }

  int finished() {
    return Math.min(saved.get(), done.get());
  }

  void send(int id, int type) throws Exception {
    var random = ThreadLocalRandom.current();
    int size = random.nextInt(2048, 8193), from = random.nextInt(Driver.NOISE.length - size);
    byte[] payload = Arrays.copyOfRange(Driver.NOISE, from, from + size);
    ByteBuffer.wrap(payload).putInt(number).putInt(id);
    sent.incrementAndGet();
    bytes.addAndGet(size);
    Driver.peer.send(type, payload, () -> {
      if (acks.checkOff(id)) saved.incrementAndGet();
    });
  }

  /** Which jobs have been seen, and how late. Latencies leave out the first second. */
  final class Checklist {
    private final AtomicLongArray seen = new AtomicLongArray(jobs / 64 + 1);
    private final AtomicHistogram micros = new AtomicHistogram(NEVER_MICROS, 3);

    boolean checkOff(int id) {
      long bit = 1L << id;
      if ((seen.getAndAccumulate(id / 64, bit, (a, b) -> a | b) & bit) != 0) return false;
      if (rate > 0 && id >= rate) micros.recordValue(Math.max(0, System.nanoTime() - due(id)) / 1000);
      return true;
    }

    /** p50, p99 and max in ms. A job never seen counts as infinite. */
    double[] percentiles() {
      var all = micros.copy();
      all.recordValueWithCount(NEVER_MICROS, jobs - rate - all.getTotalCount());
      return Arrays.stream(new double[] {50, 99, 100}).map(all::getValueAtPercentile)
          .map(value -> value >= NEVER_MICROS ? Double.POSITIVE_INFINITY : value / 1e3).toArray();
    }
  }
}
