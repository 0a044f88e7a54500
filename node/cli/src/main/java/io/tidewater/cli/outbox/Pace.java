package io.tidewater.cli.outbox;

import java.time.Duration;

/** When something that is repeated may next be done. At first it is due. */
final class Pace {
  private long dueAtNanos = System.nanoTime();

  boolean isDue() {
    return System.nanoTime() - dueAtNanos >= 0;
  }

  void restFor(Duration gap) {
    dueAtNanos = System.nanoTime() + gap.toNanos();
  }

  /** If it is due, it is next due after the gap. */
  boolean takeTurn(Duration gap) {
    boolean isDue = isDue();
    if (isDue) {
      restFor(gap);
    }
    return isDue;
  }
}
