package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.ATTEMPTS;
import static io.tidewater.chaos.history.Promise.BACKUP;
import static io.tidewater.chaos.history.Promise.CRASH_ISOLATION;
import static io.tidewater.chaos.history.Promise.EXPIRY;
import static io.tidewater.chaos.history.Promise.INTACT;
import static io.tidewater.chaos.history.Promise.LIMITS_HOLD;
import static io.tidewater.chaos.history.Promise.LISTING;
import static io.tidewater.chaos.history.Promise.NOTHING_EARLY;
import static io.tidewater.chaos.history.Promise.ONE_JOB_A_TICK;
import static io.tidewater.chaos.history.Promise.RUN_AGAIN;
import static io.tidewater.chaos.history.Promise.SQS_REDRIVE;
import static io.tidewater.chaos.history.Promise.TRUE_ANSWERS;

import io.tidewater.chaos.check.VerdictTest.Case;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.DeadLetter;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.Limit;
import io.tidewater.chaos.history.Event.Listed;
import io.tidewater.chaos.history.Event.LookUp;
import io.tidewater.chaos.history.Event.Received;
import io.tidewater.chaos.history.Event.Restored;
import io.tidewater.chaos.history.Event.Scheduled;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Tick;
import io.tidewater.chaos.history.Event.Undeliverable;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Pairs of histories for uncharged attempts, limits, expiry, edits, schedules and backups. */
final class FeatureCases {
  private FeatureCases() {}

  static List<Case> all() {
    return Stream.of(
            charges(), limits(), expiry(), edits(), ticks(), backups(), listings(), redrives())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Case> charges() {
    return List.of(
        new Case(
            NOTHING_EARLY,
            "a failover ends a snooze",
            s -> {
              s.snoozeMillis = 1_500;
              Copy job = s.saved("a", 0);
              s.report(s.lease(job, 1, 10), Action.RELEASE, 20, Status.OK);
              s.fault(100, 200);
              s.finish(job, 1, s.pick(1_520, 1_000));
            }),
        new Case(
            ATTEMPTS,
            "a shutdown costs an attempt",
            s -> {
              s.via = Via.WORKER;
              Copy job = s.saved("a", 0);
              s.report(s.lease(job, 1, 10), Action.RELEASE, 20, Status.UNKNOWN);
              s.finish(job, s.pick(1, 2), 300);
            }),
        new Case(
            CRASH_ISOLATION,
            "jobs that are lost together are charged",
            s -> {
              Copy first = s.saved("a", 0);
              Copy second = s.saved("b", 0);
              s.lease(first, 1, 10);
              s.lease(second, 1, 10);
              s.finish(first, 1, 9_000);
              s.finish(second, s.pick(1, 2), 9_100);
            }),
        new Case(
            CRASH_ISOLATION,
            "after a stall, jobs that are lost together are charged",
            s -> {
              List<Copy> jobs = lostThroughStall(s, 9_000);
              jobs.forEach(job -> s.lease(job, 1, 9_000));
              s.finish(jobs.get(0), 1, 18_000);
              s.finish(jobs.get(1), s.pick(1, 2), 18_100);
            }),
        new Case(
            CRASH_ISOLATION,
            "a stall too short to hide eight losses excuses a charge",
            s -> {
              long time = s.pick(60_000L, 9_000L);
              List<Copy> jobs = lostThroughStall(s, time);
              jobs.forEach(job -> s.lease(job, 1, time));
              s.finish(jobs.get(0), 2, time + 9_000);
              s.finish(jobs.get(1), 2, time + 9_100);
            }),
        new Case(
            CRASH_ISOLATION,
            "after a stall, a suspect has company",
            s -> {
              List<Copy> jobs = lostThroughStall(s, 9_000);
              List.of(9_000L, 18_000L).forEach(time -> jobs.forEach(job -> s.lease(job, 1, time)));
              s.finish(jobs.get(0), 1, 27_000);
              s.finish(jobs.get(1), 1, s.pick(27_100, 27_000));
            }),
        new Case(
            ATTEMPTS,
            "the only unreported job of a batch is not charged",
            s -> {
              Copy job = s.saved("a", 0);
              s.lease(job, 1, 10);
              s.finish(s.saved("b", 0), 1, 10);
              s.finish(job, s.pick(2, 1), 9_000);
            }),
        new Case(
            CRASH_ISOLATION,
            "the jobs of a named worker's other polls are charged",
            s -> {
              s.worker = 1;
              Copy first = s.saved("a", 0);
              Copy second = s.saved("b", 0);
              s.lease(first, 1, 10);
              s.lease(second, 1, 500);
              s.worker = 2;
              s.finish(first, 1, 9_000);
              s.finish(second, s.pick(1, 2), 9_100);
            }),
        new Case(
            CRASH_ISOLATION,
            "a job dies beside the one that crashed its worker",
            s -> {
              s.kind = Kind.BYSTANDER;
              Copy job = s.failedOnce();
              Copy other = s.saved("b", 0);
              s.lease(job, 2, 300);
              s.lease(other, 1, s.pick(400, 300));
              s.finish(other, s.pick(2, 1), 9_000);
              s.add(new DeadLetter(job, 2, false, true, Story.at(9_000)));
            }),
        new Case(
            CRASH_ISOLATION,
            "a suspect has company",
            s -> {
              Copy first = s.saved("a", 0);
              Copy second = s.saved("b", 0);
              for (long time : List.of(10L, 9_000L)) {
                s.lease(first, 1, time);
                s.lease(second, 1, time);
              }
              s.finish(first, 1, 18_000);
              s.finish(second, 1, s.pick(18_100, 18_000));
            }),
        new Case(
            CRASH_ISOLATION,
            "suspects run in a group after one quick completion",
            s -> {
              List<Copy> jobs = Stream.of("a", "b", "c").map(id -> s.saved(id, 0)).toList();
              List.of(10L, 9_000L).forEach(time -> jobs.forEach(job -> s.lease(job, 1, time)));
              s.finish(jobs.get(0), 1, 18_000);
              s.finish(jobs.get(1), 1, 18_100);
              s.finish(jobs.get(2), 1, s.pick(18_200, 18_100));
            }),
        new Case(
            CRASH_ISOLATION,
            "jobs that were extended, and then lost together, are charged",
            s -> {
              Copy first = s.saved("a", 0);
              Copy second = s.saved("b", 0);
              s.report(s.lease(first, 1, 10), Action.EXTEND, 100, Status.OK);
              s.report(s.lease(second, 1, 10), Action.EXTEND, 100, Status.OK);
              s.finish(first, 1, 9_000);
              s.finish(second, s.pick(1, 2), 9_100);
            }),
        new Case(
            CRASH_ISOLATION,
            "releases use up a job's free losses",
            s -> {
              Copy first = s.saved("a", 0);
              Copy second = s.saved("b", 0);
              for (long time = 10; time < 90; time += 10) {
                s.report(s.lease(second, 1, time), Action.RELEASE, time + 2, Status.OK);
              }
              s.lease(first, 1, 100);
              s.lease(second, 1, 100);
              s.finish(first, 1, 9_000);
              s.finish(second, s.pick(1, 2), 9_100);
            }),
        new Case(
            ATTEMPTS,
            "a job that crashes its worker alone is never charged",
            s -> {
              s.worker = 1;
              s.finish(s.saved("b", 0), 1, 5);
              Copy job = s.saved("a", 0);
              s.lease(job, 1, 10);
              s.finish(job, s.pick(2, 1), 9_000);
            }),
        new Case(
            ATTEMPTS,
            "a short lease that was reported in time spares a long one",
            s -> {
              Copy job = s.saved("a", 0);
              s.add(
                  new Delivery(
                      -1, s.saved("b", 0), 1, Via.HTTP, 1, 0, 1_000, Story.at(10), Story.at(11)));
              s.report(-1, Action.COMPLETE, 700, Status.OK);
              s.report(s.lease(s.saved("c", 0), 1, 10), Action.COMPLETE, 3_000, Status.OK);
              s.lease(job, 1, 10);
              s.finish(job, s.pick(2, 1), 9_000);
            }),
        new Case(
            ATTEMPTS,
            "a fault long before the last attempt allows another",
            s -> {
              s.kind = Kind.POISON;
              s.fault(0, s.pick(6_000, 1_000));
              Copy job = s.saved("a", 0);
              s.lease(job, 3, 5_000);
              s.finish(job, 4, 14_000);
            }),
        new Case(
            CRASH_ISOLATION,
            "a Java process's leases by hand are charged",
            s -> {
              s.via = Via.JAVA;
              Copy first = s.saved("a", 0);
              Copy second = s.saved("b", 0);
              s.lease(first, 1, 10);
              s.lease(second, 1, 500);
              s.finish(first, s.pick(1, 2), 9_000);
              s.finish(second, 1, 9_100);
            }),
        new Case(
            ATTEMPTS,
            "a short job at the same address spares one that hangs",
            s -> {
              Copy job = s.saved("a", 0);
              s.lease(job, 1, 10);
              long other = s.lease(s.saved("b", 0), 1, s.pick(6_000, 7_900));
              s.report(other, Action.COMPLETE, 8_100, Status.OK);
              s.finish(job, 1, 9_000);
            }),
        new Case(
            ATTEMPTS,
            "another queue's lease that is far from running out spares a job that hangs",
            s -> {
              Copy job = s.saved("a", 0);
              s.lease(job, 1, 10);
              s.queue = "other";
              Copy other = s.saved("b", 0);
              long length = s.pick(Kind.LEASE_MILLIS, 3 * Kind.LEASE_MILLIS);
              s.add(
                  new Delivery(
                      -1, other, 1, Via.HTTP, 1, 0, length, Story.at(6_000), Story.at(6_001)));
              s.report(-1, Action.COMPLETE, 8_100, Status.OK);
              s.finish(job, 1, 9_000);
            }),
        new Case(
            CRASH_ISOLATION,
            "a long lease at the same address does not spare a job even once",
            s -> hangBesideLongLeases(s, s.pick(1, 0), List.of(20L))),
        new Case(
            CRASH_ISOLATION,
            "two long leases spare a job only once",
            s -> hangBesideLongLeases(s, 1, s.pick(List.of(20L), List.of(20L, 30L)))),
        new Case(
            CRASH_ISOLATION,
            "a long lease that began after a job's loss does not spare its next",
            s -> hangBesideLongLeases(s, 1, s.pick(List.of(20L), List.of(20L, 9_500L)))),
        new Case(
            CRASH_ISOLATION,
            "a stall before a job's first run, too short to hide eight losses, excuses a charge",
            s -> {
              long time = s.pick(70_000L, 9_000L);
              List<Copy> jobs = List.of(s.saved("a", 0), s.saved("b", 0));
              s.fault(Fault.STALL, 0, time - 2_000);
              jobs.forEach(job -> s.lease(job, 1, time));
              jobs.forEach(job -> s.finish(job, 2, time + 9_000));
            }),
        new Case(
            CRASH_ISOLATION,
            "a run that completes late uses up the sparing of a lease that began after it",
            s -> {
              runLong(s, s.pick(20, 9_500));
              Copy job = s.saved("a", 0);
              long late = s.lease(job, 1, 500);
              s.lease(job, 1, 9_000);
              s.finish(job, 2, 18_000);
              s.report(late, Action.COMPLETE, 18_001, Status.OK);
            }),
        new Case(
            CRASH_ISOLATION,
            "a run that completes late is no loss on the way to a suspect",
            s -> {
              List<Copy> jobs = List.of(s.saved("a", 0), s.saved("b", 0));
              jobs.forEach(job -> s.lease(job, 1, 10));
              s.lease(jobs.get(0), 1, 9_000);
              s.report(s.lease(jobs.get(1), 1, 9_000), Action.COMPLETE, 18_200, Status.OK);
              s.finish(jobs.get(0), 1, 18_000);
              s.finish(jobs.get(1), 1, s.pick(18_100, 18_000));
            }),
        new Case(
            CRASH_ISOLATION,
            "an SQS receive of an unfinished job is no company",
            s -> {
              Copy other = s.saved("b", -9_000);
              long late = s.lease(other, 1, -8_500);
              Copy job = s.saved("a", 0);
              s.lease(job, 1, 10);
              s.via = Via.SQS;
              s.report(s.lease(other, 2, 5_000), Action.COMPLETE, 9_000, Status.OK);
              s.report(late, Action.COMPLETE, s.pick(6_000, 8_900), Status.OK);
              s.finish(job, 2, 9_100);
            }),
        new Case(
            CRASH_ISOLATION,
            "a release clears two suspects",
            s -> {
              List<Copy> jobs = List.of(s.saved("a", 0), s.saved("b", 0));
              List.of(10L, 9_000L).forEach(time -> jobs.forEach(job -> s.lease(job, 1, time)));
              long held = 1_500;
              s.report(s.lease(jobs.get(0), 1, 18_000), Action.RELEASE, 18_000 + held, Status.OK);
              s.report(s.lease(jobs.get(1), 1, 19_600), Action.RELEASE, 19_600 + held, Status.OK);
              s.finish(jobs.get(0), 1, 22_000);
              s.finish(jobs.get(1), 1, s.pick(22_100, 22_000));
            }),
        new Case(
            CRASH_ISOLATION,
            "a fault long after a shared crash excuses a death",
            s -> {
              s.kind = Kind.BYSTANDER;
              Copy job = s.failedOnce();
              Copy other = s.saved("b", 0);
              s.lease(job, 2, 300);
              s.lease(other, 1, 300);
              s.finish(other, 1, 8_400);
              s.fault(s.pick(9_000, 20_000), 21_000);
              s.add(new DeadLetter(job, 2, false, true, Story.at(50_000)));
            }),
        new Case(
            ATTEMPTS,
            "a hand-back through SQS kills a job",
            s -> {
              s.kind = Kind.POISON;
              s.fault(0, 1_000);
              Copy job = s.saved("a", 0);
              s.via = s.pick(Via.HTTP, Via.SQS);
              s.report(s.lease(job, 3, 10), Action.FAIL, 20, Status.OK);
              s.add(new DeadLetter(job, 3, false, true, Story.at(900)));
            }),
        new Case(
            ATTEMPTS,
            "a job dies after too many attempts",
            s -> {
              s.kind = Kind.POISON;
              s.fault(0, 1_000);
              Copy job = s.saved("a", 0);
              s.report(s.lease(job, 3, 10), Action.FAIL, 20, s.pick(Status.UNKNOWN, Status.OK));
              s.add(new DeadLetter(job, 4, false, true, Story.at(900)));
            }),
        new Case(
            ATTEMPTS,
            "a job outlives its policy with no SQS receive",
            s -> {
              s.kind = Kind.POISON;
              s.fault(0, 1_000);
              Copy job = s.saved("a", 0);
              s.via = s.pick(Via.SQS, Via.HTTP);
              s.report(s.lease(job, 3, 10), Action.FAIL, 20, Status.OK);
              s.finish(job, 4, 300);
            }));
  }

  private static List<Case> limits() {
    return List.of(
        new Case(
            LIMITS_HOLD,
            "two types pass the limit that they share",
            s -> {
              s.add(new Limit("q", List.of(Kind.POOLED_A, Kind.POOLED_B), 1, 0));
              s.kind = Kind.POOLED_A;
              s.report(s.lease(s.saved("a", 0), 1, 10), Action.COMPLETE, 200, Status.OK);
              s.kind = Kind.POOLED_B;
              s.finish(s.saved("b", 0), 1, s.pick(210, 190));
            }),
        new Case(
            LIMITS_HOLD,
            "a failover lifts a rate",
            s -> {
              s.add(new Limit("q", List.of(Kind.PLAIN), 0, 1));
              s.fault(0, 5_000);
              for (int i = 0; i < 3; i++) {
                s.finish(s.saved("a" + i, 0), 1, 10 + i * s.pick(1_000L, 900L));
              }
            }),
        new Case(
            LIMITS_HOLD,
            "a second has one start too many",
            s -> {
              s.add(new Limit("q", List.of(Kind.PLAIN), 0, 10));
              for (int i = 0; i <= 10; i++) {
                s.finish(s.saved("a" + i, 0), 1, 10 + i * s.pick(100L, 98L));
              }
            }));
  }

  private static List<Case> expiry() {
    return List.of(
        new Case(
            EXPIRY,
            "a release moves the deadline",
            s -> {
              Copy job = expiring(s);
              s.report(s.lease(job, 1, 10), Action.RELEASE, 1_500, Status.OK);
              s.finish(job, 1, s.pick(1_990, 2_010));
            }),
        new Case(
            EXPIRY,
            "a lost lease that nobody renewed lifts the deadline",
            s -> {
              Copy job = expiring(s);
              s.via = s.pick(Via.WORKER, Via.HTTP);
              s.lease(job, 1, 1_000);
              s.fault(1_100, 10_000);
              s.finish(job, 1, 12_000);
            }),
        new Case(
            EXPIRY,
            "an extension that was refused lifts the deadline",
            s -> {
              Copy job = expiring(s);
              s.report(
                  s.lease(job, 1, 1_000), Action.EXTEND, 1_200, s.pick(Status.OK, Status.STALE));
              s.fault(1_100, 10_000);
              s.finish(job, 1, 12_000);
            }),
        new Case(
            EXPIRY, "an expired job starts", s -> s.finish(expiring(s), 1, s.pick(1_990, 2_010))),
        new Case(
            EXPIRY, "a job expires too soon", s -> expire(s, expiring(s), s.pick(2_000, 1_990))),
        new Case(
            EXPIRY,
            "a job with no limit expires",
            s -> expire(s, s.broken ? s.saved("a", 0) : expiring(s), 3_000)),
        new Case(
            EXPIRY,
            "a running job expires",
            s -> {
              Copy job = expiring(s);
              s.lease(job, 1, 1_900);
              s.fault(s.pick(1_950, 5_000), 6_000);
              expire(s, job, 3_000);
            }),
        new Case(
            EXPIRY,
            "an expired job goes on waiting",
            s -> {
              Copy job = expiring(s);
              long time = s.pick(3_000, 4_500);
              s.add(new LookUp("a", job, Story.at(time), Story.at(time + 1)));
              expire(s, job, 9_000);
            }));
  }

  private static List<Case> edits() {
    return List.of(
        new Case(
            RUN_AGAIN,
            "an edit during a run is dropped",
            s -> {
              s.report(s.lease(edit(s, 0), 1, 10), Action.COMPLETE, 100, Status.OK);
              s.send("a", 50, s.pick(Answer.UNKNOWN, Answer.DUPLICATE));
            }),
        new Case(
            RUN_AGAIN,
            "a replaced payload runs",
            s -> {
              Copy old = edit(s, 0);
              Copy newest = edit(s, 50);
              s.finish(old, 1, s.pick(500, 2_000));
              s.finish(newest, 1, 3_000);
            }),
        new Case(
            RUN_AGAIN,
            "an edit runs beside the run before it",
            s -> {
              s.report(s.lease(edit(s, 0), 1, 10), Action.COMPLETE, 100, Status.OK);
              s.finish(edit(s, 50), 1, s.pick(110, 90));
            }),
        new Case(
            RUN_AGAIN,
            "one edit runs twice",
            s -> {
              Copy job = edit(s, 0);
              s.finish(job, 1, 10);
              s.finish(s.broken ? job : edit(s, 50), 1, 100);
            }),
        new Case(
            NOTHING_EARLY,
            "an edit's delay is ignored",
            s -> {
              s.delayMillis = 1_000;
              s.finish(edit(s, 0), 1, s.pick(1_000, 900));
            }),
        new Case(
            TRUE_ANSWERS,
            "a refused edit runs",
            s -> {
              s.kind = Kind.EDITED;
              s.finish(s.send("a", 0, s.pick(Answer.UNKNOWN, Answer.QUOTA)), 1, 10);
            }),
        new Case(
            INTACT, "an edit is garbled", s -> s.finish(garbledIfBroken(s, edit(s, 0)), 1, 10)));
  }

  private static List<Case> ticks() {
    return List.of(
        new Case(
            ONE_JOB_A_TICK,
            "a tick is skipped",
            s -> {
              s.add(new Scheduled(100, Story.at(50), Story.at(s.pick(199, 200))));
              s.add(new Tick(Story.at(100), "key", Story.at(110)));
            }),
        new Case(
            ONE_JOB_A_TICK,
            "a tick makes two jobs",
            s -> {
              s.add(new Tick(Story.at(100), "key", Story.at(110)));
              s.add(new Tick(Story.at(100), s.pick("key", "other"), Story.at(900)));
            }),
        new Case(
            NOTHING_EARLY,
            "a tick is early",
            s -> s.add(new Tick(Story.at(100), "key", Story.at(s.pick(100, 99))))));
  }

  private static List<Case> backups() {
    return List.of(
        new Case(
            BACKUP,
            "a backup lacks a waiting job",
            s -> {
              s.finish(s.saved("a", 0), 1, s.pick(150, 250));
              s.add(new Restored(List.of(), Story.at(100), Story.at(200)));
            }),
        new Case(
            BACKUP,
            "a backup holds a finished job",
            s -> {
              Copy job = s.saved("a", 0);
              s.finish(job, 1, s.pick(150, 50));
              s.add(new Restored(List.of(job), Story.at(100), Story.at(200)));
            }),
        new Case(
            INTACT,
            "a restore garbles a job",
            s -> {
              Copy job = s.saved("a", 0);
              s.finish(job, 1, 300);
              s.add(new Restored(List.of(garbledIfBroken(s, job)), Story.at(100), Story.at(200)));
            }));
  }

  private static List<Case> listings() {
    return List.of(
        new Case(LISTING, "a listing skips a job", s -> list(s, s.pick(1, 0), 300)),
        new Case(LISTING, "a listing repeats a job", s -> list(s, s.pick(1, 2), 300)),
        new Case(LISTING, "a listing shows a finished job", s -> list(s, 1, s.pick(150, 50))),
        new Case(
            LISTING,
            "a listing shows another type's job",
            s -> {
              s.kind = s.pick(Kind.PLAIN, Kind.PARKED);
              list(s, 1, 300);
            }));
  }

  private static void list(Story s, int times, long runsAt) {
    Copy job = s.saved("a", 0);
    List<Long> shown = Collections.nCopies(times, job.send());
    s.add(new Listed("q", Kind.PLAIN, shown, Story.at(100), Story.at(200)));
    s.finish(job, 1, runsAt);
  }

  private static List<Case> redrives() {
    return List.of(
        new Case(
            SQS_REDRIVE,
            "a failover loses a message that is being moved",
            s -> {
              s.fault(0, 100);
              redrive(s, 2, s.pick(1, 0));
            }),
        new Case(
            SQS_REDRIVE,
            "a failover lets a message be received once too often",
            s -> {
              s.fault(0, 100);
              redrive(s, s.pick(2, 3), 1);
            }),
        new Case(SQS_REDRIVE, "a message is moved too soon", s -> redrive(s, s.pick(2, 1), 1)),
        new Case(SQS_REDRIVE, "a message is moved twice", s -> redrive(s, 2, s.pick(1, 2))),
        new Case(
            SQS_REDRIVE,
            "a move changes a message",
            s -> {
              redrive(s, 2, 0);
              s.add(new Received(1, true, 1, !s.broken, Story.at(50)));
            }));
  }

  private static void redrive(Story s, int receives, int moves) {
    s.add(new Undeliverable(1, 2, Story.at(0)));
    for (int count = 1; count <= receives + moves; count++) {
      s.add(new Received(1, count > receives, count, true, Story.at(10L * count)));
    }
  }

  private static Copy expiring(Story s) {
    s.kind = Kind.EXPIRING;
    return s.saved("a", 0);
  }

  private static void expire(Story s, Copy job, long seenAt) {
    s.add(new DeadLetter(job, 0, true, true, Story.at(seenAt)));
  }

  private static Copy edit(Story s, long time) {
    s.kind = Kind.EDITED;
    return s.saved("a", time);
  }

  private static Copy garbledIfBroken(Story s, Copy job) {
    return new Copy(job.id(), job.key(), job.send(), s.pick(job.digest(), -1L));
  }

  /** A job is lost twice beside leases from those times on, and spared so often. */
  private static void hangBesideLongLeases(Story s, int timesSpared, List<Long> starts) {
    starts.forEach(start -> runLong(s, start));
    Copy job = s.saved("a", 0);
    s.lease(job, 1, 500);
    s.lease(job, 2 - timesSpared, 9_000);
    s.finish(job, 2, 18_000);
  }

  private static void runLong(Story s, long start) {
    long lease = s.lease(s.saved("long" + start, 0), 1, start);
    for (long time = start + 4_000; time < 18_000; time += 4_000) {
      s.report(lease, Action.EXTEND, time, Status.OK);
    }
    s.report(lease, Action.COMPLETE, 18_500, Status.OK);
  }

  /** Two jobs whose first leases meet a stall, which is over and settled by that time. */
  private static List<Copy> lostThroughStall(Story s, long calmFrom) {
    List<Copy> jobs = List.of(s.saved("a", 0), s.saved("b", 0));
    jobs.forEach(job -> s.lease(job, 1, 10));
    s.fault(Fault.STALL, 100, calmFrom - 2_000);
    return jobs;
  }
}
