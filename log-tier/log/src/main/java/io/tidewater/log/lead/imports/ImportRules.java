package io.tidewater.log.lead.imports;

import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.lead.batches.FinalJobs;
import io.tidewater.log.life.JobEvent.Displace;
import io.tidewater.log.life.JobEvent.Mend;
import io.tidewater.log.life.JobEvent.Supersede;
import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Freed;
import io.tidewater.log.life.JobState.StandIn;
import io.tidewater.log.life.JobState.Unfinished;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.PartEnd;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one imported record does to a shard. An import only adds: nothing here is removed or changed
 * because it seems to be the same job, and no job is left out unless its {@linkplain Twins twin} is
 * here. The one exception is a damaged record, which a whole copy mends.
 */
public record ImportRules(
    Source source,
    Proposals proposals,
    Transitions transitions,
    Supplier<ShardLeader.Listener> relay,
    Clock clock) {
  private static final String DISPLACED = "displaced: another unfinished job had this ID";

  /** Where the records come from. */
  public enum Source {
    /** A backup, for which the cluster is closed. It is loaded as it is. */
    RESTORE,
    /** A backup, while the cluster serves. Its jobs may have run since. */
    MERGE,
    /** Another replica's files, whose reader has already judged which jobs may have run. */
    SALVAGE
  }

  /**
   * The state in which the record arrives. A merged letter makes no enqueue a duplicate. Its mark
   * also keeps a bulk redrive from running it beside its ID's remembered completion.
   */
  JobState stateOf(JobView view, List<JobRef> sameId) {
    long now = clock.wallMillis();
    if (source != Source.MERGE) {
      return JobViews.imported(view, now);
    }
    JobState state = JobViews.imported(JobViews.inDoubt(view, now), now);
    boolean mayHaveCompleted = sameId.stream().anyMatch(job -> job.remembersCompletionAt(now));
    return state instanceof Dead letter
            && letter.cause() != Cause.SALVAGED
            && (letter.sequel() == null
                || (letter.sequel() == Sequel.ANOTHER_JOB && mayHaveCompleted))
        ? letter.followedBy(Sequel.ID_FREED)
        : state;
  }

  boolean leavesOut(JobView view, JobState state, List<JobRef> sameId, Twins twins) {
    Job job = view.job();
    if (state instanceof JobState.Owing) {
      // To tell a batch of an end twice does no harm, but only a completion is sure to hold still.
      return source == Source.MERGE
          && Objects.requireNonNull(view.facts()).owed() != PartEnd.COMPLETED;
    }
    if (state instanceof Freed && source == Source.MERGE) {
      // It would end the hold of a letter that is here.
      return true;
    }
    return state instanceof StandIn standIn
        ? sameId.stream().anyMatch(record -> makesNeedless(record, standIn))
        : twins.of(job, sameId).stream().anyMatch(twin -> servesFor(twin, job, state));
  }

  /** Only a backup can know that a hold and an unfinished job belong side by side. */
  private boolean makesNeedless(JobRef record, StandIn arrived) {
    return record.state() instanceof StandIn held
        ? held.getClass() == arrived.getClass() && held.untilMillis() >= arrived.untilMillis()
        : record.isUnfinished() && source != Source.RESTORE;
  }

  /**
   * A backup under load may have a letter and also the job that its redrive made, which must run.
   * So must a job beside a salvaged letter, as that never runs by itself.
   */
  private boolean servesFor(JobRef twin, Job job, JobState arrived) {
    if (arrived instanceof Unfinished) {
      return Twins.hasTimeOf(twin, job) && !twin.statusOrInitial().isSalvaged();
    }
    return source != Source.RESTORE || Twins.hasTimeOf(twin, job);
  }

  /**
   * An ID has one unfinished job at most. A restore keeps the later of two, and the other becomes a
   * dead letter. In a shard that serves, the job that is here goes on.
   */
  void add(Job job, JobState state, @Nullable BatchFacts sent, List<JobRef> sameId) {
    boolean dropsDebt = source == Source.MERGE && !(state instanceof JobState.Owing);
    BatchFacts facts = sent != null && dropsDebt ? sent.owing(null) : sent;
    FinalJobs finalJobs = transitions.finalJobs();
    JobRef here = sameId.stream().filter(JobRef::isUnfinished).findAny().orElse(null);
    if (here == null || !(state instanceof Unfinished arrived)) {
      finalJobs.restore(job, state, facts);
    } else if (source == Source.RESTORE && here.enqueuedAtMillis() <= job.enqueuedAtMillis()) {
      // This comes first, as the two may fall into different entries.
      transitions.apply(here, new Displace(DISPLACED));
      finalJobs.restore(job, state, facts);
    } else {
      finalJobs.restore(
          job, Dead.of(arrived, Cause.DISPLACED, DISPLACED, clock.wallMillis()), facts);
    }
  }

  /** Whether a whole job can take the place of a damaged record, which would never run. */
  static boolean mends(Job job, JobState state, JobRef damaged) {
    return state instanceof Whole
        && Twins.hasTimeOf(damaged, job)
        && damaged.name().equals(job.lane())
        && damaged.version() == null
        && (job.version() != null || !damaged.isLaterPayload())
        && !damaged.isStandIn();
  }

  /** The job keeps the state that it has here. */
  void mend(JobRef damaged, Job job, List<JobRef> sameId) {
    if (!damaged.isLaterPayload()) {
      JobView asHere = JobViews.exported(damaged.key(), job, damaged.statusOrInitial());
      transitions.apply(damaged, new Supersede(relay.get().mayBeDispatched(damaged.sequence())));
      transitions
          .finalJobs()
          .restoreWith(job, JobViews.imported(asHere, clock.wallMillis()), damaged.facts());
      return;
    }
    for (JobRef owner : sameId) {
      if (Objects.equals(owner.version(), damaged.sequence())
          && owner.state() instanceof Whole state) {
        transitions.apply(owner, new Mend(job, proposals.nextSequence(), state));
        return;
      }
    }
  }
}
