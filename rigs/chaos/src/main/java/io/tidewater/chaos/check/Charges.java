package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.ATTEMPTS;
import static io.tidewater.chaos.history.Promise.CRASH_ISOLATION;

import io.tidewater.chaos.check.Job.Run;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.DeadLetter;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks, while calm, what the end of each lease cost its job, and that suspects are kept apart.
 */
record Charges(History history, Verdict verdict, Faults faults) {
  private static final int LOSSES_OF_A_SUSPECT = 2;

  /** After so many losses in company, a job is charged regardless. */
  private static final int SHARED_LOSSES_MAX = 8;

  /** A suspect that has run for this long may be joined by another. */
  private static final long TURN = 5 * Faults.SECOND;

  /** A dispatcher that is later than this in ending a lease has stalled, and that is not calm. */
  private static final long NOTICED_WITHIN = Faults.SECOND / 4;

  Charges(History history, Verdict verdict) {
    this(history, verdict, history.faults);
  }

  void run() {
    Map<Run, Job> suspects = new LinkedHashMap<>();
    for (Job job : history.jobs.values()) {
      History.Id id = history.id(job.send.id());
      int losses = 0;
      for (int i = 0; i < job.runs.size(); i++) {
        Run run = job.runs.get(i);
        long since = job.runs.getFirst().delivery().start();
        boolean isLast = i + 1 == job.runs.size();
        long until = isLast ? run.endsBy() + NOTICED_WITHIN : job.runs.get(i + 1).delivery().end();
        if (!faults.isCalm(since, until)) {
          break;
        }
        if (losses >= LOSSES_OF_A_SUSPECT) {
          suspects.put(run, job);
        }
        boolean spared =
            i < SHARED_LOSSES_MAX && (wasLostInCompany(run) || wasLostBesideOlder(run));
        if (!isLast) {
          checkCost(id, run, spared, job.runs.get(i + 1).delivery().attempt());
        } else if (spared) {
          verdict.expect(
              CRASH_ISOLATION,
              job.deaths.stream().allMatch(DeadLetter::expired),
              "a job died of a crash that it shared with others",
              id);
        }
        losses = spared ? losses + 1 : run.reports().isEmpty() ? losses : 0;
      }
    }
    suspects.forEach((run, job) ->
        verdict.expect(
            CRASH_ISOLATION,
            ofSameProcess(run)
                .filter(other -> suspects.containsKey(other) && ranTogether(run, other))
                .allMatch(other -> mayJoin(run, job, other, suspects.get(other))),
            "two jobs that had twice been lost in company were not kept apart",
            history.id(job.send.id())));
  }

  /** After its turn, or in a group of a type whose suspects have begun to prove harmless. */
  private boolean mayJoin(Run run, Job job, Run other, @Nullable Job otherJob) {
    long lastStart = Math.max(run.delivery().end(), other.delivery().end());
    return lastStart - Math.min(run.delivery().start(), other.delivery().start()) >= TURN
        || (otherJob != null
            && otherJob.send.kind() == job.send.kind()
            && history.jobs.values().stream()
                .filter(any -> any.send.kind() == job.send.kind())
                .flatMap(any -> any.runs.stream().skip(LOSSES_OF_A_SUSPECT))
                .flatMap(rerun -> rerun.said(Action.COMPLETE))
                .anyMatch(completion -> completion.start() < lastStart));
  }

  private void checkCost(History.Id id, Run run, boolean spared, int nextAttempt) {
    int cost = nextAttempt - run.delivery().attempt();
    if (spared) {
      verdict.expect(
          CRASH_ISOLATION, cost == 0, "a job was charged for a crash that it shared", id);
    } else {
      verdict.expect(
          ATTEMPTS,
          costsOf(run).contains(cost),
          "a job's own failure did not cost one attempt, or something else cost one",
          id);
    }
  }

  /** Two values mean that clients cannot tell whether another lease was open as this one ended. */
  private Set<Integer> costsOf(Run run) {
    if (run.said(Action.RELEASE).anyMatch(report -> report.status() != Status.STALE)) {
      return Set.of(0);
    }
    if (run.confirmed(Action.FAIL).findAny().isPresent() || run.delivery().via() == Via.SQS) {
      return Set.of(1);
    }
    // A fault may have swallowed the reply to an earlier poll from the same place.
    long start = run.delivery().start();
    boolean unseenCompany = !faults.isCalm(start - 1_000 * Kind.LEASE_MILLIS, start);
    return unseenCompany
            || history.company.near(run).stream().anyMatch(other -> mayShareLoss(run, other))
        ? Set.of(0, 1)
        : Set.of(1);
  }

  /** Whether both may have been open when the first of the two expired. */
  private boolean mayShareLoss(Run run, Run other) {
    long expiry = Math.min(faults.deadline(run, false), faults.deadline(other, false));
    long endedBy =
        other
            .confirmed(Action.COMPLETE, Action.FAIL, Action.FAIL_PERMANENTLY, Action.RELEASE)
            .mapToLong(Report::end)
            .reduce(other.endsBy() + NOTICED_WITHIN, Math::min);
    long silence = Company.isSameProcess(run, other) ? 0 : silenceFor(run);
    return other.delivery().start() <= run.endsBy() + NOTICED_WITHIN
        && endedBy >= Math.max(expiry, run.delivery().start())
        && endedBy >= other.delivery().start() + silence;
  }

  private boolean wasLostInCompany(Run run) {
    return run.reports().isEmpty()
        && run.delivery().via() != Via.SQS
        && ofSameProcess(run)
            .anyMatch(other ->
                other.reports().isEmpty()
                    && ranTogether(run, other)
                    && faults.isCalm(other.delivery().start(), other.delivery().end()));
  }

  /** Whether another lease at its address had surely been out for long when this one expired. */
  private boolean wasLostBesideOlder(Run run) {
    return run.reports().isEmpty()
        && run.delivery().via() != Via.SQS
        && history.company.near(run).stream()
            .anyMatch(other ->
                other.reports().isEmpty()
                    && other.delivery().dispatcher() == run.delivery().dispatcher()
                    && other.delivery().end() + silenceFor(run) < faults.deadline(run, false)
                    && faults.deadline(other, false) > run.endsBy() + NOTICED_WITHIN
                    && faults.isCalm(other.delivery().start(), other.delivery().end()));
  }

  /** At an address, only a lease that has been out for this long is company. */
  private static long silenceFor(Run run) {
    return Math.min(Faults.SECOND, 1_000 * run.delivery().leaseMillis() / 4);
  }

  private boolean ranTogether(Run run, Run other) {
    return run.delivery().dispatcher() == other.delivery().dispatcher()
        && run.delivery().end() < heldUntil(other)
        && other.delivery().end() < heldUntil(run);
  }

  private long heldUntil(Run run) {
    return run.reports().stream()
        .mapToLong(Report::start)
        .reduce(faults.deadline(run, false), Math::min);
  }

  private Stream<Run> ofSameProcess(Run run) {
    return history.company.near(run).stream().filter(other -> Company.isSameProcess(run, other));
  }
}
