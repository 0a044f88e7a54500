package io.tidewater.chaos.check;

import static io.tidewater.chaos.check.Faults.SECOND;
import static io.tidewater.chaos.history.Promise.DETOUR;
import static io.tidewater.chaos.history.Promise.PROMPT;
import static java.util.stream.Collectors.groupingBy;

import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Kind;
import java.util.List;

/** Checks how soon the probe jobs, which never lack a free slot, are saved and offered. */
record OfferChecks(History history, Verdict verdict, Faults faults) {
  /** A worker whose dispatcher lost power may take this long to notice. */
  private static final long NOTICED_WITHIN = 10 * SECOND;

  /** A client gives a silent node up after 5 s at the latest. */
  private static final long SAVED_WITHIN = 6 * SECOND;

  /** Time to find another way, and for a lease that was lost on the old one to run out. */
  private static final long COMPLETED_WITHIN = SAVED_WITHIN + 1_000 * Kind.LEASE_MILLIS;

  private static final int BACKLOG_JOBS = 100;

  OfferChecks(History history, Verdict verdict) {
    this(history, verdict, history.faults);
  }

  void run() {
    List<Job> probes =
        history.jobs.values().stream()
            .filter(job -> job.send.kind() == Kind.PROBE && job.send.answer().isAccepted())
            .toList();
    probes.stream()
        .collect(groupingBy(job -> job.send.queue()))
        .values()
        .forEach(this::checkPrompt);
    for (Fault fault : faults.all) {
      if (List.of(Fault.UNREACHABLE, Fault.RESET).contains(fault.kind())) {
        probes.forEach(job -> checkDetour(fault, job));
      }
    }
  }

  private void checkPrompt(List<Job> ofQueue) {
    for (Job job : ofQueue) {
      Send send = job.send;
      long due = send.end() + SECOND;
      if (faults.isCalm(send.start(), Math.min(offeredAt(job), due))
          && faults.all.stream().noneMatch(fault -> mayBeUnnoticed(fault, send))) {
        verdict.expect(
            PROMPT,
            offeredAt(job) <= due || wasBehindBacklog(send, ofQueue),
            "a job waited over a second, with no fault and no backlog",
            history.id(send.id()));
      }
    }
  }

  /** Older jobs that merely wait too are no excuse. The worker must have been getting them. */
  private static boolean wasBehindBacklog(Send send, List<Job> ofQueue) {
    return ofQueue.stream()
            .filter(other -> other.send.end() < send.end())
            .filter(
                other -> offeredAt(other) > send.end() && offeredAt(other) <= send.end() + SECOND)
            .count()
        >= BACKLOG_JOBS;
  }

  private static long offeredAt(Job job) {
    return job.runs.isEmpty() ? Job.NEVER : job.runs.getFirst().delivery().end();
  }

  private static boolean mayBeUnnoticed(Fault fault, Send send) {
    return fault.kind().equals(Fault.POWER)
        && send.end() > fault.start()
        && send.end() < fault.start() + NOTICED_WITHIN;
  }

  private void checkDetour(Fault cut, Job job) {
    Send send = job.send;
    if (send.start() < cut.start() || send.start() > cut.end()) {
      return;
    }
    if (faults.during(send.start(), send.end()).equals(List.of(cut))) {
      verdict.expect(
          DETOUR,
          send.end() <= send.start() + SAVED_WITHIN,
          "an enqueue waited for a node that only its client could not reach",
          history.id(send.id()));
    }
    if (send.start() < cut.end() - COMPLETED_WITHIN) {
      verdict.expect(
          DETOUR,
          Math.max(send.end(), job.removedBy()) < cut.end() - SECOND,
          "a job waited for a node that only its clients could not reach",
          history.id(send.id()));
    }
  }
}
