package io.tidewater.world;

/** When one life of a host reads its clients. With a length of 0 that is at once. */
final class Beat {
  /** A real thread wakes about this late. */
  private static final long LATE_NANOS = 50_000;

  private final World world;
  private final long nanos;
  private final Runnable flush;
  private boolean hasFallen;
  private long flushAtNanos;

  Beat(World world, long nanos, Runnable flush) {
    this.world = world;
    this.nanos = nanos;
    this.flush = flush;
  }

  long nanos() {
    return nanos;
  }

  long nanosToNext(long wallOffsetMillis) {
    long wallNanos = world.nowNanos() + wallOffsetMillis * World.MILLI;
    return nanos - Math.floorMod(wallNanos, nanos) + world.latencyNanos(LATE_NANOS);
  }

  /** The clients have been read. */
  void fall() {
    hasFallen = true;
  }

  void flushed() {
    hasFallen = false;
  }

  boolean isGathering() {
    return nanos > 0 && !hasFallen;
  }

  /** Without a beat, events are frequent enough to stand in for this. */
  void flushWithin(long withinNanos) {
    long atNanos = world.nowNanos() + Math.max(withinNanos, LATE_NANOS);
    if (nanos > 0 && (flushAtNanos <= world.nowNanos() || atNanos < flushAtNanos)) {
      flushAtNanos = atNanos;
      world.afterNanos(atNanos - world.nowNanos(), flush);
    }
  }
}
