package io.tidewater.transport;

import java.util.concurrent.locks.LockSupport;

/**
 * Lets events gather between the rounds of busy threads. Waking a thread costs more than handling a
 * message, and a thread that sleeps on a timer needs no waking. Under light load nothing waits.
 */
public final class Pace {
  /** An enqueue waits for about ten rounds of a node's threads. */
  public static final long SERVER_ROUND_NANOS = 600_000;

  /** A call waits for two rounds of a client's thread. */
  static final long CLIENT_ROUND_NANOS = 1_500_000;

  private final Load load;
  private volatile long roundNanosMax;
  private volatile boolean crowded;

  public Pace(long roundNanosMax) {
    this(new Load(), roundNanosMax);
  }

  private Pace(Load load, long roundNanosMax) {
    this.load = load;
    this.roundNanosMax = roundNanosMax;
  }

  /** For other threads that are busy when these are, and whose rounds may differ in length. */
  public Pace sibling() {
    return new Pace(load, roundNanosMax);
  }

  public void limitRounds(long nanosMax) {
    roundNanosMax = nanosMax;
  }

  /** Many independent clients make even a moderate load worth grouping, and none waits alone. */
  public void setCrowded(boolean isCrowded) {
    crowded = isCrowded;
  }

  public void count(int events, long nowNanos) {
    load.count(events, nowNanos);
  }

  /** Whether saving system calls now matters more than a little delay. */
  public boolean isBusy() {
    return crowded || load.busyness > 0;
  }

  /** How long a round now lasts at least. */
  public long roundNanos() {
    return crowded ? roundNanosMax : (long) (roundNanosMax * load.busyness);
  }

  public void awaitNextRound(long roundStartNanos) {
    long round = roundNanos();
    if (round > 0) {
      LockSupport.parkNanos(roundStartNanos + round - System.nanoTime());
    }
  }

  private static final class Load {
    private static final long SAMPLE_NANOS = 10_000_000;

    /** Rounds start to lengthen at this many events a second, and are longest at twice as many. */
    private static final double BUSY_EVENTS_PER_SECOND = 8_000;

    /** From 0 to 1. */
    volatile double busyness;

    private double eventsPerSecond;
    private long sampleStartNanos = System.nanoTime();
    private long sampleEvents;

    synchronized void count(int events, long nowNanos) {
      sampleEvents += events;
      long elapsed = nowNanos - sampleStartNanos;
      if (elapsed >= SAMPLE_NANOS) {
        double weight = Math.min(1, elapsed / (8.0 * SAMPLE_NANOS));
        eventsPerSecond += weight * (sampleEvents * 1e9 / elapsed - eventsPerSecond);
        busyness = Math.max(0, Math.min(1, eventsPerSecond / BUSY_EVENTS_PER_SECOND - 1));
        sampleStartNanos = nowNanos;
        sampleEvents = 0;
      }
    }
  }
}
