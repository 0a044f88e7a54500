package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.ATTEMPTS;
import static io.tidewater.chaos.history.Promise.LATE_OUTCOMES;
import static io.tidewater.chaos.history.Promise.LEASES_SURVIVE;
import static io.tidewater.chaos.history.Promise.LIMITS_HOLD;
import static io.tidewater.chaos.history.Promise.NOTHING_EARLY;
import static io.tidewater.chaos.history.Promise.NO_RERUN;
import static io.tidewater.chaos.history.Promise.PAUSE_HOLDS;
import static io.tidewater.chaos.history.Promise.STALE_IS_FINAL;
import static io.tidewater.chaos.history.Promise.TRUE_ANSWERS;

import io.tidewater.chaos.check.VerdictTest.Case;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.DeadLetter;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.Limit;
import io.tidewater.chaos.history.Event.Paused;
import io.tidewater.chaos.history.Event.SeenLeased;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import java.util.List;

/** The cases of {@link VerdictTest} that are about when jobs run. */
final class LeaseCases {
  private LeaseCases() {}

  static List<Case> all() {
    return List.of(
        new Case(
            LIMITS_HOLD,
            "a move between dispatchers doubles a limit",
            s -> {
              s.add(new Limit("q", List.of(Kind.PLAIN), 1, 0));
              s.report(s.lease(s.saved("a", 0), 1, 10), Action.COMPLETE, 200, Status.OK);
              s.dispatcher = 2;
              s.finish(s.saved("b", 0), 1, s.pick(210, 190));
            }),
        new Case(
            LIMITS_HOLD,
            "the dispatchers of a wide queue share one limit",
            s -> {
              s.add(new Limit("q", List.of(Kind.PLAIN), 1, 0));
              for (int i = 0; i < 60; i++) {
                s.dispatcher = 1 + i % 2;
                long start = 250L * i;
                long end = start + (i == 30 ? s.pick(100, 400) : 100);
                s.report(
                    s.lease(s.saved("j" + i, start - 5), 1, start),
                    Action.COMPLETE,
                    end,
                    Status.OK);
              }
            }),
        new Case(
            TRUE_ANSWERS,
            "a lease is recorded short",
            s -> {
              Copy job = s.saved("a", 0);
              s.report(s.lease(job, 1, 10), Action.COMPLETE, 3_000, Status.OK);
              s.add(
                  new SeenLeased(
                      job, Story.at(s.pick(8_010, 1_010)), Story.at(1_300), Story.at(1_301)));
            }),
        new Case(
            STALE_IS_FINAL,
            "a stale lease comes back to life",
            s -> {
              long lease = s.lease(s.saved("a", 0), 1, 10);
              s.fault(50, 500);
              s.report(lease, Action.EXTEND, 100, Status.STALE);
              s.report(lease, Action.EXTEND, 600, s.pick(Status.STALE, Status.OK));
              s.report(lease, Action.COMPLETE, 700, Status.OK);
            }),
        new Case(
            TRUE_ANSWERS,
            "a live lease is called stale",
            s -> {
              long lease = s.lease(s.saved("a", 0), 1, 10);
              s.report(lease, Action.EXTEND, s.pick(8_100, 7_900), Status.STALE);
              s.report(lease, Action.COMPLETE, 9_000, Status.OK);
            }),
        new Case(
            NO_RERUN,
            "the loss of another node reruns a job",
            s -> {
              Copy job = s.saved("a", 0);
              s.dispatcher = s.pick(1, 2);
              s.lease(job, 1, 10);
              s.fault(50, 3_000);
              s.dispatcher = 3;
              s.finish(job, 1, 1_000);
            }),
        new Case(
            NO_RERUN,
            "a graceful restart reruns a job",
            s -> {
              Copy job = s.saved("a", 0);
              s.lease(job, 1, 10);
              s.fault(s.pick("kill", Fault.GRACEFUL), 50, 3_000);
              s.finish(job, 1, 1_000);
            }),
        new Case(
            LEASES_SURVIVE,
            "a lease that was shown as recorded is forgotten",
            s -> {
              Copy job = s.saved("a", 0);
              s.fault(0, 9_000);
              s.lease(job, 1, 10);
              s.add(new SeenLeased(job, Story.at(8_010), Story.at(1_300), Story.at(1_301)));
              s.finish(job, 2, s.pick(8_100, 7_900));
            }),
        new Case(
            NOTHING_EARLY,
            "only a clock's jump excuses an early start",
            s -> {
              s.delayMillis = 1_000;
              s.fault(s.pick(Fault.CLOCK_JUMP, "kill"), 0, 900);
              s.finish(s.saved("a", 0), 1, 500);
            }),
        new Case(
            LIMITS_HOLD,
            "too many jobs run at once",
            s -> {
              s.add(new Limit("q", List.of(Kind.PLAIN), 1, 0));
              s.report(s.lease(s.saved("a", 0), 1, 10), Action.COMPLETE, 200, Status.OK);
              s.finish(s.saved("b", 0), 1, s.pick(210, 190));
            }),
        new Case(
            LIMITS_HOLD,
            "jobs start too fast",
            s -> {
              s.add(new Limit("q", List.of(Kind.PLAIN), 0, 1));
              for (int i = 0; i < 3; i++) {
                s.finish(s.saved("a" + i, 0), 1, 10 + i * s.pick(1_000L, 900L));
              }
            }),
        new Case(
            NOTHING_EARLY,
            "a delay is cut short",
            s -> {
              s.delayMillis = 1_000;
              s.finish(s.saved("a", 0), 1, s.pick(1_000, 990));
            }),
        new Case(
            NOTHING_EARLY,
            "a retry does not wait",
            s -> s.finish(s.failedOnce(), 2, s.pick(300, 100))),
        new Case(
            ATTEMPTS,
            "a failover forgets a failure",
            s -> {
              s.fault(100, 200);
              s.finish(s.failedOnce(), s.pick(2, 1), 300);
            }),
        new Case(
            ATTEMPTS,
            "a release costs an attempt",
            s -> {
              Copy job = s.saved("a", 0);
              s.report(s.lease(job, 1, 10), Action.RELEASE, 20, Status.OK);
              s.finish(job, s.pick(1, 2), 300);
            }),
        new Case(
            ATTEMPTS,
            "a job dies too soon",
            s ->
                s.add(
                    new DeadLetter(
                        s.failedOnce(),
                        s.pick(Kind.PLAIN.attemptsMax(), 1),
                        false,
                        true,
                        Story.at(900)))),
        new Case(
            NO_RERUN,
            "a job runs twice with no cause",
            s -> {
              Copy job = s.saved("a", 0);
              s.lease(job, 1, 10);
              s.finish(job, 2, s.pick(9_000, 5_000));
            }),
        new Case(
            NO_RERUN,
            "a job runs again while a paused gateway holds its lease",
            s -> {
              Copy job = s.saved("a", 0);
              s.add(new Fault("pause", List.of(2), Story.at(5), Story.at(10_000)));
              s.finish(job, 2, s.pick(9_000, 5_000));
              s.add(
                  new Delivery(
                      -1,
                      job,
                      1,
                      Via.HTTP,
                      1,
                      0,
                      Kind.LEASE_MILLIS,
                      Story.at(2),
                      Story.at(10_000)));
            }),
        new Case(
            LEASES_SURVIVE,
            "a failover forgets an extension",
            s -> {
              Copy job = s.saved("a", 0);
              long lease = s.lease(job, 1, 10);
              s.report(lease, Action.EXTEND, 4_000, Status.OK);
              s.fault(s.pick(4_100, 7_000), 7_500);
              s.finish(job, 2, 9_000);
              s.report(lease, Action.COMPLETE, 11_000, Status.OK);
            }),
        new Case(
            LATE_OUTCOMES,
            "a late failure touches the next lease",
            s -> {
              Copy job = s.saved("a", 0);
              long first = s.lease(job, 1, 10);
              s.report(s.lease(job, 2, 9_000), Action.COMPLETE, 9_900, Status.OK);
              s.report(first, Action.FAIL, 9_500, s.pick(Status.STALE, Status.OK));
            }),
        new Case(
            LATE_OUTCOMES,
            "two leases of one attempt are both honoured",
            s -> {
              Copy job = s.saved("a", 0);
              s.fault(0, 5_000);
              long first = s.lease(job, 1, 10);
              long second = s.lease(job, 1, 1_000);
              s.report(first, Action.FAIL, 2_000, Status.OK);
              s.report(second, Action.FAIL, 2_100, s.pick(Status.STALE, Status.OK));
              s.finish(job, 2, 3_000);
            }),
        new Case(
            LATE_OUTCOMES,
            "the earlier of two leases of one attempt is honoured after its end",
            s -> {
              Copy job = s.saved("a", 0);
              s.fault(0, 5_000);
              long first = s.lease(job, 1, 10);
              s.lease(job, 1, 1_000);
              s.report(first, Action.FAIL, s.pick(7_900, 8_100), Status.OK);
              s.finish(job, 2, 9_500);
            }),
        new Case(
            NO_RERUN,
            "an overtaken lease hides the next rerun",
            s -> {
              Copy job = s.saved("a", 0);
              s.add(new Fault("pause", List.of(2), Story.at(5), Story.at(10_000)));
              s.lease(job, 2, 9_000);
              s.add(
                  new Delivery(
                      -1,
                      job,
                      1,
                      Via.HTTP,
                      1,
                      0,
                      Kind.LEASE_MILLIS,
                      Story.at(2),
                      Story.at(10_000)));
              s.finish(job, 3, s.pick(17_100, 12_000));
            }),
        new Case(
            LIMITS_HOLD,
            "jobs start a third too fast during a fault",
            s -> {
              s.add(new Limit("q", List.of(Kind.PLAIN), 0, 10));
              s.fault(0, 5_000);
              for (int i = 0; i < 30; i++) {
                s.finish(s.saved("a" + i, 0), 1, 10 + i * s.pick(95L, 75L));
              }
            }),
        new Case(
            LATE_OUTCOMES,
            "a late completion is turned down",
            s -> {
              Copy job = s.saved("a", 0);
              long first = s.lease(job, 1, 10);
              s.finish(job, 2, 9_000);
              s.report(first, Action.COMPLETE, 9_500, s.pick(Status.OK, Status.STALE));
            }),
        new Case(
            PAUSE_HOLDS,
            "a paused type runs",
            s -> {
              s.add(new Paused("q", Kind.PLAIN, Story.at(0), Story.at(5_000)));
              s.finish(s.saved("a", 0), 1, s.pick(5_100, 3_000));
            }));
  }
}
