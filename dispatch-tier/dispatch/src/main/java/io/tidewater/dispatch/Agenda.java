package io.tidewater.dispatch;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What the scheduler is to look at in the next flush, so that it never scans for work. */
final class Agenda {
  final ArrayDeque<JobType> types = new ArrayDeque<>();
  final ArrayDeque<Pool> pools = new ArrayDeque<>();
  final Set<Matcher> matchers = new LinkedHashSet<>();

  /** What a wide queue's other dispatchers have yet to hear. */
  final Map<JobType, Integer> strikes = new LinkedHashMap<>();

  final Set<Pool> backingOff = new LinkedHashSet<>();

  /** The type may have a job to start. */
  void offer(JobType type) {
    if (type.enterAgenda()) {
      types.add(type);
    }
  }

  /** The pool may have a slot to fill. */
  void wake(Pool pool) {
    if (pool.controller.hasWaiters() && pool.enterAgenda()) {
      pools.add(pool);
    }
  }

  void refresh(Taker taker) {
    taker.refresh();
    taker.pool.lookForTypes();
    wake(taker.pool);
  }
}
