package io.tidewater.client.core;

import io.tidewater.protocol.Delivery;

/**
 * How lately a leased job is known to have been unfinished, on the client's clock. No job may start
 * over a second after its completion or cancel was confirmed, so one that is not fresh is checked
 * with the cluster first. The Node.js and Python clients have the same rule.
 *
 * @param sinceMillis its delivery was sent, or its lease last granted, no earlier than this
 * @param lastCheckMillis how long the latest check took; 0 if there was none
 * @param expiresAtMillis the job may expire from then on
 */
record Freshness(
    long sinceMillis,
    long untilMillis,
    long lastCheckMillis,
    long earlierCheckMillis,
    long expiresAtMillis) {
  /** The rest of the second is for getting the handler going. */
  private static final long MILLIS = 750;

  private static final long JITTER_MILLIS = 100;

  static Freshness ofDelivery(long sentAtMillis) {
    return new Freshness(sentAtMillis, sentAtMillis + MILLIS, 0, 0, Long.MAX_VALUE);
  }

  /** For one job of the delivery. */
  Freshness of(Delivery job) {
    Long within = job.startWithinMillis();
    return within == null
        ? this
        : new Freshness(sinceMillis, untilMillis, 0, 0, sinceMillis + within);
  }

  boolean holdsAt(long nowMillis) {
    return nowMillis <= lastMillis();
  }

  long lastMillis() {
    return Math.min(untilMillis, expiresAtMillis - 1);
  }

  /** Three slow checks running show a way that allows no quicker, and jobs must still start. */
  Freshness checked(long askedAtMillis, long nowMillis) {
    long took = nowMillis - askedAtMillis;
    long quickest = Math.min(took, Math.min(lastCheckMillis, earlierCheckMillis));
    long until = askedAtMillis + Math.max(MILLIS, quickest + JITTER_MILLIS);
    // A check that passed after that time shows that the delivery was sent later than was feared.
    long expiresAt = askedAtMillis < expiresAtMillis ? expiresAtMillis : Long.MAX_VALUE;
    return new Freshness(askedAtMillis, until, took, lastCheckMillis, expiresAt);
  }
}
