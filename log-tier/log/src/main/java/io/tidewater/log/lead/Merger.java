package io.tidewater.log.lead;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Status.State;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fits a restored job in among the records with its ID. A job is known by when it was enqueued. It
 * is left out only if it is here already, and of two that would both run, the earlier becomes a
 * dead letter. A redriven job takes the place of what it was before.
 */
final class Merger {
  private final ShardLeader leader;
  private final Proposals proposals;

  /** Salvaged records are of this cluster's own history, and a replaced job comes as several. */
  private final boolean salvaged;

  Merger(ShardLeader leader, boolean salvaged) {
    this.leader = leader;
    this.salvaged = salvaged;
    proposals = leader.proposals;
  }

  /**
   * @param origins by number, the {@link Job#originMillis} of the records that may be redriven
   */
  void take(JobView view, List<JobRef> sameId, Map<Long, Long> origins) {
    Job job = view.job();
    if (view.state() == JobView.State.REMEMBERED) {
      fitIn(view, sameId);
      return;
    }
    List<JobRef> others = new ArrayList<>();
    List<JobRef> former = new ArrayList<>();
    for (JobRef record : sameId) {
      if (record.enqueuedAtMillis() > job.enqueuedAtMillis()
          && hasPayloadOf(job, record, origins)) {
        return;
      }
      JobRef newest = CurrentJob.among(proposals, record, sameId).newest();
      boolean isFormer =
          !record.statusOrInitial().isPayload()
              && newest != null
              && newest.enqueuedAtMillis() < job.enqueuedAtMillis()
              && hasPayloadOf(job, newest, origins);
      (isFormer || isLeftByDeleting(view, record) ? former : others).add(record);
    }
    fitIn(view, others);
    for (JobRef record : former) {
      leader.leaseCounts.kept.keep(record);
      proposals.finish(record);
    }
  }

  /** A restore brings back a deleted dead letter, which then holds its ID again by itself. */
  private boolean isLeftByDeleting(JobView view, JobRef record) {
    return !salvaged
        && view.state() == JobView.State.DEAD
        && record.isStandIn()
        && !record.statusOrInitial().freesId()
        && record.atMillis() == view.atMillis() + leader.policies().rememberMillis(record.name());
  }

  private static boolean hasPayloadOf(Job job, JobRef record, Map<Long, Long> origins) {
    return !record.isStandIn()
        && origins.getOrDefault(record.sequence(), record.enqueuedAtMillis()) == job.originMillis();
  }

  private void fitIn(JobView view, List<JobRef> sameId) {
    Job job = view.job();
    Status status = statusOf(view);
    long time = job.enqueuedAtMillis();
    List<CurrentJob> here =
        sameId.stream()
            .filter(record -> !record.statusOrInitial().isPayload())
            .map(record -> CurrentJob.among(proposals, record, sameId))
            .toList();
    CurrentJob unfinished = find(here, other -> other.job().isUnfinished());
    if (status.state() == State.REMEMBERED) {
      takeStandIn(job, status, unfinished, here);
    } else if (here.stream().noneMatch(other -> accountsFor(other, job, status))) {
      CurrentJob owner = salvaged && job.version() != null ? ownerOf(job, status, here) : null;
      if (owner != null) {
        takePayload(job, status, owner.job());
      } else if (status.state() == State.DEAD) {
        proposals.restore(job, status);
      } else if (here.stream()
          .anyMatch(
              other -> other.job().state() != State.DEAD && other.enqueuedAtMillis() > time)) {
        proposals.restore(job, gaveWay(status));
      } else {
        if (unfinished != null) {
          displace(unfinished.job());
        }
        proposals.restore(job, status);
        leader.idHolders.forgetStandIns(sameId);
      }
    }
  }

  private Status statusOf(JobView view) {
    Status status = Status.of(view);
    if (view.snoozed() != null && status.isUnfinished()) {
      status = status.next(State.WAITING, status.attempts(), status.atMillis(), Status.SNOOZED);
    }
    if (view.expiresFromMillis() != null
        && view.expiresFromMillis() != status.atMillis()
        && status.isUnstarted()) {
      status = status.restoringExpiryFrom(view.expiresFromMillis());
    }
    if (view.heldUntilMillis() != null && status.isUnfinished()) {
      return status.heldUntil(Math.clamp(view.heldUntilMillis(), 0, status.atMillis()));
    }
    // Earlier formats mark no wait. A retry also needs the mark, to keep to the payload's delay.
    boolean isHeld =
        status.isUnstarted()
            ? status.atMillis() > view.job().dueAtMillis()
            : status.isUnfinished() && view.job().dueAtMillis() > leader.clock.wallMillis();
    return isHeld ? status.heldUntil(status.atMillis()) : status;
  }

  private static @Nullable CurrentJob find(List<CurrentJob> jobs, Predicate<CurrentJob> test) {
    return jobs.stream().filter(test).findAny().orElse(null);
  }

  /** Whether a record here is this job, or what has become of it. */
  private boolean accountsFor(CurrentJob other, Job job, Status status) {
    long time = job.enqueuedAtMillis();
    long first = other.job().enqueuedAtMillis();
    long newest = other.enqueuedAtMillis();
    if (time == first || time == newest) {
      return true;
    }
    return salvaged
        && time < newest
        && (diedTogether(other, status) || (job.version() != null && first < time));
  }

  private static boolean diedTogether(CurrentJob other, Status status) {
    return status.state() == State.DEAD
        && other.job().state() == State.DEAD
        && other.job().atMillis() == status.atMillis();
  }

  /** The job here that has an earlier payload than this one, which replaced it. */
  private static @Nullable CurrentJob ownerOf(Job payload, Status status, List<CurrentJob> here) {
    return find(
        here,
        other ->
            other.enqueuedAtMillis() < payload.enqueuedAtMillis()
                && (other.job().isUnfinished() || diedTogether(other, status)));
  }

  private void takePayload(Job payload, Status status, JobRef owner) {
    if (status.state() == State.DEAD) {
      proposals.restore(payload, status);
      proposals.finish(owner);
    } else if (owner.state() == State.LEASED
        || status.equals(Status.dueAt(payload.dueAtMillis()))) {
      // Its job runs here, or the payload has no past that could be read.
      Versions.replace(leader, owner, payload);
    } else {
      proposals.addVersion(
          owner,
          payload,
          version -> status.withExpiry(payload.expiresInMillis()).withVersion(version, 0));
    }
  }

  private void takeStandIn(
      Job standIn, Status status, @Nullable CurrentJob unfinished, List<CurrentJob> here) {
    long time = standIn.dueAtMillis();
    if ((unfinished != null && !(salvaged && unfinished.enqueuedAtMillis() <= time))
        || here.stream()
            .anyMatch(other -> other.job().isStandIn() && other.enqueuedAtMillis() >= time)) {
      return;
    }
    if (unfinished != null && unfinished.job().enqueuedAtMillis() >= standIn.enqueuedAtMillis()) {
      proposals.finish(unfinished.job());
    } else if (unfinished != null) {
      displace(unfinished.job());
    }
    proposals.restore(standIn, status.ofStandIn(standIn));
    leader.idHolders.forgetStandIns(here.stream().map(CurrentJob::job).toList());
  }

  /** It comes before what takes its place, as the two may fall into different entries. */
  private void displace(JobRef job) {
    proposals.setStatus(job.with(gaveWay(job.statusOrInitial())));
  }

  private Status gaveWay(Status status) {
    return status
        .next(State.DEAD, status.attempts(), leader.clock.wallMillis(), 0)
        .withError(
            "displaced: a " + (salvaged ? "salvage" : "restore") + " met a later job with this ID");
  }
}
