package io.tidewater.log.lead;

import io.tidewater.log.life.JobEvent.Displace;
import io.tidewater.log.life.JobEvent.Mend;
import io.tidewater.log.life.JobEvent.Replace;
import io.tidewater.log.life.JobEvent.Supersede;
import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.Cause;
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
          !record.isLaterPayload()
              && newest != null
              && newest.enqueuedAtMillis() < job.enqueuedAtMillis()
              && hasPayloadOf(job, newest, origins);
      (isFormer || isLeftByDeleting(view, record) ? former : others).add(record);
    }
    fitIn(view, others);
    former.forEach(this::supersede);
  }

  void supersede(JobRef record) {
    leader.transitions.apply(
        record, new Supersede(leader.relay().mayBeDispatched(record.sequence())));
  }

  /** A restore brings back a deleted dead letter, which then holds its ID again by itself. */
  private boolean isLeftByDeleting(JobView view, JobRef record) {
    return !salvaged
        && view.state() == JobView.State.DEAD
        && record.state() instanceof Remembered
        && record.atMillis() == view.atMillis() + leader.policies().rememberMillis(record.name());
  }

  private static boolean hasPayloadOf(Job job, JobRef record, Map<Long, Long> origins) {
    return !record.isStandIn()
        && origins.getOrDefault(record.sequence(), record.enqueuedAtMillis()) == job.originMillis();
  }

  private void fitIn(JobView view, List<JobRef> sameId) {
    Job job = view.job();
    JobState state = JobViews.imported(view, leader.clock.wallMillis());
    long time = job.enqueuedAtMillis();
    List<CurrentJob> here =
        sameId.stream()
            .filter(record -> !record.isLaterPayload())
            .map(record -> CurrentJob.among(proposals, record, sameId))
            .toList();
    CurrentJob unfinished = find(here, other -> other.job().isUnfinished());
    if (!(state instanceof Whole arrived)) {
      takeStandIn(job, state, unfinished, here);
    } else if (here.stream().noneMatch(other -> accountsFor(other, job, arrived))) {
      CurrentJob owner = salvaged && job.version() != null ? ownerOf(job, arrived, here) : null;
      if (owner != null) {
        takePayload(job, arrived, owner.job());
      } else if (arrived instanceof Dead) {
        proposals.restore(job, arrived);
      } else if (here.stream()
          .anyMatch(other -> !other.job().isDead() && other.enqueuedAtMillis() > time)) {
        proposals.restore(job, gaveWay(arrived));
      } else {
        if (unfinished != null) {
          displace(unfinished.job());
        }
        proposals.restore(job, arrived);
        leader.idHolders.forgetStandIns(sameId);
      }
    }
  }

  private static @Nullable CurrentJob find(List<CurrentJob> jobs, Predicate<CurrentJob> test) {
    return jobs.stream().filter(test).findAny().orElse(null);
  }

  /** Whether a record here is this job, or what has become of it. */
  private boolean accountsFor(CurrentJob other, Job job, Whole arrived) {
    long time = job.enqueuedAtMillis();
    long first = other.job().enqueuedAtMillis();
    long newest = other.enqueuedAtMillis();
    if (time == first || time == newest) {
      return true;
    }
    return salvaged
        && time < newest
        && (diedTogether(other, arrived) || (job.version() != null && first < time));
  }

  private static boolean diedTogether(CurrentJob other, Whole arrived) {
    return arrived instanceof Dead dead
        && other.job().isDead()
        && other.job().atMillis() == dead.diedAtMillis();
  }

  /** The job here that has an earlier payload than this one, which replaced it. */
  private static @Nullable CurrentJob ownerOf(Job payload, Whole arrived, List<CurrentJob> here) {
    return find(
        here,
        other ->
            other.enqueuedAtMillis() < payload.enqueuedAtMillis()
                && (other.job().isUnfinished() || diedTogether(other, arrived)));
  }

  private void takePayload(Job payload, Whole arrived, JobRef owner) {
    if (arrived instanceof Dead) {
      proposals.restore(payload, arrived);
      supersede(owner);
    } else if (owner.isLeased() || arrived.equals(Waiting.of(payload))) {
      // Its job runs here, or the payload has no past that could be read.
      leader.transitions.apply(owner, new Replace(payload, proposals.nextSequence()));
    } else {
      leader.transitions.apply(owner, new Mend(payload, proposals.nextSequence(), arrived));
    }
  }

  private void takeStandIn(
      Job standIn, JobState state, @Nullable CurrentJob unfinished, List<CurrentJob> here) {
    long time = standIn.dueAtMillis();
    if ((unfinished != null && !(salvaged && unfinished.enqueuedAtMillis() <= time))
        || here.stream()
            .anyMatch(other -> other.job().isStandIn() && other.enqueuedAtMillis() >= time)) {
      return;
    }
    if (unfinished != null && unfinished.job().enqueuedAtMillis() >= standIn.enqueuedAtMillis()) {
      supersede(unfinished.job());
    } else if (unfinished != null) {
      displace(unfinished.job());
    }
    proposals.restore(standIn, state);
    leader.idHolders.forgetStandIns(here.stream().map(CurrentJob::job).toList());
  }

  /** It comes before what takes its place, as the two may fall into different entries. */
  private void displace(JobRef job) {
    leader.transitions.apply(job, displacement());
  }

  private Dead gaveWay(Whole arrived) {
    return Dead.of(arrived, Cause.DISPLACED, displacement().error(), leader.clock.wallMillis());
  }

  private Displace displacement() {
    return new Displace(
        "displaced: a " + (salvaged ? "salvage" : "restore") + " met a later job with this ID");
  }
}
