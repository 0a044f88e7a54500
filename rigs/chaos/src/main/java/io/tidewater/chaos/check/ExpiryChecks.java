package io.tidewater.chaos.check;

import static io.tidewater.chaos.check.Faults.SECOND;
import static io.tidewater.chaos.history.Promise.EXPIRY;

import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.DeadLetter;
import io.tidewater.chaos.history.Event.LookUp;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;

/** Checks that a job either starts in time or becomes a dead letter, and not too soon. */
record ExpiryChecks(History history, Verdict verdict, Faults faults) {
  /** The manual says "within about a second". */
  private static final long SHOWN_WITHIN = 2 * SECOND;

  ExpiryChecks(History history, Verdict verdict) {
    this(history, verdict, history.faults);
  }

  void run() {
    for (Job job : history.jobs.values()) {
      History.Id id = history.id(job.send.id());
      job.deaths.stream().filter(DeadLetter::expired).forEach(dead -> checkDeath(id, job, dead));
      if (job.send.kind().expires() && job.send.answer().isAccepted()) {
        checkDeadline(id, job);
      }
    }
  }

  private void checkDeath(History.Id id, Job job, DeadLetter dead) {
    Send send = job.send;
    verdict.expect(
        EXPIRY,
        send.kind().expires()
            && dead.time() + faults.skew(send.start(), dead.time()) >= send.start() + lifeOf(send),
        "a job expired before its time",
        id);
    // A lease that was not yet recorded is forgotten with its dispatcher.
    verdict.expect(
        EXPIRY,
        job.runs.stream()
            .map(Job.Run::delivery)
            .noneMatch(run -> faults.isCalm(run.start(), run.end() + Faults.RECORDED_AFTER)),
        "a job that had started was expired",
        id);
  }

  private void checkDeadline(History.Id id, Job job) {
    Send send = job.send;
    long deadline =
        send.end() + lifeOf(send) + faults.skew(send.start(), send.end() + lifeOf(send));
    if (job.runs.isEmpty()) {
      for (LookUp lookUp : id.lookUps) {
        if (lookUp.start() > deadline + SHOWN_WITHIN && faults.isCalm(send.start(), lookUp.end())) {
          verdict.expect(EXPIRY, lookUp.job() == null, "an expired job still waited", id);
        }
      }
    }
    for (Job.Run run : job.runs) {
      if (run.delivery().attempt() == 1) {
        verdict.expect(
            EXPIRY,
            faults.leasedAfter(run.delivery()) <= deadline,
            "a job started after it had expired",
            id);
      }
      if (mayHaveBeenRenewed(run)) {
        return; // It has begun, and no longer expires.
      }
    }
  }

  /** A Java worker renews such a lease unseen, just before it calls the handler. */
  private static boolean mayHaveBeenRenewed(Job.Run run) {
    return run.delivery().via() == Via.WORKER
        || run.said(Action.EXTEND).anyMatch(report -> report.status() != Status.STALE);
  }

  private static long lifeOf(Send send) {
    return 1_000 * (send.delayMillis() + Kind.EXPIRY_MILLIS);
  }
}
