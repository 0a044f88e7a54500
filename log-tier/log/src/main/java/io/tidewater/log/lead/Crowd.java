package io.tidewater.log.lead;

import java.util.BitSet;

/**
 * Roughly how many senders a shard has heard from lately. An entry that waits for company is worth
 * its delay only while most of them are elsewhere: if all are waiting for it, no company can come.
 */
final class Crowd {
  private static final int BITS = 1_024;
  private static final long PERIOD_NANOS = 200_000_000;
  private static final int SENDERS_PER_WAITING = 6;

  private final BitSet heard = new BitSet(BITS);
  private long periodStartNanos;
  private int senders;

  Crowd(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Senders' numbers are random. */
  void heard(long sender) {
    heard.set(Math.floorMod(sender, BITS));
  }

  /** Whether so many waiting requests are few among the senders. Never true for a lone caller. */
  boolean outnumbers(int waiting, long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      senders = elapsedNanos < 2 * PERIOD_NANOS ? heard.cardinality() : 0;
      heard.clear();
      periodStartNanos = nowNanos;
    }
    return senders > SENDERS_PER_WAITING * Math.max(1, waiting);
  }
}
