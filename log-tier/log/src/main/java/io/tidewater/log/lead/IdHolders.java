package io.tidewater.log.lead;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says which record holds an ID, and keeps that right as jobs come and go. Each list is all that
 * {@link Proposals#withId} gives for one ID.
 */
final class IdHolders {
  final Removals removals;
  private final ShardLeader leader;

  IdHolders(ShardLeader leader) {
    this.leader = leader;
    removals = new Removals(leader);
  }

  /** The record that keeps the ID from being used again, if there is one. */
  @Nullable JobRef among(List<JobRef> sameId) {
    JobRef holder = null;
    for (JobRef job : sameId) {
      if (heldUntilMillis(job, sameId) > leader.clock.wallMillis()
          && (holder == null || JobRef.UNFINISHED_THEN_LATEST.compare(job, holder) > 0)) {
        holder = job;
      }
    }
    return holder;
  }

  private long heldUntilMillis(JobRef job, List<JobRef> sameId) {
    return switch (job.state()) {
      case WAITING, LEASED -> Long.MAX_VALUE;
      case REMEMBERED -> job.isStandIn() && !job.statusOrInitial().freesId() ? job.atMillis() : 0;
      case DEAD ->
          sameId.stream().anyMatch(other -> other.statusOrInitial().freesId())
              ? 0
              : rememberedUntilMillis(job);
    };
  }

  /** For a dead letter. */
  long rememberedUntilMillis(JobRef dead) {
    long rememberMillis = leader.policies().rememberMillis(dead.name());
    return rememberMillis > 0 ? dead.atMillis() + rememberMillis : 0;
  }

  /** For when a new job takes the ID. One that has expired would hold it if the clock went back. */
  void forgetStandIns(List<JobRef> sameId) {
    for (JobRef job : sameId) {
      if (job.isStandIn()) {
        leader.proposals.finish(job);
      }
    }
  }

  /** Whether another record, of any type, may hold the job's ID once it is cancelled. */
  boolean mayShareId(JobRef job) {
    return leader.policies().remembersAnyOf(job.name().queue());
  }

  /** A cancelled job never ran to its end, so nothing may remember its ID. */
  void cancel(JobRef job, String id, List<JobRef> sameId) {
    leader.leaseCounts.kept.keep(job);
    long untilMillis =
        sameId.stream()
            .filter(other -> other.state() == Status.State.DEAD)
            .mapToLong(this::rememberedUntilMillis)
            .max()
            .orElse(0);
    if (untilMillis > leader.clock.wallMillis()) {
      leader.proposals.finishLeaving(
          CurrentJob.among(leader.proposals, job, sameId), id, Status.freeing(untilMillis));
    } else {
      leader.proposals.finish(job);
    }
    removals.note(job);
    forgetStandIns(sameId);
  }

  /** Deletes a dead letter, whose ID is then held for as long as it would have been. */
  void delete(JobRef dead, String id, List<JobRef> sameId) {
    long untilMillis = heldUntilMillis(dead, sameId);
    if (untilMillis > leader.clock.wallMillis()
        && sameId.stream()
            .noneMatch(other ->
                other.state() != Status.State.DEAD
                    && heldUntilMillis(other, sameId) >= untilMillis)) {
      leader.proposals.finishLeaving(
          CurrentJob.among(leader.proposals, dead, sameId), id, Status.remembering(untilMillis));
      forgetStandIns(sameId);
    } else {
      leader.proposals.finish(dead);
    }
  }
}
