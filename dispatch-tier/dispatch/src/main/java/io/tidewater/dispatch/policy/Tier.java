package io.tidewater.dispatch.policy;

import java.util.List;

/** Where a type waits. They are served in this order, but the last four as equals. */
enum Tier {
  /** It keeps up, with quick jobs that have come back since any slowdown began. */
  PROVEN,
  /** Nothing speaks against it, but it has completed nothing since the slowdown began. */
  UNTRIED,
  /** It keeps up, with jobs whose slots would not come back in time for quick ones. */
  LONG,
  /** The backlogs again, cheapest first, so that a healthy type recovers from a pause. */
  CATCHING_UP,

  /** It has strikes. A few more jobs will tell chance from a slowdown. */
  TRIAL,
  /** Its jobs are on time, but it has more of them than there are slots. */
  BACKLOG,
  /** Like a backlog, while a {@link ConcurrencySearch} holds it to a limit. */
  LIMITED,
  /** Its trial is over, and its jobs come back late. */
  SLOW,
  /** Its jobs do not come back, or it is waiting to see whether one does. */
  HUNG;

  static final List<Tier> ALL = List.of(values());

  /** Whether it has a few slots of its own, so that the tiers ahead cannot crowd it out. */
  boolean hasFloor() {
    return this != CATCHING_UP && this != LIMITED && this != HUNG;
  }

  /** Whether its types are held to a fair share of the slots. */
  boolean isShared() {
    return compareTo(BACKLOG) >= 0;
  }
}
