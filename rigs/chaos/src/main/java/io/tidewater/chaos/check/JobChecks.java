package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.INTACT;
import static io.tidewater.chaos.history.Promise.NOTHING_LOST;
import static io.tidewater.chaos.history.Promise.ONE_JOB_A_SEND;
import static io.tidewater.chaos.history.Promise.STAYS_FINISHED;
import static io.tidewater.chaos.history.Promise.TRUE_ANSWERS;

import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.Deletion;
import io.tidewater.chaos.history.Event.Drained;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Status;
import java.util.List;

/** Follows each send to its end: one job, unchanged, finished, and finished for good. */
record JobChecks(History history, Verdict verdict) {
  void run() {
    for (Copy copy : history.copies) {
      Send send = history.sends.get(copy.send());
      Job job = history.jobs.get(copy.key());
      verdict.expect(
          INTACT,
          send != null
              && job != null
              && job.send.equals(send)
              && send.id().equals(copy.id())
              && send.digest() == copy.digest(),
          "a job differs from what was sent, or two jobs share a key",
          () -> List.of(copy, String.valueOf(send)));
    }
    for (History.Id id : history.ids.values()) {
      id.sends.forEach(send -> checkSend(id, send));
      id.jobs.forEach(job -> checkJob(id, job));
    }
    List<Drained> ends = history.all(Drained.class);
    verdict.expect(
        NOTHING_LOST,
        !history.jobs.isEmpty() && ends.size() == 1 && ends.getFirst().unfinished() == 0,
        "the run did not end with its jobs drained",
        () -> ends);
  }

  private void checkSend(History.Id id, Send send) {
    List<Job> jobs = id.jobsOf(send);
    long redrives =
        id.redrives.stream().filter(redrive -> redrive.job().send() == send.send()).count();
    verdict.expect(ONE_JOB_A_SEND, jobs.size() <= 1 + redrives, "one send made two jobs", id);
    switch (send.answer()) {
      case SAVED -> expectKept(id, !jobs.isEmpty(), "a saved job was never seen again");
      case ACCEPTED ->
          expectKept(id, !id.jobs.isEmpty(), "no job was ever seen for an accepted ID");
      case DUPLICATE -> {
        expectKept(id, !id.jobs.isEmpty(), "no job was ever seen for an accepted ID");
        verdict.expect(
            TRUE_ANSWERS, jobs.isEmpty(), "a send that was called a duplicate made a job", id);
      }
      case QUOTA, INVALID ->
          verdict.expect(TRUE_ANSWERS, jobs.isEmpty(), "a refused send made a job", id);
      case UNKNOWN -> {}
    }
  }

  private void checkJob(History.Id id, Job job) {
    boolean redriven = isRedriven(id, job);
    long removedBy = job.removedBy();
    expectKept(
        id, hasEnd(id, job), "a job was neither completed, cancelled nor left as a dead letter");
    if (redriven) {
      verdict.expect(
          STAYS_FINISHED, !job.isDeadAtEnd(), "a redriven job is still a dead letter too", id);
    }
    if (job.deletions.stream().anyMatch(Deletion::answered)) {
      verdict.expect(STAYS_FINISHED, !job.isDeadAtEnd(), "a deleted dead letter is back", id);
    }
    long finishedBy = job.finishedBy();
    if (finishedBy != Job.NEVER) {
      // A copy that was relayed before the job finished has a second to be withdrawn.
      verdict.expect(
          STAYS_FINISHED,
          job.runs.stream()
              .allMatch(
                  run -> history.faults.leasedAfter(run.delivery()) < finishedBy + Faults.SECOND),
          "a job was leased after it was confirmed to be finished",
          id);
    }
    if (removedBy != Job.NEVER) {
      verdict.expect(
          STAYS_FINISHED, !job.isDeadAtEnd(), "a completed or cancelled job is a dead letter", id);
    }
    job.runs.stream()
        .flatMap(run -> run.reports().stream())
        .forEach(report ->
            verdict.expect(
                TRUE_ANSWERS,
                report.status() != Status.INVALID,
                "a sound outcome was called invalid",
                id));
  }

  private static boolean isRedriven(History.Id id, Job job) {
    return id.redrives.stream().anyMatch(redrive -> redrive.job().key().equals(job.key))
        && id.jobsOf(job.send).size() > 1;
  }

  private static boolean hasEnd(History.Id id, Job job) {
    return job.removedBy() != Job.NEVER
        || job.isDeadAtEnd()
        || isRedriven(id, job)
        || !job.deletions.isEmpty();
  }

  private static long vanished(History.Id id) {
    return id.jobs.stream().filter(job -> !hasEnd(id, job)).count()
        + id.sends.stream()
            .filter(send -> send.answer() == Answer.SAVED && id.jobsOf(send).isEmpty())
            .count();
  }

  /** Each cancellation that got no answer may have taken one job. */
  private void expectKept(History.Id id, boolean kept, String breach) {
    long unanswered = id.cancels.stream().filter(cancel -> !cancel.answered()).count();
    boolean accounted = kept || (unanswered > 0 && vanished(id) <= unanswered);
    if (!accounted
        && id.cancels.stream().anyMatch(cancel -> cancel.answered() && cancel.job() == null)) {
      verdict.expect(
          TRUE_ANSWERS,
          false,
          "a job is gone, though its cancellation said that there was none",
          id);
    } else {
      verdict.expect(NOTHING_LOST, accounted, breach, id);
    }
  }
}
