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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks, while calm, what the end of each lease cost its job, and that suspects are kept apart.
 */
record Charges(History history, Verdict verdict, Faults faults) {
  private static final int LOSSES_OF_A_SUSPECT = 2;

  /** After so many losses in company, a job is charged regardless. */
  private static final int SHARED_LOSSES_MAX = 8;

  /** A suspect that has run for this long may be joined by another. It grows with each loss. */
  private static final long TURN = 5 * Faults.SECOND;

  /** Suspects run in groups once so many of their type have completed, or have run for so long. */
  private static final int SINGLY_JOBS = 32;

  private static final long SINGLY_FOR = 5 * Faults.SECOND;

  /** How often a job has been lost in company. After a fault, only bounds are known. */
  private record Losses(long least, long most) {
    static final Losses NONE = new Losses(0, 0);

    boolean mayEqual(Losses other) {
      return least <= other.most && other.least <= most;
    }
  }

  private record Suspect(Run run, Job job, Losses losses) {}

  /** A dispatcher that is later than this in ending a lease has stalled, and that is not calm. */
  private static final long NOTICED_WITHIN = Faults.SECOND / 4;

  /** A suspect may wait for its next run. A fault in that time can hide the run that kills it. */
  private static final long RUNS_AGAIN_WITHIN = 8 * Faults.SECOND;

  Charges(History history, Verdict verdict) {
    this(history, verdict, history.faults);
  }

  void run() {
    Map<Run, Suspect> suspects = new LinkedHashMap<>();
    for (Job job : history.jobs.values()) {
      History.Id id = history.id(job.send.id());
      Losses losses = beforeFirstRun(job);
      for (int i = 0; i < job.runs.size(); i++) {
        Run run = job.runs.get(i);
        boolean isLast = i + 1 == job.runs.size();
        long until = isLast ? run.endsBy() + NOTICED_WITHIN : job.runs.get(i + 1).delivery().end();
        if (!faults.isCalm(run.delivery().start(), until)) {
          losses = afterFault(losses, job, run, until);
          continue;
        }
        if (losses.least >= LOSSES_OF_A_SUSPECT) {
          suspects.put(run, new Suspect(run, job, losses));
        }
        boolean spared =
            losses.most < SHARED_LOSSES_MAX
                && (wasLostInCompany(run) || wasLostBesideOlder(job, run));
        if (!isLast) {
          int cost = job.runs.get(i + 1).delivery().attempt() - run.delivery().attempt();
          checkCost(id, run, spared, losses, cost);
          if (run.confirmed(Action.FAIL).findAny().isPresent()) {
            losses = Losses.NONE;
          } else if (!wasGivenBack(run)) {
            losses = cost == 0 ? new Losses(losses.least + 1, losses.most + 1) : losses;
          }
        } else if (spared && faults.isCalm(until, until + RUNS_AGAIN_WITHIN)) {
          verdict.expect(
              CRASH_ISOLATION,
              job.deaths.stream().allMatch(DeadLetter::expired),
              "a job died of a crash that it shared with others",
              id);
        }
      }
    }
    suspects.forEach((run, suspect) ->
        verdict.expect(
            CRASH_ISOLATION,
            ofSameProcess(run)
                .filter(other -> ranTogether(run, other))
                .map(suspects::get)
                .filter(Objects::nonNull)
                .allMatch(other -> mayJoin(suspect, other) || mayJoin(other, suspect)),
            "two jobs that had twice been lost in company were not kept apart",
            history.id(suspect.job.send.id())));
  }

  private Losses beforeFirstRun(Job job) {
    long since = job.send.start();
    long until = job.runs.isEmpty() ? since : job.runs.getFirst().delivery().end();
    return faults.isCalm(since, until)
        ? Losses.NONE
        : new Losses(0, unseenLossesMax(job, since, until));
  }

  /** A fault may have lowered the count, or hidden runs. */
  private Losses afterFault(Losses before, Job job, Run run, long until) {
    long unseen = unseenLossesMax(job, faults.leasedAfter(run.delivery()), until);
    boolean failed = run.confirmed(Action.FAIL).findAny().isPresent();
    return new Losses(0, (failed ? 0 : before.most + 1) + unseen);
  }

  /** Each loss takes a lease's time. */
  private long unseenLossesMax(Job job, long since, long until) {
    long lease = 1_000 * Math.min(Kind.LEASE_MILLIS, job.send.kind().leaseMillis());
    return (until - since + faults.skew(since, until)) / lease;
  }

  /** After its turn, or in a group of a type whose suspects have begun to prove harmless. */
  private boolean mayJoin(Suspect later, Suspect earlier) {
    long joinedBy = later.run.delivery().end();
    long turn = TURN << (2 * (earlier.losses.least - LOSSES_OF_A_SUSPECT));
    return (earlier.losses.least < SHARED_LOSSES_MAX
            && joinedBy - earlier.run.delivery().start() >= turn)
        || (later.job.send.kind() == earlier.job.send.kind()
            && later.losses.mayEqual(earlier.losses)
            && mayHaveProvedHarmless(later.job.send.kind(), joinedBy));
  }

  private boolean mayHaveProvedHarmless(Kind kind, long by) {
    // A fault may have hidden earlier runs.
    List<Long> runTimes =
        history.jobs.values().stream()
            .filter(job -> job.send.kind() == kind && !job.runs.isEmpty())
            .flatMap(job ->
                job.runs.stream()
                    .skip(
                        faults.isCalm(job.send.start(), job.runs.getLast().delivery().end())
                            ? LOSSES_OF_A_SUSPECT
                            : 0))
            .flatMap(run ->
                run.said(Action.COMPLETE)
                    .filter(completion -> completion.start() < by)
                    .map(completion -> completion.end() - run.delivery().start()))
            .toList();
    return runTimes.size() >= SINGLY_JOBS
        || runTimes.stream().mapToLong(time -> time).sum() >= SINGLY_FOR;
  }

  private void checkCost(History.Id id, Run run, boolean spared, Losses losses, int cost) {
    if (spared) {
      verdict.expect(
          CRASH_ISOLATION, cost == 0, "a job was charged for a crash that it shared", id);
    } else {
      verdict.expect(
          ATTEMPTS,
          costsOf(run, losses).contains(cost),
          "a job's own failure did not cost one attempt, or something else cost one",
          id);
    }
  }

  /** Two values mean that clients cannot tell whether another lease was open as this one ended. */
  private Set<Integer> costsOf(Run run, Losses losses) {
    if (run.said(Action.RELEASE).anyMatch(report -> report.status() != Status.STALE)) {
      return Set.of(0);
    }
    if (run.confirmed(Action.FAIL).findAny().isPresent()
        || run.delivery().via() == Via.SQS
        || losses.least >= SHARED_LOSSES_MAX) {
      return Set.of(1);
    }
    // A fault may have swallowed the reply to an earlier poll from the same place.
    long start = run.delivery().start();
    boolean unseenCompany = !faults.isCalm(start - 1_000 * Kind.LEASE_MILLIS, start);
    return unseenCompany
            || history.company.near(run).stream().anyMatch(other -> mayShareLoss(run, other))
            || history
                .company
                .nearInOtherQueues(run)
                .anyMatch(other -> mayShareLoss(run, other) && mayRunOutSoonAfter(other, run))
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

  /** Another queue's lease counts only if it would run out within the length of the lost one. */
  private boolean mayRunOutSoonAfter(Run other, Run run) {
    long lostAfter = faults.deadline(run, false);
    long deadline =
        other
            .confirmed(Action.EXTEND)
            .filter(report -> report.end() < lostAfter)
            .mapToLong(report -> report.start() + 1_000 * report.millis())
            .reduce(other.delivery().start() + 1_000 * other.delivery().leaseMillis(), Math::max);
    return deadline <= run.endsBy() + 1_000 * run.delivery().leaseMillis();
  }

  /** Its holder said nothing that ended it. */
  private static boolean expired(Run run) {
    return endingsOf(run).allMatch(report -> report.status() == Status.STALE);
  }

  /** If not, and its job ran again, it was lost, even if it completed in the end. */
  private static boolean wasGivenBack(Run run) {
    return run.said(Action.FAIL, Action.FAIL_PERMANENTLY, Action.RELEASE)
        .anyMatch(report -> report.status() != Status.STALE);
  }

  private static Stream<Report> endingsOf(Run run) {
    return run.said(Action.COMPLETE, Action.FAIL, Action.FAIL_PERMANENTLY, Action.RELEASE);
  }

  private static boolean isUnreportedAtEndOf(Run run, Run ending) {
    return endingsOf(run).allMatch(report -> report.start() > ending.endsBy() + NOTICED_WITHIN);
  }

  private boolean wasLostInCompany(Run run) {
    return expired(run)
        && run.delivery().via() != Via.SQS
        && ofSameProcess(run)
            .anyMatch(other ->
                (isUnreportedAtEndOf(other, other) || isUnreportedAtEndOf(other, run))
                    && ranTogether(run, other)
                    && faults.isCalm(other.delivery().start(), other.delivery().end()));
  }

  /** Each lease at its address that stays open spares a job once. Is one surely left? */
  private boolean wasLostBesideOlder(Job job, Run run) {
    if (!expired(run) || run.delivery().via() == Via.SQS) {
      return false;
    }
    List<Long> starts =
        history.company.near(run).stream()
            .filter(other -> wasSurelyOutAtEndOf(other, run))
            .map(other -> other.delivery().start())
            .toList();
    return starts.stream()
        .anyMatch(since ->
            faults.isCalm(since, run.delivery().end())
                && starts.stream().filter(start -> start >= since).count()
                    > earlierLossesThere(job, run, since));
  }

  private boolean wasSurelyOutAtEndOf(Run other, Run run) {
    return isUnreportedAtEndOf(other, run)
        && other.delivery().dispatcher() == run.delivery().dispatcher()
        && other.delivery().end() + silenceFor(run) < faults.deadline(run, false)
        && faults.deadline(other, false) > run.endsBy() + NOTICED_WITHIN
        && faults.isCalm(other.delivery().start(), other.delivery().end())
        && (other.delivery().via() != Via.SQS || wasUnfinishedAtEndOf(other, run));
  }

  /** An SQS receive is company only while its job lasts. */
  private boolean wasUnfinishedAtEndOf(Run other, Run run) {
    Job job = history.jobs.get(other.delivery().job().key());
    return job != null
        && job.finishedAfter(history.id(job.send.id())) > run.endsBy() + NOTICED_WITHIN;
  }

  /** The job's losses at this run's address that may have been judged since that time. */
  private long earlierLossesThere(Job job, Run run, long since) {
    List<Run> near = history.company.near(run);
    return IntStream.range(0, job.runs.indexOf(run))
        .filter(i -> job.runs.get(i + 1).delivery().end() >= since)
        .mapToObj(job.runs::get)
        .filter(earlier -> !wasGivenBack(earlier) && near.contains(earlier))
        .count();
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
    return endingsOf(run).mapToLong(Report::start).reduce(faults.deadline(run, false), Math::min);
  }

  private Stream<Run> ofSameProcess(Run run) {
    return history.company.near(run).stream().filter(other -> Company.isSameProcess(run, other));
  }
}
