package io.tidewater.transport;

/** Lengthens the rounds of a client's thread as its events get many. */
final class ClientPace implements Pace {

  private static final long SAMPLE_NANOS = 10_000_000;

  /** A call waits for two of these at most. */
  private final long beatNanosMax;

  /** Rounds start to lengthen at this many events a second, and are longest at twice as many. */
  private final double busyEventsPerSecond;

  private volatile long beatNanos;
  private double eventsPerSecond;
  private long sampleStartNanos = System.nanoTime();
  private long sampleEvents;

  private ClientPace(long beatNanosMax, double busyEventsPerSecond) {
    this.beatNanosMax = beatNanosMax;
    this.busyEventsPerSecond = busyEventsPerSecond;
  }

  static ClientPace ofApplication() {
    return new ClientPace(400_000, 8_000);
  }

  static ClientPace ofCrowd() {
    return new ClientPace(1_000_000, 1_000);
  }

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
      double busyness = Math.max(0, Math.min(1, eventsPerSecond / busyEventsPerSecond - 1));
      beatNanos = (long) (beatNanosMax * busyness);
      sampleStartNanos = nowNanos;
      sampleEvents = 0;
    }
    return startNanos + beatNanos;
  }
}
