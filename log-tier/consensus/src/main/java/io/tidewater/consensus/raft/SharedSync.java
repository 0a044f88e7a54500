package io.tidewater.consensus.raft;

import io.tidewater.platform.Platform;

/**
 * Lets a node's own proposals wait for the entries that it follows, so that one sync a beat serves
 * all its groups. Nodes beat in step, so those entries arrive about when the proposals reach their
 * followers, and no commit is later for it.
 */
final class SharedSync {
  private static final int BEATS_REMEMBERED = 4;

  private final Platform platform;
  private long followedAtNanos;
  private long waitEndsAtNanos;

  SharedSync(Platform platform) {
    this.platform = platform;
    waitEndsAtNanos = now();
    followedAtNanos = now() - Integer.MAX_VALUE;
  }

  /**
   * They wait only if other leaders' entries came in the last few beats, but not yet in this one.
   * Half a beat later they give up, as a leader with a light load has no entry for some beats.
   */
  void proposedToIdleLog() {
    long beat = platform.background().beatNanos();
    long sinceNanos = now() - followedAtNanos;
    boolean isEntryDue = sinceNanos > beat * 3 / 8 && sinceNanos < BEATS_REMEMBERED * beat;
    waitEndsAtNanos = now() + (isEntryDue ? beat / 2 : 0);
  }

  void followed() {
    followedAtNanos = now();
    endWait();
  }

  void endWait() {
    waitEndsAtNanos = now();
  }

  /** Only within a flush. If they wait on, it asks for another flush by the end of that. */
  boolean waitsOn() {
    long leftNanos = waitEndsAtNanos - now();
    if (leftNanos > 0) {
      platform.background().flushWithin(leftNanos);
    }
    return leftNanos > 0;
  }

  private long now() {
    return platform.clock().monotonicNanos();
  }
}
