package io.tidewater.dispatch;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * An HTTP worker that has given its name. It runs the jobs of many polls at once, and a gateway's
 * connection carries the polls of many workers, so only the name tells which jobs crash together.
 */
final class Poller {
  private final Set<Taker> polls = new LinkedHashSet<>();
  private int leases;
  private long lostBatchAt = Nanos.NEVER;
  private boolean setAside;

  void waits(Taker poll) {
    polls.add(poll);
  }

  void ended(Taker poll) {
    polls.remove(poll);
  }

  List<Taker> polls() {
    return List.copyOf(polls);
  }

  void countLeases(int change) {
    leases += change;
  }

  boolean runsNothing() {
    return leases == 0;
  }

  boolean isAway() {
    return leases == 0 && polls.isEmpty();
  }

  /** Notes that a lease is expiring, and tells whether others were lost with it. */
  boolean losesInCompany(Lease lease, long now) {
    if (leases > 1) {
      lostBatchAt = now;
    }
    return lostBatchAt >= lease.startedAt;
  }

  boolean isSetAside() {
    return setAside;
  }

  void setAside(boolean aside, Agenda agenda) {
    setAside = aside;
    polls.forEach(agenda::refresh);
  }
}
