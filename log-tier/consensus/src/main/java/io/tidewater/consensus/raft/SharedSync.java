package io.tidewater.consensus.raft;

import io.tidewater.platform.Platform;

/**
 * Lets a node's own proposals wait for the entries that it follows, so that one sync a beat serves
 * all its groups. Nodes beat in step, so those entries arrive about when the proposals reach their
 * followers, and no commit is later for it.
 */
final class SharedSync {
  private final Platform platform;
  private long followedAtNanos;
  private boolean waiting;

  SharedSync(Platform platform) {
    this.platform = platform;
    followedAtNanos = platform.clock().monotonicNanos() - Integer.MAX_VALUE;
  }

  /** They wait only if other leaders' entries came about a beat ago, and so are due again. */
  void proposedToIdleLog() {
    long beat = platform.background().beatNanos();
    long sinceNanos = platform.clock().monotonicNanos() - followedAtNanos;
    waiting = sinceNanos > beat * 3 / 4 && sinceNanos < beat * 3 / 2;
  }

  void followed() {
    followedAtNanos = platform.clock().monotonicNanos();
    endWait();
  }

  void endWait() {
    waiting = false;
  }

  boolean isWaiting() {
    return waiting;
  }
}
