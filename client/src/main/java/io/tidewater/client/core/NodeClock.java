package io.tidewater.client.core;

import io.tidewater.protocol.message.RelayMessage;
import org.jspecify.annotations.Nullable;

/**
 * Bounds when the replies on one connection were sent, on the client's clock. A reply was stamped
 * after its request left, and that ties the node's clock to this one for the later stamps too.
 */
final class NodeClock {
  /** NTP slews each of two clocks by up to half a thousandth. */
  private static final long MILLIS_PER_MILLI_OF_DRIFT = 1_000;

  private static final long ERROR_MILLIS_BORNE = 50;
  private static final long REVIEW_MILLIS_MIN = 250;
  private static final long REVIEW_MILLIS_MAX = ERROR_MILLIS_BORNE * MILLIS_PER_MILLI_OF_DRIFT;

  private boolean isTied;

  /** When the node's clock read {@code tieStamp}, the client's read at least this. */
  private long tieMillis;

  private long tieStamp;

  /** When the node's clock read {@code ceilingStamp}, the client's read at most this. */
  private long ceilingMillis;

  private long ceilingStamp;
  private long keepsTieUntilStamp = Long.MIN_VALUE;
  private long lastAnsweredAskMillis = Long.MIN_VALUE;
  private long sentAtMillis;
  private long reviewedAtMillis;
  private long reviewMillis = REVIEW_MILLIS_MIN;

  NodeClock(long nowMillis) {
    reviewedAtMillis = nowMillis;
  }

  void heard(long askedAtMillis, @Nullable Long stamp, long nowMillis) {
    lastAnsweredAskMillis = Math.max(lastAnsweredAskMillis, askedAtMillis);
    if (stamp == null) {
      // Most kinds of reply have no stamp, but replies arrive in the order in which they left.
      sentAtMillis = lastAnsweredAskMillis;
      return;
    }
    long elapsed = stamp - tieStamp;
    long byTie = tieMillis + elapsed - Math.abs(elapsed) / MILLIS_PER_MILLI_OF_DRIFT;
    // A tie that gives a time yet to come is wrong, as after the machine was suspended.
    boolean holds = isTied && byTie <= nowMillis + 1;
    watchForPause(askedAtMillis, stamp, nowMillis, holds);
    if (holds && (byTie >= askedAtMillis || stamp < keepsTieUntilStamp)) {
      sentAtMillis = byTie;
      return;
    }
    if (!holds || askedAtMillis - byTie > ERROR_MILLIS_BORNE) {
      reviewMillis = REVIEW_MILLIS_MIN;
    }
    isTied = true;
    tieMillis = askedAtMillis;
    tieStamp = stamp;
    sentAtMillis = askedAtMillis;
  }

  /**
   * A node whose clock has stood still may go on for a term by start leases that are over. The old
   * tie makes what it sends meanwhile seem as old as the pause, so that those jobs are checked.
   */
  private void watchForPause(long askedAtMillis, long stamp, long nowMillis, boolean isTieValid) {
    long elapsed = stamp - ceilingStamp;
    long byCeiling = ceilingMillis + elapsed + Math.abs(elapsed) / MILLIS_PER_MILLI_OF_DRIFT;
    boolean hasStoodStill = isTieValid && askedAtMillis - byCeiling > ERROR_MILLIS_BORNE;
    if (hasStoodStill) {
      keepsTieUntilStamp = stamp + RelayMessage.START_LEASE_MILLIS;
    }
    if (hasStoodStill || !isTieValid || nowMillis < byCeiling) {
      ceilingMillis = nowMillis;
      ceilingStamp = stamp;
    }
  }

  /** The latest reply was sent no earlier. */
  long sentAtMillis() {
    return sentAtMillis;
  }

  /**
   * Whether to make a round trip now, since the latest reply may only seem old. Those that bring no
   * better tie grow rare.
   */
  boolean claimsReview(long nowMillis) {
    if (!isTied
        || nowMillis - sentAtMillis <= ERROR_MILLIS_BORNE
        || nowMillis - reviewedAtMillis < reviewMillis) {
      return false;
    }
    reviewedAtMillis = nowMillis;
    reviewMillis = Math.min(2 * reviewMillis, REVIEW_MILLIS_MAX);
    return true;
  }
}
