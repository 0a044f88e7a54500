package io.tidewater.log.lead;

import io.tidewater.log.life.Decision;
import io.tidewater.log.life.JobEvent;
import io.tidewater.log.life.JobEvent.Cancel;
import io.tidewater.log.life.JobEvent.Delete;
import io.tidewater.log.life.JobEvent.Discard;
import io.tidewater.log.life.JobEvent.Follow;
import io.tidewater.log.life.JobEvent.Redrive;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.JobState.Freed;
import io.tidewater.log.life.JobState.LaterPayload;
import io.tidewater.log.life.JobState.Owing;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Unfinished;
import io.tidewater.log.life.Lease;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.SqsLabels;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says which record holds an ID, and keeps that right as jobs come and go. Each list is all that
 * {@link Proposals#withId} gives for one ID.
 */
public final class IdHolders {
  private final Proposals proposals;
  private final Transitions transitions;
  private final Removals removals;
  private final Supplier<Policies> policies;
  private final Supplier<ShardLeader.Listener> relay;
  private final Clock clock;

  IdHolders(
      Proposals proposals,
      Transitions transitions,
      Removals removals,
      Supplier<Policies> policies,
      Supplier<ShardLeader.Listener> relay,
      Clock clock) {
    this.proposals = proposals;
    this.transitions = transitions;
    this.removals = removals;
    this.policies = policies;
    this.relay = relay;
    this.clock = clock;
  }

  /** The record that keeps the ID from being used again, if there is one. */
  public @Nullable JobRef among(List<JobRef> sameId) {
    JobRef holder = null;
    for (JobRef job : sameId) {
      if (heldUntilMillis(job, sameId) > clock.wallMillis()
          && (holder == null || JobRef.UNFINISHED_THEN_LATEST.compare(job, holder) > 0)) {
        holder = job;
      }
    }
    return holder;
  }

  private long heldUntilMillis(JobRef job, List<JobRef> sameId) {
    return switch (job.state()) {
      case Unfinished _ -> Long.MAX_VALUE;
      case Remembered standIn -> policies.get().isOfDeletedQueue(job) ? 0 : standIn.untilMillis();
      case Dead _ ->
          sameId.stream().anyMatch(other -> other.state() instanceof Freed)
              ? 0
              : rememberedUntilMillis(job);
      case Ending _, Owing _, Freed _, LaterPayload _ -> 0;
    };
  }

  /** Until when a dead letter holds its ID, unless a cancellation has freed it. Else 0. */
  private long rememberedUntilMillis(JobRef job) {
    return job.state() instanceof Dead dead
            && !policies.get().isOfDeletedQueue(job)
            && !policies.get().topology().map().mayLackMarks(dead.diedAtMillis())
        ? dead.holdsIdUntilMillis(policies.get().rememberMillis(job.name()))
        : 0;
  }

  /** The label that tells of the deletion may be overwritten or dropped. */
  public void forgetIfOfDeletedQueue(JobRef record) {
    if (policies.get().isOfDeletedQueue(record)) {
      transitions.apply(record, record.isDead() ? new Follow(Sequel.ID_FREED) : new Discard());
    }
  }

  /** Tells the ID's dead letters that it has passed on, so that none holds it again. */
  public void followLetters(List<JobRef> sameId, Sequel sequel) {
    for (JobRef job : sameId) {
      if (job.isDead()) {
        transitions.follow(job, sequel);
      }
    }
  }

  /** For when a new job takes the ID. One that has expired would hold it if the clock went back. */
  public void forgetStandIns(List<JobRef> sameId) {
    for (JobRef job : sameId) {
      if (job.isStandIn()) {
        transitions.discard(job);
      }
    }
  }

  /** Whether another record, of any type, may hold the job's ID once it is cancelled. */
  public boolean mayShareId(JobRef job) {
    return policies.get().remembersAnyOf(job.name().queue());
  }

  /** Whether a cancellation leaves an epitaph, which takes the job's record. */
  public boolean keepsFinished(JobRef job) {
    return policies.get().keepsFinished(job.name()) || transitions.mayFollowRecord(job);
  }

  /** Without the record, as when that is damaged, it leaves no epitaph. */
  void cancel(JobRef job, String id, @Nullable Job record, List<JobRef> sameId) {
    remove(job, id, record, sameId, false);
  }

  public void purge(JobRef job, String id, @Nullable Job record, List<JobRef> sameId) {
    remove(job, id, record, sameId, isFifoMessageInFlight(job));
    dropUncountedLease(job);
  }

  private void remove(
      JobRef job, String id, @Nullable Job record, List<JobRef> sameId, boolean freesKey) {
    long heldUntil = sameId.stream().mapToLong(this::rememberedUntilMillis).max().orElse(0);
    Decision decision = propose(job, cancellationOf(job, heldUntil, freesKey), id, null, sameId);
    if (record != null) {
      transitions.keepEpitaph(job, record, decision, null, null);
    }
    removals.note(job);
    forgetStandIns(sameId);
  }

  /** For a job whose ID no other record holds. It leaves no epitaph. */
  public void purge(JobRef job) {
    transitions.apply(job, cancellationOf(job, 0, isFifoMessageInFlight(job)));
    removals.note(job);
    dropUncountedLease(job);
  }

  /** As in SQS, a purge frees its group. */
  private static boolean isFifoMessageInFlight(JobRef job) {
    Lease lease = job.state().lease();
    return lease != null
        && LeaseToken.isVisibilityTimeout(lease.id())
        && SqsLabels.isFifo(job.name().queue());
  }

  /** This frees the group at any cluster format. */
  private void dropUncountedLease(JobRef purged) {
    if (isFifoMessageInFlight(purged) && !policies.get().isLimited(purged)) {
      transitions.apply(purged, new Discard());
    }
  }

  private Cancel cancellationOf(JobRef job, long idHeldUntilMillis, boolean freesKey) {
    return new Cancel(relay.get().mayBeDispatched(job.sequence()), idHeldUntilMillis, freesKey);
  }

  /** Only its record has the ID, which may still be held, or have an earlier job's epitaph. */
  public boolean deletionNeedsId(JobRef dead) {
    return rememberedUntilMillis(dead) > clock.wallMillis() || transitions.mayFollowRecord(dead);
  }

  public void delete(JobRef dead, Job record, List<JobRef> sameId) {
    long heldUntil = heldUntilMillis(dead, sameId);
    boolean isOutlasted =
        sameId.stream()
            .anyMatch(other -> !other.isDead() && heldUntilMillis(other, sameId) >= heldUntil);
    if (propose(dead, new Delete(isOutlasted ? 0 : heldUntil), record.id(), record, sameId)
        .leavesStandIn()) {
      forgetStandIns(sameId);
    }
  }

  /** For a dead letter that holds no ID. */
  public void delete(JobRef dead) {
    transitions.apply(dead, new Delete(0));
  }

  public void redrive(JobRef dead, Job payload, List<JobRef> sameId) {
    transitions.apply(dead, new Redrive(payload));
    followLetters(sameId, Sequel.ANOTHER_JOB);
    forgetStandIns(sameId);
  }

  private Decision propose(
      JobRef job, JobEvent event, String id, @Nullable Job record, List<JobRef> sameId) {
    Decision decision = transitions.decide(job, event);
    transitions.propose(CurrentJob.among(proposals, job, sameId), id, record, decision);
    return decision;
  }
}
