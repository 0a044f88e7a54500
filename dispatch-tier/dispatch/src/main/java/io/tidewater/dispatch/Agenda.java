package io.tidewater.dispatch;

import java.util.ArrayDeque;

/** What the scheduler is to look at in the next flush, so that it never scans for work. */
final class Agenda {
  final ArrayDeque<JobType> types = new ArrayDeque<>();
  final ArrayDeque<Pool> pools = new ArrayDeque<>();

  /** The type may have a job to start. */
  void offer(JobType type) {
    if (!type.offered) {
      type.offered = true;
      types.add(type);
    }
  }

  /** The pool may have a slot to fill. */
  void wake(Pool pool) {
    if (!pool.woken && !pool.lanes.isEmpty()) {
      pool.woken = true;
      pools.add(pool);
    }
  }

  void refresh(Taker taker) {
    taker.refresh();
    wake(taker.pool);
  }
}
