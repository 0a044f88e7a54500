package io.tidewater.transport;

import java.util.concurrent.locks.LockSupport;

/**
 * Lets events gather between the rounds of a busy thread. Waking a thread costs more than handling
 * a message, and a thread that sleeps on a timer needs no waking. Under light load nothing waits.
 */
public final class Pace {
  private static final long ROUND_NANOS_MAX = 600_000;
  private static final long SAMPLE_NANOS = 10_000_000;

  /** Rounds start to lengthen at this many events a second, and are longest at twice as many. */
  private static final double BUSY_EVENTS_PER_SECOND = 8_000;

  private volatile long roundNanos;
  private double eventsPerSecond;
  private long sampleStartNanos = System.nanoTime();
  private long sampleEvents;

  public synchronized void count(int events, long nowNanos) {
    sampleEvents += events;
    long elapsed = nowNanos - sampleStartNanos;
    if (elapsed >= SAMPLE_NANOS) {
      double weight = Math.min(1, elapsed / (8.0 * SAMPLE_NANOS));
      eventsPerSecond += weight * (sampleEvents * 1e9 / elapsed - eventsPerSecond);
      double busyness = Math.max(0, Math.min(1, eventsPerSecond / BUSY_EVENTS_PER_SECOND - 1));
      roundNanos = (long) (ROUND_NANOS_MAX * busyness);
      sampleStartNanos = nowNanos;
      sampleEvents = 0;
    }
  }

  /** Whether saving system calls now matters more than a little delay. */
  public boolean isBusy() {
    return roundNanos > 0;
  }

  public void awaitNextRound(long roundStartNanos) {
    long round = roundNanos;
    if (round > 0) {
      LockSupport.parkNanos(roundStartNanos + round - System.nanoTime());
    }
  }
}
