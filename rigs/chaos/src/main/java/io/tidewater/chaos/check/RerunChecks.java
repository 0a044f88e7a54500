package io.tidewater.chaos.check;

import static io.tidewater.chaos.check.Faults.RECORDED_AFTER;
import static io.tidewater.chaos.check.Faults.SECOND;
import static io.tidewater.chaos.history.Promise.LEASES_SURVIVE;
import static io.tidewater.chaos.history.Promise.NO_RERUN;
import static io.tidewater.chaos.history.Promise.TRUE_ANSWERS;

import io.tidewater.chaos.check.Job.Run;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.SeenLeased;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import java.util.List;
import java.util.Set;

/** Checks that a lease lasts, unless a fault was entitled to end it. */
record RerunChecks(History history, Verdict verdict, Faults faults) {
  /** These may rerun nothing at all. */
  private static final Set<String> ORDERLY =
      Set.of(Fault.GRACEFUL, "resize", "drain", "join", "remove");

  /** These take a node out of service, and leave the others' leases alone. */
  private static final Set<String> LOSSES =
      Set.of("kill", "pause", "cut-off", "isolate", "deposed", "wipe", "old-disk", Fault.POWER);

  RerunChecks(History history, Verdict verdict) {
    this(history, verdict, history.faults);
  }

  void run() {
    for (Job job : history.jobs.values()) {
      History.Id id = history.id(job.send.id());
      Run latest = null;
      for (Run run : job.runs) {
        checkSurvival(id, job, run);
        checkNotStaleTooSoon(id, job, run);
        if (latest != null && wasOvertaken(run.delivery(), latest.delivery())) {
          checkRerun(id, job, run, latest.delivery());
          continue;
        }
        if (latest != null) {
          checkRerun(id, job, latest, run.delivery());
        }
        latest = run;
      }
      if (job.runs.size() == 1
          && faults.isCalm(job.send.start(), job.runs.getFirst().delivery().end())) {
        verdict.expect(NO_RERUN, true, "", id);
      }
      job.seenLeased.forEach(seen -> checkRecorded(id, job, seen));
    }
  }

  /** A gateway that stands still hands over a lease after later ones have arrived. */
  private boolean wasOvertaken(Delivery late, Delivery other) {
    return late.attempt() < other.attempt()
        && late.start() < other.end()
        && !faults.isCalm(late.start(), late.end());
  }

  private void checkRerun(History.Id id, Job job, Run previous, Delivery next) {
    Delivery last = previous.delivery();
    boolean calm = faults.isCalm(job.runs.getFirst().delivery().start(), next.end());
    List<Fault> met = faults.during(faults.leasedAfter(last), next.end());
    if (!calm && !met.stream().allMatch(fault -> spares(fault, last, next))) {
      return;
    }
    // A Java worker renews its lease unseen, but a fault may get in the way of that.
    boolean expired =
        (last.via() != Via.WORKER || !calm)
            && next.end() + faults.skew(last.start(), next.end())
                >= faults.deadline(previous, !calm);
    verdict.expect(
        NO_RERUN,
        expired || previous.givenUpAt() <= next.end(),
        calm
            ? "a job ran again with no fault, failure or expired lease"
            : "a job ran again though its lease had time left and its dispatcher was not lost",
        id);
  }

  /** A dispatcher that has just been lost may still start a job that it had buffered. */
  private boolean spares(Fault fault, Delivery last, Delivery next) {
    return ORDERLY.contains(fault.kind())
        || (LOSSES.contains(fault.kind())
            && fault.nodes().size() == 1
            && !mayHit(fault, last)
            && (!mayHit(fault, next) || faults.leasedAfter(next) > fault.start() + 2 * SECOND));
  }

  private static boolean mayHit(Fault fault, Delivery delivery) {
    return delivery.dispatcher() == Delivery.UNKNOWN_DISPATCHER
        || fault.nodes().contains(delivery.dispatcher());
  }

  private void checkNotStaleTooSoon(History.Id id, Job job, Run run) {
    for (Report report : run.said(Action.EXTEND).toList()) {
      long start = run.delivery().start();
      if (faults.isCalm(job.runs.getFirst().delivery().start(), report.end())
          && report.end() + faults.skew(start, report.end())
              < Math.min(faults.deadline(run, false), job.finishedAfter(id))) {
        verdict.expect(
            TRUE_ANSWERS,
            report.status() != Status.STALE,
            "a live lease was called stale with no fault",
            id);
      }
    }
  }

  /** Needs no calm: the cluster itself has said that the lease is recorded, and until when. */
  private void checkRecorded(History.Id id, Job job, SeenLeased seen) {
    long givenUp =
        job.runs.stream()
            .flatMap(run -> run.said(Action.FAIL, Action.FAIL_PERMANENTLY, Action.RELEASE))
            .filter(report -> report.end() > seen.start())
            .mapToLong(Report::start)
            .min()
            .orElse(Job.NEVER);
    long least = job.send.start() + 1_000 * job.send.kind().leaseMillis();
    long shown = history.clocks.toClients(seen.until(), seen.start());
    long skew = faults.skew(job.send.start(), Math.max(least, shown));
    verdict.expect(
        TRUE_ANSWERS,
        shown + skew >= least,
        "a look-up showed a lease as shorter than it was granted",
        id);
    long until = Math.min(givenUp, Math.max(least, shown) - skew);
    if (!faults.isCalm(seen.end(), Math.min(until, job.finishedBy()))) {
      verdict.expect(
          LEASES_SURVIVE,
          job.runs.stream()
              .map(Run::delivery)
              .noneMatch(other -> faults.leasedAfter(other) > seen.end() && other.end() < until),
          "a job was leased again during a lease that a look-up had shown as recorded",
          id);
    }
  }

  private void checkSurvival(History.Id id, Job job, Run run) {
    Delivery held = run.delivery();
    long lastWord = run.reports().stream().mapToLong(Report::end).max().orElse(Job.NEVER);
    if (held.leaseMillis() < Kind.LEASE_MILLIS
        || lastWord - held.end() < RECORDED_AFTER
        || !faults.isCalm(faults.leasedAfter(held), held.end() + RECORDED_AFTER)) {
      return;
    }
    long deadline = faults.deadline(run, true);
    long until = Math.min(deadline - faults.skew(held.start(), deadline), run.givenUpAt());
    if (until <= held.end() || faults.isCalm(held.end(), Math.min(until, lastWord))) {
      return;
    }
    verdict.expect(
        LEASES_SURVIVE,
        job.runs.stream()
            .map(Run::delivery)
            .noneMatch(other -> other.end() > held.end() && other.end() < until),
        "a job was leased again during a long lease",
        id);
    long live = Math.min(until, job.finishedAfter(id));
    verdict.expect(
        LEASES_SURVIVE,
        run.said(Action.EXTEND)
            .noneMatch(report -> report.status() == Status.STALE && report.end() < live),
        "a long lease was called stale before its end",
        id);
  }
}
