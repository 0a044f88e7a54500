package io.tidewater.client.core;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Limits;

/** A job that a {@link Subscription} holds, from its delivery until its outcome. */
public final class Lease {
  private final Delivery delivery;
  private final long receivedAtMillis;
  private final long slackEndsAtMillis;
  private long renewAtMillis;
  private boolean renewing;
  private boolean overran;
  private boolean stuck;
  private boolean writtenOff;
  private volatile boolean lost;

  Lease(Delivery delivery, long nowMillis, long slackMillis) {
    this.delivery = delivery;
    receivedAtMillis = nowMillis;
    slackEndsAtMillis = nowMillis + slackMillis;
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

  /** Gives it up while its handler runs on. */
  void writeOff(boolean isUnreported) {
    writtenOff = isUnreported;
    lose();
  }

  /** True once, if it was written off: a completion is then still news. */
  boolean takeWriteOff() {
    boolean was = writtenOff;
    writtenOff = false;
    return was;
  }

  long receivedAtMillis() {
    return receivedAtMillis;
  }

  /** Until then its completion may wait for others to share a message with. */
  long slackEndsAtMillis() {
    return slackEndsAtMillis;
  }

  long renewAtMillis() {
    return renewAtMillis;
  }

  /** Whether an answer about it is awaited from the cluster. */
  boolean isRenewing() {
    return renewing;
  }

  void startRecording() {
    renewing = true;
  }

  void startRenewal(long nowMillis) {
    renewing = true;
    renewAtMillis = nowMillis + renewalMillis();
  }

  void answered() {
    renewing = false;
  }

  boolean hasOverrun() {
    return overran;
  }

  void markOverrun() {
    overran = true;
  }

  boolean isStuck() {
    return stuck;
  }

  void markStuck() {
    stuck = true;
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
