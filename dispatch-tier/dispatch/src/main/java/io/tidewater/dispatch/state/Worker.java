package io.tidewater.dispatch.state;

import io.tidewater.dispatch.policy.WorkerHealth;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.message.Link;
import java.util.LinkedHashMap;
import java.util.Map;

/** One connection that has asked for jobs, and how far it can be trusted with more. */
public final class Worker {
  public static final int BYTES = 256;
  public static final int STRAY_BYTES = 64;

  private static final int BACK_OFF_FACTOR = 5;

  /** How it has behaved since it was last heard from. */
  public enum Standing {
    HEARD,
    /** It has had a job for a second. It gets more only if nobody else is free. */
    QUIET,
    /** It let a lease expire, and gets no more. */
    SILENT
  }

  private final Link link;
  private final WorkerHealth health;
  private final Chain.Link<Worker> amongSending = new Chain.Link<>(this);
  private final Map<Long, Taker> takers = new LinkedHashMap<>(2);

  /**
   * Leases that are not running here but still fill one of its slots, by ID: they expired, were
   * dropped, or came from another dispatcher. Only the worker's report frees the slot.
   */
  private final Map<Long, Taker> strays = new LinkedHashMap<>(0);

  private Standing standing = Standing.HEARD;
  private long heardAt;

  private boolean resting;

  /** When {@code FaultyWorkers} is to warn of it, if it is still faulty. */
  private long warnAt;

  private final Company company = new Company(false);

  /** Whether its process has said that it also runs the jobs of other dispatchers. */
  private boolean hasOtherSources;

  private boolean gone;

  private long unsentBytes;

  /** When its socket last took a delivery, or had none to take. */
  private long drainedAt;

  /** When its socket was last seen to take part of a message; 0 if never. */
  private long movedAt;

  private long bytesAtSocket;

  /** Whether its latest jobs waited for its link. It then gets one at a time. */
  private boolean lagging;

  private boolean laggingNow;

  private final long unsentBytesMax;

  public Worker(Link link, long serial, long unsentBytesMax) {
    health = new WorkerHealth(serial);
    this.link = link;
    this.unsentBytesMax = unsentBytesMax;
  }

  public Link link() {
    return link;
  }

  public Chain.Link<Worker> amongSending() {
    return amongSending;
  }

  public WorkerHealth health() {
    return health;
  }

  public Map<Long, Taker> takers() {
    return takers;
  }

  public Map<Long, Taker> strays() {
    return strays;
  }

  public long warnAt() {
    return warnAt;
  }

  public Company company() {
    return company;
  }

  public boolean hasOtherSources() {
    return hasOtherSources;
  }

  /** Whether its connection has ended, or it has said nothing since that time. */
  public boolean mayHaveDiedBy(long time) {
    return gone || heardAt <= time;
  }

  public long unsentBytes() {
    return unsentBytes;
  }

  /** A full link drops packets, so one that is known to move may pause for TCP's back-off. */
  public boolean isStuck(long patience, long now) {
    return now - Math.max(movedAt, drainedAt) > (movedAt > 0 ? BACK_OFF_FACTOR : 1) * patience;
  }

  public boolean isLagging() {
    return lagging;
  }

  /** For one that has unsent jobs. */
  public void watchLink(long patience, long now) {
    long left = link.unsentBytes();
    movedAt = left < bytesAtSocket ? now : movedAt;
    bytesAtSocket = left;
    if (!laggingNow && now - drainedAt > patience) {
      laggingNow = true;
      lagging = true;
      takers.values().forEach(Taker::requeue);
    }
  }

  /** Returns whether it had been in doubt. */
  public boolean hear(long now) {
    boolean was = standing != Standing.HEARD;
    heardAt = now;
    standing = Standing.HEARD;
    return was;
  }

  void noteOtherSources() {
    hasOtherSources = true;
  }

  public void noteGone() {
    gone = true;
  }

  /** Follows its health. Returns whether it rests now. */
  public boolean updateRest(long now) {
    resting = health.isResting(now);
    return resting;
  }

  public void warnFrom(long time) {
    warnAt = time;
  }

  public void queued(int bytes, long now) {
    drainedAt = unsentBytes == 0 ? now : drainedAt;
    unsentBytes += bytes;
  }

  public void sent(int bytes, long sentAt) {
    unsentBytes -= bytes;
    Invariant.check(unsentBytes >= 0, "a delivery leaves once", link);
    drainedAt = Math.max(drainedAt, sentAt);
    if (unsentBytes == 0) {
      bytesAtSocket = 0;
      lagging = laggingNow;
      laggingNow = false;
    }
  }

  public boolean isClogged() {
    return unsentBytes >= (lagging ? 1 : unsentBytesMax);
  }

  public boolean takesJobs() {
    return !resting && standing != Standing.SILENT && !isClogged();
  }

  public boolean isDoubtful() {
    return standing != Standing.HEARD || lagging;
  }

  /** Lowers its standing if it has said nothing since the given time. */
  public void doubt(Standing lower, long since) {
    if (heardAt <= since && standing.compareTo(lower) < 0) {
      standing = lower;
      takers.values().forEach(Taker::requeue);
    }
  }
}
