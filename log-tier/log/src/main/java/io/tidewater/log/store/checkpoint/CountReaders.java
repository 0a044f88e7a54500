package io.tidewater.log.store.checkpoint;

import io.tidewater.protocol.Clock;
import java.util.ArrayDeque;

/** Keeps statistics from reading counts by type that are over a second old. */
public final class CountReaders {
  private static final long AGE_MILLIS_MAX = 1_000;

  /** Statistics must outlast a bad disk, so each state of the counts is waited for only once. */
  private static final long WAIT_MILLIS_MAX = 1_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Clock clock;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private long countedAtMillis = NEVER;
  private long waitingSinceMillis = NEVER;

  CountReaders(Clock clock) {
    this.clock = clock;
  }

  public void add(Runnable reader) {
    long now = clock.monotonicMillis();
    if (areFresh(now)) {
      reader.run();
      return;
    }
    if (waitingSinceMillis == NEVER) {
      waitingSinceMillis = now;
    }
    waiting.add(reader);
    tick();
  }

  public void release() {
    while (!waiting.isEmpty()) {
      waiting.remove().run();
    }
  }

  /** The counts now cover every change before this monotonic time. */
  void countedAsOf(long millis) {
    countedAtMillis = millis;
    if (waiting.isEmpty()) {
      waitingSinceMillis = NEVER;
    }
  }

  /** Whether a reader that runs now has waited in vain. */
  public boolean haveGivenUp() {
    return !areFresh(clock.monotonicMillis());
  }

  boolean areWaiting() {
    return !waiting.isEmpty();
  }

  void tick() {
    long now = clock.monotonicMillis();
    if (areFresh(now)) {
      waitingSinceMillis = NEVER;
      release();
    } else if (now - waitingSinceMillis >= WAIT_MILLIS_MAX) {
      release();
    }
  }

  private boolean areFresh(long nowMillis) {
    return nowMillis - countedAtMillis < AGE_MILLIS_MAX;
  }
}
