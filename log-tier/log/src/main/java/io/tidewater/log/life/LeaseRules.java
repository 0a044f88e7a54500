package io.tidewater.log.life;

import static io.tidewater.log.life.Decision.GONE;
import static io.tidewater.log.life.Decision.REFUSED;
import static io.tidewater.log.life.Decision.UNCHANGED;
import static io.tidewater.log.life.Decision.become;
import static io.tidewater.protocol.LeaseToken.isVisibilityTimeout;

import io.tidewater.log.life.Decision.Become;
import io.tidewater.log.life.Decision.Count;
import io.tidewater.log.life.Decision.Exit;
import io.tidewater.log.life.Decision.Stay;
import io.tidewater.log.life.Decision.TakePayload;
import io.tidewater.log.life.JobEvent.Complete;
import io.tidewater.log.life.JobEvent.Extend;
import io.tidewater.log.life.JobEvent.Fail;
import io.tidewater.log.life.JobEvent.Lose;
import io.tidewater.log.life.JobEvent.Move;
import io.tidewater.log.life.JobEvent.OfLease;
import io.tidewater.log.life.JobEvent.OfRun;
import io.tidewater.log.life.JobEvent.Release;
import io.tidewater.log.life.JobState.Awaiting;
import io.tidewater.log.life.JobState.Blocked;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Unfinished;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Waiting.Hold;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Whose word on a lease counts, and what its end costs the job. */
final class LeaseRules {
  private static final String LEASE_EXPIRED = "the lease expired";

  /** A dispatcher's clock and this one may disagree by this much on when a lease ends. */
  private static final long EXPIRY_SLACK_MILLIS = 250;

  private final JobPolicy policy;
  private final long nowMillis;

  LeaseRules(JobPolicy policy, long nowMillis) {
    this.policy = policy;
    this.nowMillis = nowMillis;
  }

  /** Acts on a report if its lease is open. */
  Decision judge(Whole job, OfRun report) {
    Run run = report.run();
    if (Objects.equals(job.past().failedLeaseId(), run.lease().leaseId())) {
      return run.mayRepeat() && report instanceof Fail ? UNCHANGED : REFUSED;
    }
    if (!(job instanceof Unfinished unfinished) || !run.mayBeOpen(job)) {
      return REFUSED;
    }
    if (run.fromHolder()) {
      return report instanceof Lose && outlastsNow(job) ? REFUSED : accept(unfinished, report);
    }
    if (job instanceof Leased leased && leased.lease().overAtMillis() <= nowMillis) {
      // Otherwise a later leader with a slower clock could honour the lease after all.
      return lapse(leased).replying(false);
    }
    return job instanceof Waiting || report instanceof Lose ? REFUSED : accept(unfinished, report);
  }

  /** The recorded end binds, even if the dispatcher's clock is ahead. */
  private boolean outlastsNow(Whole job) {
    return job instanceof Leased leased
        && leased.lease().endsAtMillis() > nowMillis + EXPIRY_SLACK_MILLIS;
  }

  private Decision accept(Unfinished found, OfRun report) {
    Run run = report.run();
    long id = run.lease().leaseId();
    // However the run of an older payload ends, the newest one is next.
    boolean outdated = run.isOutdated(found);
    boolean hasStarted = !(report instanceof Release release && release.unseen());
    Unfinished job = outdated && hasStarted ? Edits.afterOlderStart(found) : found;
    return switch (report) {
      case Extend extend -> become(extended(job, extend));
      case Fail fail ->
          (outdated
                  ? rerun(job, Objects.requireNonNullElse(fail.waitMillis(), 0L))
                  : fail(job, fail))
              .endingLease(id, fail.permanently() ? Action.FAIL_PERMANENTLY : Action.FAIL);
      case Release release ->
          (outdated ? rerunInPlace(job, run, release.snoozeMillis()) : release(job, release))
              .endingLease(id, Action.RELEASE);
      case Lose lose ->
          afterLeaseOf(job, outdated ? rerunInPlace(job, run, 0) : lose(job, lose))
              .endingLease(id, Action.EXPIRE);
      case Complete _, Move _ ->
          rerun(job, 0).counting(Count.COMPLETED).endingLease(id, Action.COMPLETE);
    };
  }

  /** A dispatcher ends a lease before its record does, by the time that the record took to come. */
  private static Decision afterLeaseOf(Unfinished job, Decision loss) {
    if (job instanceof Leased leased && loss.change() instanceof Become(Waiting next)) {
      long dueAt = Math.max(next.dueAtMillis(), leased.lease().endsAtMillis());
      return become(new Waiting(dueAt, next.hold(), next.past(), next.payload()))
          .counting(loss.count());
    }
    return loss;
  }

  private Leased extended(Unfinished job, Extend extend) {
    Run run = extend.run();
    Past past = pastDuring(job, run);
    Long rerunAt =
        switch (job) {
          case Leased leased -> leased.rerunAtMillis();
          case Waiting waiting -> run.isOutdated(job) ? waiting.dueAtMillis() : null;
          case Blocked _, Awaiting _ -> throw noLeaseIsOpen(job);
        };
    Renewals before = job instanceof Leased leased ? leased.renewals() : Renewals.NONE;
    Lease lease = leaseAfter(job.lease(), extend);
    Revision revision =
        extend.reachedRevision() != null
            ? extend.reachedRevision()
            : before.nextRevisionAtShard(extend.askedMillisOf(lease));
    var renewals = new Renewals(revision, hasBegun(job, run));
    return new Leased(lease, renewals, rerunAt, past, payloadDuring(job));
  }

  private Lease leaseAfter(@Nullable Lease before, Extend extend) {
    Long length =
        extend.lengthMillis() != null || before == null
            ? extend.lengthMillis()
            : before.lengthMillis();
    Long millis = extend.millis() != null ? extend.millis() : length;
    // Where the lease's own length is not on record, the policy's may be shorter.
    long endsAt =
        millis != null
            ? nowMillis + 1 + millis
            : Math.max(after(policy.leaseMillis()), before == null ? 0 : before.endsAtMillis());
    return new Lease(extend.run().lease().leaseId(), endsAt, length);
  }

  /** With the run's attempt charged, and the place from which it started. */
  private static Past pastDuring(Unfinished job, Run run) {
    Past past = job.past();
    return job instanceof Waiting waiting
        ? past.charged(run.lease().attempt())
            .withPlace(Objects.requireNonNullElse(past.placeMillis(), waiting.dueAtMillis()))
        : past;
  }

  /** A lease may never reach a worker, so by itself it does not put off the job's expiry. */
  private static Payload payloadDuring(Unfinished job) {
    return job instanceof Waiting waiting && waiting.past().attempts() == 0
        ? job.payload().expiringFrom(waiting.fellDueAtMillis())
        : job.payload();
  }

  /** Only a first attempt can expire, so only its start is noted. */
  private static boolean hasBegun(Unfinished job, Run run) {
    return (job instanceof Leased leased && leased.renewals().begun())
        || (run.begun() && pastDuring(job, run).attempts() == 1 && !run.isOutdated(job));
  }

  /** Once a lease has ended that costs the job no attempt. */
  private static Payload payloadAfter(Unfinished job, boolean begun) {
    return begun ? job.payload().asBegun() : payloadDuring(job);
  }

  private Decision release(Unfinished job, Release release) {
    Past past = pastDuring(job, release.run());
    Payload payload = payloadAfter(job, !release.unseen() && hasBegun(job, release.run()));
    if (release.snoozeMillis() > 0) {
      var snooze = new Hold(after(release.snoozeMillis()), /* isSnooze= */ true);
      return become(
          new Waiting(
              snooze.untilMillis(),
              snooze,
              refunded(past).withPlace(null),
              payload.withClockReset()));
    }
    return switch (job) {
      case Leased _ -> spare(past, payload);
      // The log never knew of the lease, so the job has kept its place in line.
      case Waiting waiting ->
          payload.begun() && !waiting.payload().begun() ? become(waiting.with(payload)) : UNCHANGED;
      case Blocked _, Awaiting _ -> throw noLeaseIsOpen(job);
    };
  }

  private static IllegalStateException noLeaseIsOpen(Unfinished job) {
    return new IllegalStateException("a blocked or awaiting job has no open lease: " + job);
  }

  /** A job whose worker lived to report its failure is no longer suspected of crashing workers. */
  private Decision fail(Unfinished job, Fail fail) {
    long leaseId = fail.run().lease().leaseId();
    Past during = pastDuring(job, fail.run());
    boolean isHandedBack = isVisibilityTimeout(leaseId) && Objects.equals(fail.waitMillis(), 0L);
    Long place = isHandedBack ? during.placeMillis() : null;
    var past = new Past(during.attempts(), 0, fail.error(), leaseId, place);
    return fail.permanently() ? bury(job, past) : charge(job, past, leaseId, fail.waitMillis());
  }

  private Decision lose(Unfinished job, Lose lose) {
    long leaseId = lose.run().lease().leaseId();
    int losses = Objects.requireNonNullElse(lose.losses(), job.past().losses());
    Past past = pastDuring(job, lose.run());
    return lose.inCompany() && losses < Relayed.SHARED_LOSSES_MAX && !isVisibilityTimeout(leaseId)
        ? spare(past.withLosses(losses + 1), payloadAfter(job, hasBegun(job, lose.run())))
        : charge(job, past.withLosses(losses).withError(LEASE_EXPIRED), leaseId, null);
  }

  /**
   * Ends a lease that ran out with no dispatcher watching it. Nobody knows what else its worker
   * ran, so it counts as lost in company.
   */
  Decision lapse(Leased job) {
    long leaseId = job.lease().id();
    Past past = job.past();
    Decision decision;
    if (job.rerunAtMillis() != null) {
      decision = become(PayloadRules.rerunFrom(job, nowMillis, past.placeMillis()));
    } else if (past.losses() < Relayed.SHARED_LOSSES_MAX && !isVisibilityTimeout(leaseId)) {
      decision =
          spare(past.withLosses(past.losses() + 1), payloadAfter(job, job.renewals().begun()));
    } else {
      decision = charge(job, past.withError(LEASE_EXPIRED), leaseId, null);
    }
    return decision.endingLease(leaseId, Action.EXPIRE);
  }

  /** Learns a removed job's lease, which is never renewed, and then waits for its end. */
  Decision seeOut(Ending job, OfRun report) {
    Run run = report.run();
    Lease lease = job.lease();
    if (lease != null) {
      return run.is(lease) && !(report instanceof Extend) ? GONE : UNCHANGED;
    }
    if (!run.fromHolder()) {
      return UNCHANGED;
    }
    // A lease with an epoch needs the extension in order to start, and is refused it.
    return report instanceof Extend extend && run.lease().epoch() == null && !run.hasEnded()
        ? become(new Ending(leaseAfter(null, extend)))
        : GONE;
  }

  /** The same for a displaced job, which stays a dead letter. */
  Decision seeOut(Dead job, OfLease report) {
    Lease open =
        switch (seeOut(new Ending(job.lease()), report).change()) {
          case Become(var ending) -> ending.lease();
          case Exit _ -> null;
          case Stay _, TakePayload _ -> job.lease();
        };
    return Objects.equals(open, job.lease()) ? REFUSED : become(job.under(open)).replying(false);
  }

  /** Lets the job run again at once, and gives it the attempt back. */
  private Decision spare(Past past, Payload payload) {
    return become(new Waiting(nowMillis, null, refunded(past), payload));
  }

  private static Past refunded(Past past) {
    return past.charged(past.attempts() - 1);
  }

  /** The attempt is spent, and the job is retried if it has another. */
  private Decision charge(Unfinished job, Past past, long leaseId, @Nullable Long waitMillis) {
    // An SQS message returns at once, and goes on doing so until SQS would have deleted it.
    boolean isMessage = isVisibilityTimeout(leaseId);
    if (policy.isLast(past.attempts())
        && (!isMessage || nowMillis > policy.retainedUntilMillis())) {
      return bury(job, past);
    }
    long wait = waitMillis != null ? waitMillis : isMessage ? 0 : backoffMillis(past, leaseId);
    // Messages that return for ever must not keep all the others waiting.
    Past kept = policy.isLast(past.attempts()) ? past.withPlace(null) : past;
    return become(new Waiting(after(wait), null, kept, job.payload().withClockReset()))
        .counting(Count.FAILED);
  }

  /** Up to a quarter more than the policy's, so that jobs which fail together come back apart. */
  private long backoffMillis(Past past, long leaseId) {
    long millis = policy.retryMillis().get(past.attempts() - 1);
    return millis + new SplittableRandom(leaseId).nextLong(millis / 4 + 1);
  }

  private Decision bury(Unfinished job, Past past) {
    return become(
            new Dead(
                Cause.FAILED,
                nowMillis,
                null,
                null,
                past.withLosses(0),
                job.payload().withClockReset()))
        .counting(Count.FAILED);
  }

  /** A wait that the worker asked for still holds, as it may be for the sake of a downstream. */
  private Decision rerun(Unfinished job, long waitMillis) {
    return become(
        waitMillis > 0
            ? PayloadRules.rerunHeldUntil(job, after(waitMillis))
            : PayloadRules.rerunFrom(job, nowMillis, null));
  }

  private Decision rerunInPlace(Unfinished job, Run run, long waitMillis) {
    return waitMillis > 0
        ? rerun(job, waitMillis)
        : become(PayloadRules.rerunFrom(job, nowMillis, pastDuring(job, run).placeMillis()));
  }

  /** The clock rounds down, so a wait gains a millisecond in order never to end early. */
  private long after(long waitMillis) {
    return waitMillis == 0 ? nowMillis : nowMillis + waitMillis + 1;
  }
}
