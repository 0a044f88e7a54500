package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.ATTEMPTS;
import static io.tidewater.chaos.history.Promise.LATE_OUTCOMES;
import static io.tidewater.chaos.history.Promise.NOTHING_EARLY;
import static io.tidewater.chaos.history.Promise.STALE_IS_FINAL;

import io.tidewater.chaos.check.Job.Run;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import java.util.Comparator;
import java.util.List;

/** Checks when each job ran, under which attempt, and what its holders were told. */
record LeaseChecks(History history, Verdict verdict, Faults faults) {
  LeaseChecks(History history, Verdict verdict) {
    this(history, verdict, history.faults);
  }

  void run() {
    for (Job job : history.jobs.values()) {
      History.Id id = history.id(job.send.id());
      checkAttempts(id, job);
      for (int i = 0; i < job.runs.size(); i++) {
        Run run = job.runs.get(i);
        checkDelay(id, job.send, run.delivery());
        checkStaleIsFinal(id, run);
        for (Run later : job.runs.subList(i + 1, job.runs.size())) {
          checkPair(id, run, later);
        }
      }
    }
  }

  private void checkDelay(History.Id id, Send send, Delivery delivery) {
    if (send.delayMillis() > 0) {
      verdict.expect(
          NOTHING_EARLY,
          delivery.end() + faults.skew(send.start(), delivery.end())
              >= send.start() + 1_000 * send.delayMillis(),
          "a delayed job ran before it was due",
          id);
    }
  }

  private void checkStaleIsFinal(History.Id id, Run run) {
    long staleBy =
        run.reports().stream()
            .filter(report -> report.status() == Status.STALE)
            .mapToLong(Report::end)
            .min()
            .orElse(Job.NEVER);
    for (Report report : run.reports()) {
      if (report.start() >= staleBy && report.action() != Action.COMPLETE) {
        verdict.expect(
            STALE_IS_FINAL,
            report.status() != Status.OK,
            "a lease was honoured after it was called stale",
            id);
      }
    }
  }

  private void checkAttempts(History.Id id, Job job) {
    int most = job.send.kind().attemptsMax();
    for (Run run : job.runs) {
      int attempt = run.delivery().attempt();
      verdict.expect(
          ATTEMPTS,
          attempt >= 1 && (attempt <= most || mayPassLast(job, attempt, run.delivery().end())),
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
      job.deaths.stream()
          .filter(dead -> !dead.expired())
          .forEach(dead ->
              verdict.expect(
                  ATTEMPTS,
                  dead.attempts() == most
                      || (dead.attempts() > most && mayPassLast(job, dead.attempts(), dead.time())),
                  "a job died with attempts left, or after too many",
                  id));
    }
    for (Run run : job.runs) {
      if (run.delivery().via() == Via.SQS
          && job.said(Action.FAIL_PERMANENTLY).findAny().isEmpty()
          && run.confirmed(Action.FAIL).findAny().isPresent()) {
        verdict.expect(
            ATTEMPTS,
            job.deaths.stream().noneMatch(dead -> dead.attempts() == run.delivery().attempt()),
            "a job died of being handed back through SQS",
            id);
      }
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

  /** An SQS receive is never a job's last attempt. In a fault, its reply may have been lost. */
  private boolean mayPassLast(Job job, int attempt, long seenAt) {
    List<Run> before =
        job.runs.stream().filter(run -> run.delivery().attempt() == attempt - 1).toList();
    if (before.stream()
        .anyMatch(run ->
            run.delivery().via() != Via.SQS && run.confirmed(Action.FAIL).findAny().isPresent())) {
      return false;
    }
    return before.stream().anyMatch(run -> run.delivery().via() == Via.SQS)
        || !faults.isCalm(leasedAfter(job, attempt - 1), leasedBy(job, attempt, seenAt));
  }

  /** An attempt that nobody saw came after the ones before it. */
  private long leasedAfter(Job job, int attempt) {
    return job.runs.stream()
        .map(Run::delivery)
        .filter(delivery -> delivery.attempt() <= attempt)
        .max(Comparator.comparingInt(Delivery::attempt))
        .map(faults::leasedAfter)
        .orElse(job.send.start());
  }

  private static long leasedBy(Job job, int attempt, long seenAt) {
    return job.runs.stream()
        .map(Run::delivery)
        .filter(delivery -> delivery.attempt() == attempt)
        .mapToLong(Delivery::end)
        .reduce(seenAt, Math::min);
  }

  /**
   * A failover can grant one attempt twice. The earlier lease is not late while it has time left,
   * and may be the one that the shard honours, as long as it does not honour both.
   */
  private boolean mayPrevail(Run earlier, Report report, Run later) {
    Delivery first = earlier.delivery();
    return later.delivery().attempt() == first.attempt()
        && report.start() < earlier.endsBy(report.start())
        && later.delivery().end() < earlier.givenUpAt()
        && !faults.isCalm(faults.leasedAfter(first), later.delivery().end())
        && later.confirmed(Action.FAIL, Action.FAIL_PERMANENTLY).findAny().isEmpty();
  }

  private void checkPair(History.Id id, Run earlier, Run next) {
    Delivery first = earlier.delivery();
    Delivery later = next.delivery();
    for (Report failure : earlier.confirmed(Action.FAIL).toList()) {
      if (faults.leasedAfter(later) > failure.end()) {
        verdict.expect(
            ATTEMPTS, later.attempt() > first.attempt(), "a confirmed failure cost no attempt", id);
      }
      if (later.attempt() > first.attempt() && later.end() > failure.start()) {
        verdict.expect(
            NOTHING_EARLY,
            later.end() + faults.skew(failure.start(), later.end())
                >= failure.start() + 1_000 * failure.millis(),
            "a retry ran before its wait was over",
            id);
      }
    }
    for (Report snooze :
        earlier.confirmed(Action.RELEASE).filter(report -> report.millis() > 0).toList()) {
      if (faults.leasedAfter(later) > snooze.end() || faults.isCalm(first.start(), later.end())) {
        verdict.expect(
            NOTHING_EARLY,
            later.end() + faults.skew(snooze.start(), later.end())
                >= snooze.start() + 1_000 * snooze.millis(),
            "a job ran before its snooze was over",
            id);
      }
    }
    if (later.attempt() > first.attempt() || faults.leasedAfter(later) > first.end()) {
      for (Report report : earlier.reports()) {
        // Only a failure's answer is durable. A cut-off dispatcher may still grant the rest.
        boolean binding =
            report.action() == Action.FAIL
                || report.action() == Action.FAIL_PERMANENTLY
                || faults.isCalm(first.start(), report.end());
        if (report.action() != Action.COMPLETE
            && report.start() > later.end()
            && binding
            && !mayPrevail(earlier, report, next)) {
          verdict.expect(
              LATE_OUTCOMES,
              report.status() != Status.OK,
              "an outcome was accepted after the job was leased again",
              id);
        }
      }
    }
  }
}
