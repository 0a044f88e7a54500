package io.tidewater.gateway.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import io.tidewater.transport.Uncaught;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Notices that the process has stood still. Callers may have given up meanwhile, and behind a proxy
 * that keeps its connection open nothing else shows it. Thread-safe.
 */
final class Stalls implements AutoCloseable {
  static final long STALL_NANOS = 1_500_000_000;

  /** For reading what has piled up in the sockets, and in their queue for being accepted. */
  private static final long CATCH_UP_MILLIS = 1_000;

  private static final long TICK_MILLIS = 200;

  /** Not an event loop, which may be late only because it is busy. */
  private final ScheduledExecutorService ticker =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("tidewater-stalls", true));

  private final LongSupplier nanos;
  private final EventExecutorGroup readers;
  private long tickedAtNanos;
  private long caughtUpAtNanos;
  private int readersBehind;

  Stalls(LongSupplier nanos, EventExecutorGroup readers) {
    this.nanos = nanos;
    this.readers = readers;
    tickedAtNanos = nanos.getAsLong();
    caughtUpAtNanos = tickedAtNanos;
  }

  void start() {
    Uncaught.repeat(ticker, TICK_MILLIS, this::tick);
  }

  long nowNanos() {
    return nanos.getAsLong();
  }

  /** Whether a request that was read then may have waited through a stall, before that or since. */
  synchronized boolean mayHaveHeldUp(long readAtNanos) {
    // After a stall, this may run before the ticker does.
    tick();
    return readersBehind > 0 || readAtNanos - caughtUpAtNanos < 0;
  }

  @Override
  public void close() {
    ticker.shutdownNow();
  }

  private synchronized void tick() {
    long now = nanos.getAsLong();
    if (now - tickedAtNanos > STALL_NANOS) {
      for (EventExecutor reader : readers) {
        var _ = reader.schedule(this::caughtUp, CATCH_UP_MILLIS, TimeUnit.MILLISECONDS);
        readersBehind++;
      }
    }
    tickedAtNanos = now;
  }

  private synchronized void caughtUp() {
    readersBehind--;
    caughtUpAtNanos = nanos.getAsLong();
  }
}
