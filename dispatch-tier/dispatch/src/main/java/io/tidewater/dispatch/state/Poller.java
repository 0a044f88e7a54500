package io.tidewater.dispatch.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A process that polls. It runs the jobs of many polls at once, and a gateway's connection carries
 * the polls of many workers, so only its name tells which jobs crash together. The unnamed ones at
 * an address count as one, though they may be a whole fleet behind a proxy. A Java process that
 * leases by hand may serve a fleet too, and is treated as unnamed.
 */
public final class Poller {
  /** A whole fleet's jobs may be lost a few times, and must not queue up at its one address. */
  public static final int LOSSES_TO_TAKE_TURNS = 4;

  /** Among unnamed pollers some short job is always open, which says nothing of a crash. */
  private static final long SILENCE = Nanos.SECOND;

  private final boolean named;
  private final Set<Taker> polls = new LinkedHashSet<>();

  /** In order of their start. */
  private final Set<Lease> leases = new LinkedHashSet<>();

  private long lostBatchAt = Nanos.NEVER;
  private boolean setAside;

  public Poller(boolean named) {
    this.named = named;
  }

  public boolean isNamed() {
    return named;
  }

  void waits(Taker poll) {
    polls.add(poll);
  }

  void ended(Taker poll) {
    polls.remove(poll);
  }

  public List<Taker> polls() {
    return List.copyOf(polls);
  }

  void count(Lease lease, int change) {
    if (change > 0) {
      leases.add(lease);
    } else {
      leases.remove(lease);
    }
  }

  /** Unnamed pollers are never emptied, as that could stop a fleet. They take one at a time. */
  public boolean isReadyForSuspect() {
    return !named || leases.isEmpty();
  }

  public boolean isAway() {
    return leases.isEmpty() && polls.isEmpty();
  }

  /** Notes that a lease is expiring, and tells whether others were lost with it. */
  public boolean losesInCompany(Lease lease, long now) {
    long startedBy = now - (named ? 0 : Math.min(SILENCE, lease.lengthMillis() * Nanos.MILLI / 4));
    Lease oldestOther = leases.stream().filter(any -> any != lease).findFirst().orElse(null);
    if (oldestOther != null && oldestOther.startedAt() <= startedBy) {
      lostBatchAt = Math.max(lostBatchAt, startedBy);
      // Otherwise one long job at the address would let a job that merely hangs run on and on.
      return named || lease.sharedLosses() < LOSSES_TO_TAKE_TURNS;
    }
    return lostBatchAt >= lease.startedAt();
  }

  boolean takesJobs() {
    return !(setAside && named);
  }

  public boolean isSetAside() {
    return setAside;
  }

  public void setAside(boolean aside, Agenda agenda) {
    setAside = aside;
    polls.forEach(agenda::refresh);
  }
}
