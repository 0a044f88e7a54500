package io.tidewater.dispatch;

import io.tidewater.dispatch.policy.WorkerHealth;
import io.tidewater.protocol.message.Link;
import java.util.LinkedHashMap;
import java.util.Map;

/** One connection that has asked for jobs, and how far it can be trusted with more. */
final class Worker {
  static final int BYTES = 256;

  /** How it has behaved since it was last heard from. */
  enum Standing {
    HEARD,
    /** It has had a job for a second. It gets more only if nobody else is free. */
    QUIET,
    /** It let a lease expire, and gets no more. */
    SILENT
  }

  final Link link;
  final WorkerHealth health;
  final Map<Long, Taker> takers = new LinkedHashMap<>(2);

  /**
   * Leases that are not running here but still fill one of its slots, by ID: they expired, were
   * dropped, or came from another dispatcher. Only the worker's report frees the slot.
   */
  final Map<Long, Taker> strays = new LinkedHashMap<>(0);

  Standing standing = Standing.HEARD;
  long heardAt;

  private boolean resting;

  /** When {@link FaultyWorkers} is to warn of it, if it is still faulty. */
  long warnAt;

  /** Whether {@link Quarantine} has it to itself. */
  boolean setAside;

  /** Leases that it was given here, and that are still running. */
  int leases;

  /** When it last lost a lease while it had others open. */
  private long lostBatchAt = Nanos.NEVER;

  long unsentBytes;

  /** When its socket last took a delivery, or had none to take. */
  long drainedAt;

  private final long unsentBytesMax;

  Worker(Link link, long serial, long unsentBytesMax) {
    health = new WorkerHealth(serial);
    this.link = link;
    this.unsentBytesMax = unsentBytesMax;
  }

  /** Returns whether it had been in doubt. */
  boolean hear(long now) {
    boolean was = isDoubtful();
    heardAt = now;
    standing = Standing.HEARD;
    return was;
  }

  void countLeases(int change) {
    leases += change;
  }

  /** Notes that a lease is expiring, and tells whether others were lost with it. */
  boolean losesInCompany(Lease lease, long now) {
    if (leases > 1) {
      lostBatchAt = now;
    }
    return lostBatchAt >= lease.startedAt;
  }

  void setAside(boolean aside) {
    setAside = aside;
  }

  /** Follows its health. Returns whether it rests now. */
  boolean updateRest(long now) {
    resting = health.isResting(now);
    return resting;
  }

  void warnFrom(long time) {
    warnAt = time;
  }

  void queued(int bytes, long now) {
    drainedAt = unsentBytes == 0 ? now : drainedAt;
    unsentBytes += bytes;
  }

  void sent(int bytes, long sentAt) {
    unsentBytes -= bytes;
    drainedAt = Math.max(drainedAt, sentAt);
  }

  boolean isClogged() {
    return unsentBytes >= unsentBytesMax;
  }

  boolean takesJobs() {
    return !setAside && !resting && standing != Standing.SILENT && !isClogged();
  }

  boolean isDoubtful() {
    return standing != Standing.HEARD;
  }

  /** Lowers its standing if it has said nothing since the given time. */
  void doubt(Standing lower, long since) {
    if (heardAt <= since && standing.compareTo(lower) < 0) {
      standing = lower;
      takers.values().forEach(Taker::requeue);
    }
  }
}
