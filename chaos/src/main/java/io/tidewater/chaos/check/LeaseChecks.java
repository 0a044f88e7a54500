package io.tidewater.chaos.check;

import static io.tidewater.chaos.check.Faults.SECOND;
import static io.tidewater.chaos.history.Promise.ATTEMPTS;
import static io.tidewater.chaos.history.Promise.LATE_OUTCOMES;
import static io.tidewater.chaos.history.Promise.LEASES_SURVIVE;
import static io.tidewater.chaos.history.Promise.NOTHING_EARLY;
import static io.tidewater.chaos.history.Promise.NO_RERUN;
import static io.tidewater.chaos.history.Promise.PAUSE_HOLDS;

import io.tidewater.chaos.check.Job.Run;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Paused;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import java.util.List;

/** Checks when each job ran, how often, and under which attempt. */
final class LeaseChecks {
  /** A lease is promised to be recorded after "about a second". */
  private static final long RECORDED_AFTER = 2 * SECOND;

  private final History history;
  private final Faults faults;
  private final Verdict verdict;
  private final long skew;
  private final List<Paused> pauses;

  LeaseChecks(History history, Verdict verdict, long skewMicros) {
    this.history = history;
    this.verdict = verdict;
    faults = history.faults;
    skew = skewMicros;
    // A node that was cut off when the policy changed cannot know of it.
    pauses =
        history.all(Paused.class).stream()
            .map(pause ->
                new Paused(
                    pause.queue(),
                    pause.kind(),
                    faults.firstCalmSecond(pause.start()),
                    pause.end()))
            .filter(pause -> pause.start() < pause.end())
            .toList();
  }

  void run() {
    for (Job job : history.jobs.values()) {
      History.Id id = history.id(job.send.id());
      checkAttempts(id, job);
      for (int i = 0; i < job.runs.size(); i++) {
        Run run = job.runs.get(i);
        checkStart(id, job, run.delivery());
        checkSurvival(id, job, run);
        for (Run later : job.runs.subList(i + 1, job.runs.size())) {
          checkPair(id, run, later.delivery());
        }
        if (i > 0) {
          checkRerun(id, job.runs.get(i - 1), run.delivery(), job);
        } else if (job.runs.size() == 1 && faults.isCalm(job.send.start(), run.delivery().end())) {
          verdict.expect(NO_RERUN, true, "", id);
        }
      }
    }
  }

  private void checkStart(History.Id id, Job job, Delivery delivery) {
    Send send = job.send;
    if (send.delayMillis() > 0) {
      verdict.expect(
          NOTHING_EARLY,
          delivery.end() + skew >= send.start() + 1_000 * send.delayMillis(),
          "a delayed job ran before it was due",
          id);
    }
    for (Paused pause : pauses) {
      if (pause.kind() == send.kind()
          && pause.queue().equals(send.queue())
          && send.start() < pause.end()
          && faults.leasedAfter(delivery) > pause.start() + SECOND) {
        verdict.expect(
            PAUSE_HOLDS,
            delivery.end() >= pause.end(),
            "a job of a paused type ran",
            () -> List.of(pause, send, delivery));
      }
    }
  }

  private void checkAttempts(History.Id id, Job job) {
    int most = job.send.kind().attemptsMax();
    for (Run run : job.runs) {
      int attempt = run.delivery().attempt();
      verdict.expect(
          ATTEMPTS,
          attempt >= 1 && attempt <= most,
          "an attempt is outside what the policy allows",
          id);
    }
    if (!job.runs.isEmpty()
        && faults.isCalm(job.send.start(), job.runs.getFirst().delivery().end())) {
      verdict.expect(
          ATTEMPTS,
          job.runs.getFirst().delivery().attempt() == 1,
          "a job's first run was not attempt 1",
          id);
    }
    if (job.said(Action.FAIL_PERMANENTLY).findAny().isEmpty()) {
      job.deaths.forEach(dead ->
          verdict.expect(ATTEMPTS, dead.attempts() == most, "a job died with attempts left", id));
    }
    // A complete is never too late, unless the job has ended in some other way.
    if (job.deaths.isEmpty() && id.cancels.isEmpty()) {
      job.said(Action.COMPLETE)
          .forEach(report ->
              verdict.expect(
                  LATE_OUTCOMES,
                  report.status() != Status.STALE,
                  "a completion was called stale",
                  id));
    }
  }

  private void checkPair(History.Id id, Run earlier, Delivery later) {
    Delivery first = earlier.delivery();
    for (Report failure : earlier.confirmed(Action.FAIL).toList()) {
      if (faults.leasedAfter(later) > failure.end()) {
        verdict.expect(
            ATTEMPTS, later.attempt() > first.attempt(), "a confirmed failure cost no attempt", id);
      }
      if (later.attempt() > first.attempt() && later.end() > failure.start()) {
        verdict.expect(
            NOTHING_EARLY,
            later.end() + skew >= failure.start() + 1_000 * failure.millis(),
            "a retry ran before its wait was over",
            id);
      }
    }
    if (later.attempt() > first.attempt() || faults.leasedAfter(later) > first.end()) {
      for (Report report : earlier.reports()) {
        // Only a failure's answer is durable. A dispatcher that is cut off may still grant the
        // rest.
        boolean binding =
            report.action() == Action.FAIL
                || report.action() == Action.FAIL_PERMANENTLY
                || faults.isCalm(first.start(), report.end());
        if (report.action() != Action.COMPLETE && report.start() > later.end() && binding) {
          verdict.expect(
              LATE_OUTCOMES,
              report.status() != Status.OK,
              "an outcome was accepted after the job was leased again",
              id);
        }
      }
    }
  }

  private void checkRerun(History.Id id, Run previous, Delivery next, Job job) {
    Delivery last = previous.delivery();
    if (!faults.isCalm(job.runs.getFirst().delivery().start(), next.end())) {
      return;
    }
    boolean expired = last.via() != Via.WORKER && next.end() + skew >= deadline(previous, false);
    verdict.expect(
        NO_RERUN,
        expired || previous.givenUpAt() <= next.end(),
        "a job ran again with no fault, failure or expired lease",
        id);
    int cost = previous.confirmed(Action.RELEASE).findAny().isPresent() ? 0 : 1;
    verdict.expect(
        ATTEMPTS,
        next.attempt() == last.attempt() + cost,
        "a failure or expiry did not cost one attempt, or a release cost one",
        id);
  }

  private void checkSurvival(History.Id id, Job job, Run run) {
    Delivery held = run.delivery();
    long lastWord = run.reports().stream().mapToLong(Report::end).max().orElse(Job.NEVER);
    if (held.leaseMillis() < Kind.LEASE_MILLIS || lastWord - held.end() < RECORDED_AFTER) {
      return;
    }
    long until = Math.min(deadline(run, true) - skew, run.givenUpAt());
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

  /** The earliest that the lease may end; if {@code recorded}, by the grants that must survive. */
  private long deadline(Run run, boolean recorded) {
    Delivery held = run.delivery();
    long from = faults.leasedAfter(held);
    if (recorded && !faults.isCalm(from, held.end() + RECORDED_AFTER)) {
      return 0;
    }
    return run.confirmed(Action.EXTEND)
        .filter(report -> !recorded || faults.isCalm(report.start(), report.end() + RECORDED_AFTER))
        .mapToLong(report -> report.start() + 1_000 * report.millis())
        .reduce(from + 1_000 * held.leaseMillis(), Math::max);
  }
}
