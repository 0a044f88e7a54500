package io.tidewater.client.core;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** A job that a {@link Subscription} holds, from its delivery until its outcome is confirmed. */
public final class Lease extends Chain.Member<Lease> {
  private final Delivery delivery;
  private final long receivedAtMillis;
  private final long slackMillis;
  private long renewAtMillis;
  private boolean renewing;
  private boolean owesStart;
  private boolean overran;
  private boolean awaitsThread;
  private long runsFromMillis;
  private boolean stuck;
  private boolean finished;
  private long endsAtMillis;
  private boolean stale;
  private volatile Freshness freshness;
  private volatile boolean lost;
  private volatile boolean told;
  private @Nullable Object attachment;

  Lease(Delivery delivery, Freshness freshness, long nowMillis, long slackMillis) {
    this.delivery = delivery;
    this.freshness = freshness;
    owesStart = canExpire();
    receivedAtMillis = nowMillis;
    runsFromMillis = nowMillis + Limits.DELAY_MILLIS_MAX;
    this.slackMillis = slackMillis;
    grantedAt(freshness.sinceMillis());
  }

  private void grantedAt(long millis) {
    renewAtMillis = millis + renewalMillis();
    endsAtMillis = millis + Math.min(delivery.leaseMillis(), Limits.DELAY_MILLIS_MAX);
  }

  Freshness freshness() {
    return freshness;
  }

  /** The cluster has granted it anew. */
  void checked(Freshness found, long nowMillis) {
    grantedAt(found.sinceMillis());
    checkEnd(nowMillis);
    freshness = found;
  }

  /** Whatever its subscription's listener keeps with it. */
  public @Nullable Object attachment() {
    return attachment;
  }

  public void attach(@Nullable Object kept) {
    attachment = kept;
  }

  public Delivery delivery() {
    return delivery;
  }

  /** Tells the handler whether the lease has ended or run out. Safe on any thread. */
  public boolean isLost() {
    if (lost) {
      told = true;
    }
    return told;
  }

  /** Whether {@link #isLost} has said so, after which the handler may have given up. */
  public boolean wasToldLost() {
    return told;
  }

  /** It has ended for good. */
  void lose() {
    stale = true;
    lost = true;
  }

  boolean isStale() {
    return stale;
  }

  /** Until then the cluster has promised it. */
  long endsAtMillis() {
    return endsAtMillis;
  }

  /** Past its end it counts as lost, unless a renewal that is on its way still holds. */
  void checkEnd(long nowMillis) {
    lost = stale || nowMillis >= endsAtMillis;
  }

  void extendTo(long atMillis) {
    endsAtMillis = Math.max(endsAtMillis, atMillis);
  }

  long receivedAtMillis() {
    return receivedAtMillis;
  }

  boolean isLong(long nowMillis) {
    return nowMillis - receivedAtMillis >= LongRuns.MILLIS_MIN;
  }

  /** For so long its completion may wait for others to share a message with. */
  long slackMillis() {
    return slackMillis;
  }

  long renewAtMillis() {
    return renewAtMillis;
  }

  /** Whether an answer about it is awaited from the cluster. */
  boolean isRenewing() {
    return renewing;
  }

  /** Whether its job expires unless the cluster hears of its start. Safe on any thread. */
  public boolean canExpire() {
    return Boolean.TRUE.equals(delivery.expires());
  }

  /** Whether its time to start is surely over, however quick its delivery was. */
  boolean hasExpired(long nowMillis) {
    Long within = delivery.startWithinMillis();
    return within != null && nowMillis - receivedAtMillis > within;
  }

  boolean owesStart() {
    return owesStart;
  }

  void markStartTold() {
    owesStart = false;
  }

  void startCheck() {
    renewing = true;
  }

  void startRenewal(long nowMillis) {
    renewing = true;
    renewAtMillis = nowMillis + renewalMillis();
  }

  void answered() {
    renewing = false;
  }

  /** Until this its run has no end in sight, as the wait for a check is no part of it. */
  synchronized void startAt(long nowMillis) {
    runsFromMillis = nowMillis;
  }

  /** Its run counts from {@link #begin}. It may wait for that for as long as it may run. */
  public synchronized void awaitThread() {
    awaitsThread = true;
  }

  /** False if it has waited too long or is lost, and must not run. Safe on any thread. */
  public synchronized boolean begin(long afterMillis) {
    if (overran || lost) {
      return false;
    }
    awaitsThread = false;
    runsFromMillis += afterMillis;
    return true;
  }

  synchronized boolean awaitsThread() {
    return awaitsThread;
  }

  synchronized boolean hasOverrun() {
    return overran;
  }

  /** True the first time that its time is up. */
  synchronized boolean overrunsAt(long nowMillis) {
    boolean isNews = !overran && nowMillis >= runEndsAtMillis();
    overran |= isNews;
    return isNews;
  }

  /** Its renewals so far reach little past its longest run, and its outcome may take longer. */
  void markFinished(long nowMillis) {
    finished = true;
    long leftMillis =
        Math.min(endsAtMillis, runEndsAtMillis() + 2 * Subscription.UNWIND_MILLIS) - nowMillis;
    renewAtMillis = Math.min(renewAtMillis, nowMillis + leftMillis / 3);
  }

  boolean isFinished() {
    return finished;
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

  synchronized long runEndsAtMillis() {
    return runsFromMillis + Math.min(delivery.maxRunMillis(), Limits.DELAY_MILLIS_MAX);
  }
}
