package io.tidewater.client.core;

import io.tidewater.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Completions that wait for a worker's other young jobs, so that one message reports them all. The
 * dispatcher allows that only while it has slots to spare, and a lone job never waits.
 */
final class HeldOutcomes {
  /** Jobs that run longer seldom end within a slack of each other. */
  private static final int SLACKS_RUN_MAX = 10;

  private record Held(Lease lease, Outcome outcome, long sinceMillis) {}

  private final Scheduler scheduler;
  private final BiConsumer<Lease, Outcome> report;
  private final Scheduler.Alarm alarm;
  private final List<Held> held = new ArrayList<>();

  HeldOutcomes(Scheduler scheduler, BiConsumer<Lease, Outcome> report) {
    this.scheduler = scheduler;
    this.report = report;
    alarm = scheduler.alarm(this::release);
  }

  /** Reports the outcome, now or within its lease's slack. */
  void add(Lease lease, Outcome outcome, Iterable<Lease> running) {
    long now = scheduler.now();
    long waitMillis = lease.slackMillis() - ClientCore.TIMER_GRID_MILLIS;
    if (outcome.action() == Outcome.Action.COMPLETE
        && waitMillis > 0
        && now - lease.receivedAtMillis() < SLACKS_RUN_MAX * lease.slackMillis()
        && anyCameSince(lease.receivedAtMillis(), running)) {
      held.add(new Held(lease, outcome, now));
      alarm.ringBy(now + waitMillis);
    } else {
      release();
      report.accept(lease, outcome);
    }
  }

  void release() {
    if (held.isEmpty()) {
      return;
    }
    alarm.cancel();
    for (Held each : held) {
      long millis = scheduler.now() - each.sinceMillis;
      report.accept(
          each.lease,
          new Outcome(each.outcome.lease(), Outcome.Action.COMPLETE, "", millis)
              .withResult(each.outcome.result()));
    }
    held.clear();
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  private static boolean anyCameSince(long millis, Iterable<Lease> running) {
    for (Lease lease : running) {
      if (lease.receivedAtMillis() >= millis) {
        return true;
      }
    }
    return false;
  }
}
