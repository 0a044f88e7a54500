package io.tidewater.transport;

/** Lengthens the rounds of a client's thread as its events get many. */
final class ClientPace implements Pace {
  /** A call waits for two of these at most. */
  private static final long BEAT_NANOS_MAX = 1_500_000;

  private static final long SAMPLE_NANOS = 10_000_000;

  /** Rounds start to lengthen at this many events a second, and are longest at twice as many. */
  private static final double BUSY_EVENTS_PER_SECOND = 8_000;

  private volatile long beatNanos;
  private double eventsPerSecond;
  private long sampleStartNanos = System.nanoTime();
  private long sampleEvents;

  @Override
  public long beatNanos() {
    return beatNanos;
  }

  @Override
  public long nextBeat(long startNanos, int events, long nowNanos) {
    sampleEvents += events;
    long elapsed = nowNanos - sampleStartNanos;
    if (elapsed >= SAMPLE_NANOS) {
      double weight = Math.min(1, elapsed / (8.0 * SAMPLE_NANOS));
      eventsPerSecond += weight * (sampleEvents * 1e9 / elapsed - eventsPerSecond);
      double busyness = Math.max(0, Math.min(1, eventsPerSecond / BUSY_EVENTS_PER_SECOND - 1));
      beatNanos = (long) (BEAT_NANOS_MAX * busyness);
      sampleStartNanos = nowNanos;
      sampleEvents = 0;
    }
    return startNanos + beatNanos;
  }
}
