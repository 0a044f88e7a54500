package io.tidewater.platform;

import io.tidewater.protocol.Clock;

/**
 * The time by which a node judges its peers' silence. A pause counts for little, so a node that
 * wakes from one hears from its peers before it takes them for lost. For a node that is held up
 * again and again it also runs slower, as its other threads, and probably its peers, are held up
 * too.
 */
public final class RunningTime {
  private static final long STEP_MILLIS_MAX = 50;

  /** One hold-up, however long, stays below what slows time down. */
  private static final long STRAIN_MILLIS_PER_STEP_MAX = 100;

  private static final double STRAIN_MILLIS_BORNE = 400;
  private static final double STRAIN_MEMORY_MILLIS = 3_000;
  private static final double SLOWDOWN_MAX = 8;

  private final Clock clock;
  private long lastTickMillis;
  private double strainMillis;
  private double millis;

  public RunningTime(Clock clock) {
    this.clock = clock;
    lastTickMillis = clock.monotonicMillis();
  }

  public void tick() {
    long now = clock.monotonicMillis();
    long gap = now - lastTickMillis;
    lastTickMillis = now;
    strainMillis *= STRAIN_MEMORY_MILLIS / (STRAIN_MEMORY_MILLIS + gap);
    strainMillis += Math.clamp(gap - STEP_MILLIS_MAX, 0, STRAIN_MILLIS_PER_STEP_MAX);
    double slowdown = Math.clamp(strainMillis / STRAIN_MILLIS_BORNE, 1, SLOWDOWN_MAX);
    millis += Math.min(gap, STEP_MILLIS_MAX) / slowdown;
  }

  public long millis() {
    return (long) millis;
  }
}
