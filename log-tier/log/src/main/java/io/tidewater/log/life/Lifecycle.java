package io.tidewater.log.life;

import static io.tidewater.log.life.Decision.GONE;
import static io.tidewater.log.life.Decision.REFUSED;
import static io.tidewater.log.life.Decision.become;

import io.tidewater.log.life.Decision.Become;
import io.tidewater.log.life.Decision.Count;
import io.tidewater.log.life.Decision.Epitaph;
import io.tidewater.log.life.Decision.Exit;
import io.tidewater.log.life.JobEvent.Block;
import io.tidewater.log.life.JobEvent.Cancel;
import io.tidewater.log.life.JobEvent.Complete;
import io.tidewater.log.life.JobEvent.Delete;
import io.tidewater.log.life.JobEvent.Discard;
import io.tidewater.log.life.JobEvent.Displace;
import io.tidewater.log.life.JobEvent.Extend;
import io.tidewater.log.life.JobEvent.Follow;
import io.tidewater.log.life.JobEvent.Mend;
import io.tidewater.log.life.JobEvent.Move;
import io.tidewater.log.life.JobEvent.OfLease;
import io.tidewater.log.life.JobEvent.OfRun;
import io.tidewater.log.life.JobEvent.PartsEnded;
import io.tidewater.log.life.JobEvent.Redelay;
import io.tidewater.log.life.JobEvent.Redrive;
import io.tidewater.log.life.JobEvent.Replace;
import io.tidewater.log.life.JobEvent.RetryNow;
import io.tidewater.log.life.JobEvent.Supersede;
import io.tidewater.log.life.JobEvent.TimeUp;
import io.tidewater.log.life.JobEvent.Unblock;
import io.tidewater.log.life.JobState.Awaiting;
import io.tidewater.log.life.JobState.Blocked;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.JobState.Freed;
import io.tidewater.log.life.JobState.LaterPayload;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Owing;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Remembered.After;
import io.tidewater.log.life.JobState.StandIn;
import io.tidewater.log.life.JobState.Unfinished;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.Progress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What each event does to a job in each state. {@link LeaseRules} and {@link PayloadRules} have the
 * details of leases and of later payloads.
 *
 * <p>No switch here has a default, so a new state or event does not compile until it has met all
 * the others.
 */
public final class Lifecycle {
  private final JobPolicy policy;
  private final long nowMillis;
  private final LeaseRules leases;

  private Lifecycle(JobPolicy policy, long nowMillis) {
    this.policy = policy;
    this.nowMillis = nowMillis;
    leases = new LeaseRules(policy, nowMillis);
  }

  /** The same arguments always give the same decision. */
  public static Decision decide(JobState job, JobEvent event, JobPolicy policy, long nowMillis) {
    var life = new Lifecycle(policy, nowMillis);
    Decision decision =
        switch (job) {
          case Waiting waiting -> life.whenWaiting(waiting, event);
          case Blocked blocked -> life.whenBlocked(blocked, event);
          case Awaiting awaiting -> life.whenAwaiting(awaiting, event);
          case Leased leased -> life.whenLeased(leased, event);
          case Dead dead -> life.whenDead(dead, event);
          case Ending ending -> life.whenEnding(ending, event);
          case Owing _ ->
              event instanceof Complete
                  ? Decision.UNCHANGED
                  : whenNoJob(event, /* isOver= */ false);
          case StandIn standIn -> whenNoJob(event, standIn.untilMillis() <= nowMillis);
          case LaterPayload _ -> whenNoJob(event, /* isOver= */ false);
        };
    return decision.change() instanceof Become(Waiting next) && next.awaitsItsPlace()
        ? decision.making(new Become(next.placedAt(nowMillis)))
        : decision;
  }

  private Decision whenWaiting(Waiting job, JobEvent event) {
    return switch (event) {
      case Complete completion -> complete(job, completion);
      case Move move -> move(job, move);
      // A limited job starts only once its lease is on record, so it can still be kept from that.
      case Extend extend when extend.run().lease().epoch() != null && isOverdue(job) -> REFUSED;
      case OfLease report -> leases.judge(job, report);
      case TimeUp _ when isOverdue(job) -> die(job, Cause.EXPIRED, "expired");
      case TimeUp _ -> job.placedAt(nowMillis).equals(job) ? REFUSED : become(job);
      case Replace replace -> PayloadRules.replace(job, replace, policy);
      case RetryNow retry -> PayloadRules.endBackoff(job, retry, nowMillis);
      case Redelay change -> isInFirstDelay(job) ? become(redelayed(job, change)) : REFUSED;
      case Cancel cancel -> cancel(job, cancel);
      case Displace(var error) -> die(job, Cause.DISPLACED, error);
      case Supersede(var dispatched) -> exit(endingOf(job, dispatched), null, null);
      case Mend mend -> PayloadRules.mend(mend);
      case Discard _ -> GONE;
      case Block(var isOvertaken) -> become(new Blocked(job, isOvertaken));
      case Delete _, Redrive _, Follow _, Unblock _, PartsEnded _ -> REFUSED;
    };
  }

  /** No lease of it is open, but one from an earlier turn may still be reported on. */
  private Decision whenBlocked(Blocked job, JobEvent event) {
    return switch (event) {
      case Unblock _ -> become(job.next());
      case Redelay change ->
          isInFirstDelay(job.next())
              ? become(new Blocked(redelayed(job.next(), change), job.isOvertaken()))
              : REFUSED;
      case Block(var isOvertaken) -> become(new Blocked(job.next(), isOvertaken));
      case Complete completion -> complete(job, completion);
      case Move move -> move(job, move);
      case OfLease report -> leases.judge(job, report);
      case TimeUp _ -> isOverdue(job.next()) ? die(job, Cause.EXPIRED, "expired") : REFUSED;
      case RetryNow retry ->
          PayloadRules.endBackoff(job.next(), retry, nowMillis).change()
                  instanceof Become(Waiting due)
              ? become(new Blocked(due, job.isOvertaken()))
              : REFUSED;
      case Cancel cancel -> cancel(job, cancel);
      case Displace(var error) -> die(job, Cause.DISPLACED, error);
      case Supersede _ -> exit(null, null, null);
      case Discard _ -> GONE;
      // A job with an order key has no later payloads.
      case Replace _, Mend _, Delete _, Redrive _, Follow _, PartsEnded _ -> REFUSED;
    };
  }

  /** It has never been leased under its number, and takes no later payloads. */
  private Decision whenAwaiting(Awaiting job, JobEvent event) {
    return switch (event) {
      case PartsEnded(_, _, var objection) when objection != null ->
          die(job, Cause.PARTS, objection);
      case PartsEnded(var progress, var after, _) ->
          progress.failed() == 0 || after == Awaits.After.FINISHED
              ? become(
                  new Waiting(
                      Math.max(nowMillis, job.dueAtMillis()), null, Past.NONE, job.payload()))
              : die(job, Cause.PARTS, errorOf(progress));
      case TimeUp _ ->
          job.timesOutAtMillis() <= nowMillis
              ? die(job, Cause.PARTS, "parts_timeout_ms passed before all its parts had ended")
              : REFUSED;
      case Cancel cancel -> cancel(job, cancel);
      case Displace(var error) -> die(job, Cause.DISPLACED, error);
      case Supersede _ -> exit(null, null, null);
      case Discard _ -> GONE;
      case OfRun _,
          Replace _,
          Mend _,
          RetryNow _,
          Redelay _,
          Delete _,
          Redrive _,
          Follow _,
          Block _,
          Unblock _ ->
          REFUSED;
    };
  }

  private static String errorOf(Progress parts) {
    return parts.failed()
        + " of "
        + parts.parts()
        + " parts failed: "
        + parts.dead()
        + " dead, "
        + parts.cancelled()
        + " cancelled";
  }

  private Decision whenLeased(Leased job, JobEvent event) {
    return switch (event) {
      case Complete completion -> complete(job, completion);
      case Move move -> move(job, move);
      case Extend late when late.isOutOfOrder(job) -> REFUSED;
      case Extend check when !check.run().fromHolder() && !check.run().begun() ->
          checkStart(job, check);
      case OfLease report -> leases.judge(job, report);
      case TimeUp _ -> isOver(job.lease()) ? leases.lapse(job) : REFUSED;
      case Replace replace -> PayloadRules.replace(job, replace);
      case Cancel cancel -> cancel(job, cancel);
      case Displace(var error) -> die(job, Cause.DISPLACED, error);
      case Supersede(var dispatched) -> exit(endingOf(job, dispatched), null, null);
      case Mend mend -> PayloadRules.mend(mend);
      case Discard _ -> GONE;
      case RetryNow _, Redelay _, Delete _, Redrive _, Follow _, Block _, Unblock _, PartsEnded _ ->
          REFUSED;
    };
  }

  /** A worker asks whether it may still start the job. If that is overdue, the lease ends. */
  private Decision checkStart(Leased job, Extend check) {
    Decision release = leases.judge(job, new JobEvent.Release(check.run(), 0, /* unseen= */ false));
    // Noted as a release, it would make the give-back that follows pass for a resend.
    return release.change() instanceof Become(Waiting next) && isOverdue(next)
        ? release
            .endingLease(check.run().lease().leaseId(), Action.FAIL_PERMANENTLY)
            .replying(false)
        : leases.judge(job, check);
  }

  private Decision whenDead(Dead job, JobEvent event) {
    return switch (event) {
      case Complete completion -> complete(job, completion);
      case Move move -> move(job, move);
      case OfLease report when job.cause() == Cause.DISPLACED -> leases.seeOut(job, report);
      case OfLease report -> leases.judge(job, report);
      case TimeUp _ -> isOver(job.lease()) ? become(job.under(null)) : REFUSED;
      case Delete delete -> delete(job, delete);
      case Follow(var sequel) ->
          job.sequel() == sequel
                  || job.sequel() == Sequel.REPLACEMENT
                  || (job.sequel() == Sequel.UNKNOWN && sequel != Sequel.REPLACEMENT)
              ? REFUSED
              : become(job.followedBy(sequel));
      case Redrive _ when job.sequel() == Sequel.REPLACEMENT -> REFUSED;
      case Redrive(var payload) -> exit(endingOf(job), null, redriven(job, payload));
      case Supersede _ -> exit(endingOf(job), null, null);
      case Mend mend -> PayloadRules.mend(mend);
      case Discard _ -> GONE;
      case Replace _,
          RetryNow _,
          Redelay _,
          Cancel _,
          Displace _,
          Block _,
          Unblock _,
          PartsEnded _ ->
          REFUSED;
    };
  }

  /** The replies are those for a job that has gone, as it has for all that users can tell. */
  private Decision whenEnding(Ending job, JobEvent event) {
    return event instanceof OfRun report
        ? leases.seeOut(job, report).replying(report instanceof Complete)
        : whenNoJob(event, job.overAtMillis() <= nowMillis);
  }

  /** Nothing brings such a record back to life. */
  private static Decision whenNoJob(JobEvent event, boolean isOver) {
    return event instanceof Discard || (event instanceof TimeUp && isOver) ? GONE : REFUSED;
  }

  private boolean isOver(@Nullable Lease lease) {
    return lease != null && lease.overAtMillis() <= nowMillis;
  }

  private boolean isInFirstDelay(Waiting job) {
    return job.dueAtMillis() > nowMillis
        && job.hold() == null
        && job.past().equals(Past.NONE)
        && !job.payload().begun();
  }

  private Waiting redelayed(Waiting job, Redelay change) {
    return new Waiting(Math.max(nowMillis, change.dueAtMillis()), null, job.past(), job.payload());
  }

  private boolean isOverdue(Waiting job) {
    Long expiresAt = job.expiresAtMillis(policy.expiresInMillis());
    return expiresAt != null && expiresAt <= nowMillis;
  }

  private Decision die(Unfinished job, Cause cause, String error) {
    return become(Dead.of(job, cause, error, nowMillis));
  }

  private Decision complete(Whole job, Complete completion) {
    // The newer payload has yet to run, so the older one's completion only ends its lease.
    return completion.run().isOutdated(job)
        ? leases.judge(job, completion).replying(true)
        : finish(job, completion.run(), completion.dispatched(), null);
  }

  private Decision move(Whole job, Move move) {
    return move.run().isOutdated(job)
        ? REFUSED
        : finish(job, move.run(), move.dispatched(), move.copy());
  }

  /** Another worker may have the job by now. Of an unrecorded lease, only its dispatcher knows. */
  private Decision finish(Whole job, Run run, boolean dispatched, @Nullable Job successor) {
    boolean isLatest = run.is(job.lease()) || (run.fromHolder() && run.mayBeOpen(job));
    Ending otherRun = isLatest ? null : endingOf(job, dispatched);
    // A job that is moved carries on, so nothing says that it has finished.
    After after = successor == null ? After.COMPLETION : After.UNKNOWN;
    StandIn standIn = remembered(nowMillis + policy.rememberMillis(), after);
    Epitaph epitaph = successor == null ? epitaphOf(job, run) : null;
    Decision decision =
        Decision.to(new Exit(otherRun, standIn, successor, epitaph)).counting(Count.COMPLETED);
    // The dispatcher may answer with this very lease.
    return otherRun == null
        ? decision
        : decision.endingLease(run.lease().leaseId(), Outcome.Action.COMPLETE);
  }

  /** A cancelled job never ran to its end, so nothing may remember its ID. */
  private Decision cancel(Unfinished job, Cancel cancel) {
    long heldUntil = cancel.idHeldUntilMillis();
    StandIn standIn = heldUntil > nowMillis ? new Freed(heldUntil) : null;
    Ending ending =
        cancel.freesKey() ? new Ending(job.lease(), true) : endingOf(job, cancel.dispatched());
    return Decision.to(new Exit(ending, standIn, null, epitaphOf(job, null)))
        .counting(Count.REMOVED);
  }

  /** The ID is held for as long as it would have been. */
  private Decision delete(Dead job, Delete delete) {
    return exit(endingOf(job), remembered(delete.idHeldUntilMillis(), After.DELETION), null)
        .counting(Count.REMOVED);
  }

  private Job redriven(Dead job, Job payload) {
    long dueAt = Objects.requireNonNullElse(job.dueAtMillis(), nowMillis);
    return payload
        .enqueuedAt(nowMillis, Math.max(nowMillis, dueAt))
        .redrivenFrom(payload.originMillis());
  }

  /** With no run that completed the job, it was cancelled. */
  private @Nullable Epitaph epitaphOf(Whole job, @Nullable Run run) {
    int attempts = Math.max(job.past().attempts(), run == null ? 0 : run.lease().attempt());
    return policy.keepFinishedMillis() == 0
        ? null
        : new Epitaph(
            run == null, attempts, job.past().error(), nowMillis, policy.keepFinishedMillis());
  }

  private @Nullable Remembered remembered(long untilMillis, After after) {
    return untilMillis > nowMillis ? new Remembered(untilMillis, after) : null;
  }

  /** Null if nobody can be running the job. */
  private static @Nullable Ending endingOf(Whole job, boolean dispatched) {
    return (job instanceof Waiting && dispatched) ? new Ending(null) : endingOf(job);
  }

  private static @Nullable Ending endingOf(Whole job) {
    return job.lease() == null ? null : new Ending(job.lease());
  }

  private static Decision exit(
      @Nullable Ending ending, @Nullable StandIn standIn, @Nullable Job successor) {
    return Decision.to(new Exit(ending, standIn, successor, null));
  }
}
