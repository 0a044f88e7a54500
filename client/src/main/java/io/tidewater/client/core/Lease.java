package io.tidewater.client.core;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Limits;

/** A job that a {@link Subscription} holds, from its delivery until its outcome. */
public final class Lease {
  private final Delivery delivery;
  final long receivedAtMillis;
  long slackEndsAtMillis = Long.MIN_VALUE;
  long renewAtMillis;
  boolean renewing;
  boolean overran;
  boolean stuck;
  boolean writtenOff;
  private volatile boolean lost;

  Lease(Delivery delivery, long nowMillis) {
    this.delivery = delivery;
    receivedAtMillis = nowMillis;
    renewAtMillis = nowMillis + renewalMillis();
  }

  public Delivery delivery() {
    return delivery;
  }

  /** Whether the lease is known to have ended before its outcome. Safe on any thread. */
  public boolean isLost() {
    return lost;
  }

  void lose() {
    lost = true;
  }

  int dispatcher() {
    return delivery.lease().dispatcher();
  }

  /** What a renewal asks for. A policy may grant more at first than an extension can. */
  long lengthMillis() {
    return Math.min(delivery.leaseMillis(), Limits.LEASE_MILLIS_MAX);
  }

  /** A third of the lease, which leaves time for a renewal to survive a failover. */
  long renewalMillis() {
    return Math.max(1, lengthMillis() / 3);
  }

  long runEndsAtMillis() {
    return receivedAtMillis + Math.min(delivery.maxRunMillis(), Limits.DELAY_MILLIS_MAX);
  }
}
