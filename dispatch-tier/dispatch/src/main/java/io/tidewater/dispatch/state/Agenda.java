package io.tidewater.dispatch.state;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What the scheduler is to look at in the next flush, so that it never scans for work. */
public final class Agenda {
  private final ArrayDeque<JobType> types = new ArrayDeque<>();
  private final ArrayDeque<Pool> pools = new ArrayDeque<>();
  private final Set<Matcher> matchers = new LinkedHashSet<>();

  /** What a wide queue's other dispatchers have yet to hear. */
  private final Map<JobType, Integer> strikes = new LinkedHashMap<>();

  private final Set<Pool> backingOff = new LinkedHashSet<>();

  public ArrayDeque<JobType> types() {
    return types;
  }

  public ArrayDeque<Pool> pools() {
    return pools;
  }

  public Set<Matcher> matchers() {
    return matchers;
  }

  public Map<JobType, Integer> strikes() {
    return strikes;
  }

  public Set<Pool> backingOff() {
    return backingOff;
  }

  /** The type may have a job to start. */
  public void offer(JobType type) {
    if (type.enterAgenda()) {
      types.add(type);
    }
  }

  /** The pool may have a slot to fill. */
  public void wake(Pool pool) {
    if (pool.controller().hasWaiters() && pool.enterAgenda()) {
      pools.add(pool);
    }
  }

  public void refresh(Taker taker) {
    taker.refresh();
    taker.pool().slotCounts().countPolls();
    taker.pool().lookForTypes();
    wake(taker.pool());
  }
}
