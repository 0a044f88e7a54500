package io.tidewater.log.lead;

import io.tidewater.log.life.JobEvent.Advance;
import io.tidewater.log.life.JobEvent.Displace;
import io.tidewater.log.life.JobEvent.Follow;
import io.tidewater.log.life.JobEvent.Mend;
import io.tidewater.log.life.JobEvent.Replace;
import io.tidewater.log.life.JobEvent.Supersede;
import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.StandIn;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.Tenants;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fits a restored job in among the records with its ID. Of two stages of one job, the later is
 * kept. Of two jobs that would both run, the earlier becomes a dead letter.
 */
final class Merger {
  private final Transitions transitions;
  private final KeyTurns turns;
  private final Clock clock;
  private final IdHolders idHolders;
  private final Supplier<ShardLeader.Listener> relay;
  private final Proposals proposals;

  /** Salvaged records are of this cluster's own history, and a replaced job comes as several. */
  private final boolean salvaged;

  /** A salvage into a shard that serves. A job here may since have made a repeat a duplicate. */
  private final boolean isLate;

  Merger(
      Proposals proposals,
      Transitions transitions,
      KeyTurns turns,
      Clock clock,
      IdHolders idHolders,
      Supplier<ShardLeader.Listener> relay,
      boolean salvaged,
      boolean isLate) {
    this.proposals = proposals;
    this.transitions = transitions;
    this.turns = turns;
    this.clock = clock;
    this.idHolders = idHolders;
    this.relay = relay;
    this.salvaged = salvaged;
    this.isLate = isLate;
  }

  /** With {@code runsAgain}, a completion of this very job does not keep it out. */
  void take(JobView view, List<JobRef> sameId, Kin kin, boolean runsAgain) {
    if (salvaged && view.cause() == Cause.SALVAGED) {
      takeLetter(view, sameId, kin);
      return;
    }
    if (view.state() == JobView.State.REMEMBERED
        && sameId.stream().anyMatch(record -> keepsOut(record, view, sameId, kin))) {
      return;
    }
    fitAmong(view, sameId, kin, runsAgain);
  }

  /**
   * A late salvage changes nothing that the shard holds, but for salvaged letters. Those hold no
   * ID, so they have answered for no repeat.
   */
  private boolean stands(JobRef record) {
    return isLate && !record.statusOrInitial().isSalvaged();
  }

  /** A stand-in would cut its hold short, or have a later restore take its job for completed. */
  private boolean keepsOut(JobRef record, JobView standIn, List<JobRef> sameId, Kin kin) {
    if (!stands(record)) {
      return false;
    }
    if (record.state() instanceof StandIn held) {
      return !(stateOf(standIn, List.of()) instanceof Remembered hold
          && hold.untilMillis() > held.untilMillis());
    }
    return record.isUnfinished()
        || (record.isDead()
            && kin.isCompletedBy(CurrentJob.among(proposals, record, sameId), standIn));
  }

  /** The records of an edited letter arrive one by one. */
  private static boolean diedWith(JobRef record, JobView letter) {
    return record.isDead() && record.atMillis() == letter.atMillis();
  }

  private void fitAmong(JobView view, List<JobRef> sameId, Kin kin, boolean runsAgain) {
    List<CurrentJob> others = new ArrayList<>();
    List<JobRef> earlierStages = new ArrayList<>();
    List<JobRef> completions = new ArrayList<>();
    for (JobRef record : sameId) {
      if (!JobViews.travels(record.state())) {
        continue;
      }
      CurrentJob here = CurrentJob.among(proposals, record, sameId);
      boolean isStandIn = view.state() == JobView.State.REMEMBERED;
      boolean isNextEdit = salvaged && kin.isNextEditOf(here, view.job());
      Kin.Relation relation =
          isStandIn || isNextEdit ? Kin.Relation.ANOTHER_JOB : kin.relationOf(here, view);
      if (relation != Kin.Relation.ANOTHER_JOB) {
        view = asStageOf(record, view);
      }
      switch (relation) {
        case ANOTHER_JOB -> others.add(here);
        case EARLIER_STAGE -> {
          if (!salvaged && mustStay(record, view)) {
            takeInPlace(here, view, kin);
            return;
          }
          if (stands(record) && view.state() == JobView.State.DEAD && !diedWith(record, view)) {
            // As an ordinary letter, it would take the job's place in a later restore.
            takeLetter(view.withCause(Cause.SALVAGED), sameId, kin);
            return;
          }
          earlierStages.add(record);
        }
        case SAME_OR_LATER_STAGE -> {
          if (runsAgain && record.isStandIn()) {
            completions.add(record);
          } else {
            if (!salvaged) {
              catchUp(here, view, kin);
            }
            return;
          }
        }
      }
    }

    boolean livesHere = !salvaged && earlierStages.stream().anyMatch(JobRef::isUnfinished);
    fitIn(livesHere ? unexpired(view) : view, others, kin);
    earlierStages.forEach(this::supersede);
    idHolders.forgetStandIns(completions);
  }

  /** The other cluster's deletion of a queue frees no ID of a job that is here. */
  JobView asStageOf(JobRef job, JobView view) {
    return !salvaged && view.sequel() == Sequel.QUEUE_DELETED && job.sequel() != view.sequel()
        ? Records.with(JobView.class, view, "sequel", null)
        : view;
  }

  /** Taking a job's place would end its run, or lose the turn that an expiry elsewhere must not. */
  private boolean mustStay(JobRef job, JobView view) {
    return job.isUnfinished()
        && view.sequel() != Sequel.REPLACEMENT
        && job.name().equals(view.job().lane())
        && job.tenant() == Tenants.numberOf(view.job().tenant())
        && (job.isLeased()
            || relay.get().mayBeDispatched(job.sequence())
            || (job.isInLine() && view.cause() == Cause.EXPIRED));
  }

  /** A newer payload comes as it would by {@code run_again}. */
  private void takeInPlace(CurrentJob here, JobView view, Kin kin) {
    Job job = view.job();
    if (here.newest() == null || !kin.holdsPayloadOf(here.newest(), job)) {
      // Salvage tells the newer of two records by this time.
      Job later =
          job.enqueuedAtMillis() > here.enqueuedAtMillis()
              ? job
              : job.enqueuedAt(here.enqueuedAtMillis() + 1, job.dueAtMillis())
                  .redrivenFrom(job.originMillis());

      transitions.apply(here.job(), new Replace(later, proposals.nextSequence(), later.lineage()));
    }
    advance(Objects.requireNonNull(proposals.current(here.job())), view);
  }

  /** An expiry goes by this cluster's policy alone. A payload that was replaced stays dead. */
  private static JobView unexpired(JobView view) {
    Job job = view.job();
    return view.cause() == Cause.EXPIRED && view.sequel() != Sequel.REPLACEMENT
        ? new JobView(view.key(), job, JobView.State.WAITING, 0, job.dueAtMillis(), "")
        : view;
  }

  /** Gives the job here whatever else its copy knows. */
  private void catchUp(CurrentJob here, JobView view, Kin kin) {
    boolean isTwin = kin.isTwin(here, view.job());
    if (isTwin) {
      advance(here.job(), view);
    }
    // A payload stays replaced, however often it was redriven here.
    Sequel sequel = view.sequel();
    boolean hasPayload = here.newest() != null && kin.holdsPayloadOf(here.newest(), view.job());
    if (sequel != null && (sequel == Sequel.REPLACEMENT ? hasPayload : isTwin)) {
      follow(here.job(), sequel);
    }
  }

  private void follow(JobRef letter, Sequel sequel) {
    transitions.apply(letter, new Follow(sequel));
  }

  /** The state in which it arrives. A letter's ID has passed on if a job here came after it. */
  private JobState stateOf(JobView view, List<CurrentJob> here) {
    JobState state = JobViews.imported(view, clock.wallMillis());
    if (!(state instanceof Dead letter)) {
      return state;
    }

    boolean isFollowed =
        !salvaged && here.stream().anyMatch(other -> other.enqueuedAtMillis() > view.atMillis());
    return isFollowed && letter.sequel() == null ? letter.followedBy(Sequel.ANOTHER_JOB) : letter;
  }

  private void advance(JobRef job, JobView view) {
    // A lease's own attempt may yet be given back, and so shows no progress.
    if (job.state() instanceof Whole own
        && (view.state() != JobView.State.LEASED || view.attempts() > own.past().attempts() + 1)
        && stateOf(view, List.of()) instanceof Whole elsewhere
        && transitions.apply(job, new Advance(elsewhere))
        && elsewhere instanceof Waiting) {
      proposals.afterCommit(() -> relay.get().withdraw(job));
    }
  }

  /** Removes the job here that has completed elsewhere. False if that must be asked again. */
  boolean endCompletedBy(JobView view, List<JobRef> sameId, Kin kin) {
    for (JobRef record : sameId) {
      if (record.state() instanceof Whole
          && !stands(record)
          && kin.isCompletedBy(CurrentJob.among(proposals, record, sameId), view)) {
        if (record.isBlocked() && !turns.settle(record, () -> {})) {
          return false;
        }
        JobRef job = proposals.current(record);
        // Behind a job that runs again, it must run again too.
        if (job != null && !job.isBlocked()) {
          supersede(job);
        }
      }
    }
    return true;
  }

  /** It changes no job here, and is left out only if one has its very payload. */
  private void takeLetter(JobView view, List<JobRef> sameId, Kin kin) {
    if (!needsNoLetterFor(view, sameId, kin)) {
      proposals.restore(view.job().withOwner(null), stateOf(view, List.of()));
    }
  }

  boolean needsNoLetterFor(JobView view, List<JobRef> sameId, Kin kin) {
    return view.cause() == Cause.SALVAGED
        && sameId.stream().anyMatch(record -> kin.holdsPayloadOf(record, view.job()));
  }

  void supersede(JobRef record) {
    transitions.apply(record, new Supersede(relay.get().mayBeDispatched(record.sequence())));
  }

  private void fitIn(JobView view, List<CurrentJob> here, Kin kin) {
    Job job = salvaged ? view.job() : view.job().withOwner(null);
    Predicate<CurrentJob> isSameJob = other -> salvaged && kin.isRecordOf(other.job(), view.job());
    JobState state = stateOf(view, here);
    long time = job.enqueuedAtMillis();
    for (CurrentJob other : here) {
      if (!salvaged && other.job().isDead() && other.job().atMillis() < time) {
        follow(other.job(), Sequel.ANOTHER_JOB);
      }
    }
    CurrentJob unfinished = find(here, other -> other.job().isUnfinished());
    if (!(state instanceof Whole arrived)) {
      takeStandIn(job, state, unfinished, here, kin);
    } else if (here.stream()
        .noneMatch(other -> accountsFor(other, job, arrived, isSameJob.test(other)))) {
      if (arrived instanceof Dead) {
        proposals.restore(job, arrived);
        supersedeAll(
            here, other -> salvaged && job.version() != null && diedTogether(other, arrived));
      } else if (unfinished != null && isSameJob.test(unfinished)) {
        takePayload(job, arrived, unfinished.job());
      } else if (here.stream()
          .anyMatch(other -> !other.job().isDead() && other.enqueuedAtMillis() > time)) {
        proposals.restore(job, gaveWay(arrived));
        supersedeAll(here, isSameJob.and(other -> other.job().isDead()));
      } else {
        if (unfinished != null) {
          displace(unfinished.job());
        }
        proposals.restore(job, arrived);
        idHolders.forgetStandIns(here.stream().map(CurrentJob::job).toList());
      }
    }
  }

  private void supersedeAll(List<CurrentJob> jobs, Predicate<CurrentJob> test) {
    jobs.stream().filter(test).map(CurrentJob::job).forEach(this::supersede);
  }

  private static @Nullable CurrentJob find(List<CurrentJob> jobs, Predicate<CurrentJob> test) {
    return jobs.stream().filter(test).findAny().orElse(null);
  }

  /** A salvage undoes no removal and no edit. */
  private boolean accountsFor(CurrentJob other, Job job, Whole arrived, boolean isSameJob) {
    long time = job.enqueuedAtMillis();
    // Edits of one millisecond lie side by side, and so arrive in order.
    boolean wasReplaced = time < other.enqueuedAtMillis() && isSameJob;
    return salvaged
        && (wasReplaced
            || (other.job().isStandIn() && other.hasTimeOf(job))
            || (time <= other.enqueuedAtMillis() && diedTogether(other, arrived)));
  }

  private static boolean diedTogether(CurrentJob other, Whole arrived) {
    return arrived instanceof Dead dead
        && other.job().isDead()
        && other.job().atMillis() == dead.diedAtMillis();
  }

  private void takePayload(Job payload, Whole arrived, JobRef owner) {
    if (owner.isLeased() || arrived.equals(Waiting.of(payload))) {
      // Its job runs here, or the payload has no past that could be read.
      transitions.apply(owner, new Replace(payload, proposals.nextSequence()));
    } else {
      transitions.apply(owner, new Mend(payload, proposals.nextSequence(), arrived));
    }
  }

  private void takeStandIn(
      Job standIn,
      JobState state,
      @Nullable CurrentJob unfinished,
      List<CurrentJob> here,
      Kin kin) {
    long time = standIn.dueAtMillis();
    boolean endsJob = salvaged && unfinished != null && unfinished.enqueuedAtMillis() <= time;
    // A dead letter that is completed late leaves its hold beside a newer job.
    boolean precedesJob = !salvaged && unfinished != null && time <= unfinished.enqueuedAtMillis();
    if ((unfinished != null && !endsJob && !precedesJob)
        || here.stream()
            .anyMatch(other -> other.job().isStandIn() && other.enqueuedAtMillis() >= time)) {
      return;
    }
    if (unfinished != null && endsJob) {
      // After a merge, another job may date from within this one's life.
      if (unfinished.job().enqueuedAtMillis() == standIn.enqueuedAtMillis()
          || kin.isRecordOf(unfinished.job(), standIn)) {
        supersede(unfinished.job());
      } else {
        displace(unfinished.job());
      }
    }
    proposals.restore(standIn, state);
    idHolders.forgetStandIns(here.stream().map(CurrentJob::job).toList());
  }

  /** It comes before what takes its place, as the two may fall into different entries. */
  private void displace(JobRef job) {
    transitions.apply(job, displacement());
  }

  private Dead gaveWay(Whole arrived) {
    return Dead.of(arrived, Cause.DISPLACED, displacement().error(), clock.wallMillis());
  }

  private Displace displacement() {
    return new Displace(
        "displaced: a " + (salvaged ? "salvage" : "restore") + " met a later job with this ID");
  }
}
