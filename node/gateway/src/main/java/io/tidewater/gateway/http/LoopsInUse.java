package io.tidewater.gateway.http;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import io.tidewater.transport.Pace;
import io.tidewater.transport.Transport;
import io.tidewater.transport.Uncaught;
import java.lang.management.ManagementFactory;
import java.util.function.IntToLongFunction;
import java.util.stream.StreamSupport;

/**
 * Keeps connections on as few event loops as have room for them. A loop that wakes for each request
 * spends nearly twice as much on it: see journal/single-jobs.md.
 */
public final class LoopsInUse {
  private static final double FULL = 0.85;
  private static final double ROOMY = 0.65;
  private static final long ROOMY_NANOS = 1_000_000_000;
  static final long REVIEW_NANOS = 100_000_000;

  /** A loop that waits for a core or a disk is full too, though it uses little CPU. */
  private static final long LATE_NANOS = 10_000_000;

  private final Transport transport;
  private final IntToLongFunction cpuNanos;
  private final long[] cpuNanosSeen;
  private long reviewedAtNanos = System.nanoTime();
  private long roomySinceNanos = reviewedAtNanos;

  LoopsInUse(Transport transport, IntToLongFunction cpuNanos) {
    this.transport = transport;
    this.cpuNanos = cpuNanos;
    cpuNanosSeen = new long[transport.threads().size()];
  }

  public static LoopsInUse of(Transport transport) {
    long[] threads =
        StreamSupport.stream(transport.group().spliterator(), false)
            .mapToLong(loop -> ((SingleThreadEventExecutor) loop).threadProperties().id())
            .toArray();
    return new LoopsInUse(
        transport, loop -> ManagementFactory.getThreadMXBean().getThreadCpuTime(threads[loop]));
  }

  public void startReviews() {
    Uncaught.repeat(
        transport.threads().getFirst().loop(),
        REVIEW_NANOS / 1_000_000,
        () -> review(System.nanoTime()));
  }

  /** Its {@code next} is always one that is in use. */
  EventLoopGroup group() {
    return transport.group();
  }

  Pace paceOf(EventLoop loop) {
    return transport.threadOf(loop).pace();
  }

  int count() {
    return transport.threadsInUse();
  }

  /** Takes up every loop as soon as one is full, and gives them up one at a time. */
  void review(long nowNanos) {
    double busiest = nowNanos - reviewedAtNanos > REVIEW_NANOS + LATE_NANOS ? 1 : 0;
    for (int loop = 0; loop < cpuNanosSeen.length; loop++) {
      long nanos = cpuNanos.applyAsLong(loop);
      busiest =
          Math.max(busiest, (double) (nanos - cpuNanosSeen[loop]) / (nowNanos - reviewedAtNanos));
      cpuNanosSeen[loop] = nanos;
    }
    reviewedAtNanos = nowNanos;
    if (busiest > FULL) {
      transport.useFirst(cpuNanosSeen.length);
    }
    if (busiest * count() >= ROOMY * (count() - 1)) {
      roomySinceNanos = nowNanos;
    } else if (nowNanos - roomySinceNanos >= ROOMY_NANOS) {
      roomySinceNanos = nowNanos;
      transport.useFirst(count() - 1);
    }
  }
}
