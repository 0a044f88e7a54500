package io.tidewater.log.lead;

import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Remembered.After;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.log.store.entry.StandIns;
import io.tidewater.protocol.Definitions.Scheduled;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.Schedule;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells which of the jobs, stand-ins and ends with a restored job's ID are of that same job. */
final class Kin {
  /** What a record here is to the job that arrives. */
  enum Relation {
    ANOTHER_JOB,
    EARLIER_STAGE,
    SAME_OR_LATER_STAGE
  }

  /** A damaged record has no lineage, and nor has a stand-in from before cluster format 5. */
  private record Known(@Nullable Lineage lineage, boolean redriven, @Nullable Long ownerMillis) {
    static final Known NOTHING = new Known(null, false, null);

    boolean hasPayloadOf(Lineage other) {
      return lineage != null && lineage.payload() == other.payload();
    }
  }

  private final Supplier<Policies> policies;
  private final Map<Long, Known> bySequence = new HashMap<>();

  Kin(Supplier<Policies> policies) {
    this.policies = policies;
  }

  /**
   * The records that must still be read. An ID may have any number of dead letters, so those from
   * before the job are left out, and all are if it is found under its own time.
   */
  List<JobRef> unread(Job job, List<JobRef> sameId) {
    if (sameId.isEmpty()) {
      return sameId;
    }
    Lineage lineage = Lineage.of(job);
    List<JobRef> twins =
        sameId.stream()
            .filter(record -> record.enqueuedAtMillis() == job.enqueuedAtMillis())
            .filter(record -> isUnread(record) || known(record).hasPayloadOf(lineage))
            .toList();
    return (twins.isEmpty() ? sameId : twins)
        .stream()
            .filter(this::isUnread)
            .filter(record ->
                !record.isDead()
                    || record.enqueuedAtMillis()
                        >= Math.min(lineage.firstMillis(), job.enqueuedAtMillis()))
            .toList();
  }

  void note(Collection<JobRef> records, Map<Long, Job> loaded) {
    for (JobRef record : records) {
      Job job = loaded.get(record.sequence());
      bySequence.put(
          record.sequence(),
          job == null || (record.isStandIn() && job.lineage() == null)
              ? Known.NOTHING
              : knownOf(job));
    }
  }

  private static Known knownOf(Job job) {
    return new Known(Lineage.of(job), job.redrivenFromMillis() != null, job.ownerMillis());
  }

  /** The schedule of whose tick this is the job, unless it has been edited. */
  private @Nullable Schedule scheduleOf(Job job) {
    Schedule.Tick tick = Schedule.tickOf(job.id());
    Scheduled scheduled =
        tick == null || !mayBeOfTick(Lineage.of(job), job.id())
            ? null
            : policies.get().topology().map().defined().schedules().get(tick.name());
    return scheduled != null && job.version() == null ? scheduled.schedule() : null;
  }

  /** A schedule makes no job before its tick. See also {@link Lineage#ofNoTick}. */
  private static boolean mayBeOfTick(Lineage lineage, String id) {
    Schedule.Tick tick = Schedule.tickOf(id);
    return tick != null
        && lineage.firstMillis() >= tick.atMillis()
        && lineage.editedAtMillis().isEmpty();
  }

  /** Whether the record of a finished job shows that this one has completed. */
  boolean completes(JobView end, JobView arrived) {
    Job job = arrived.job();
    return completes(end, knownOf(job), job.type(), job.enqueuedAtMillis(), waitsAsTick(arrived));
  }

  /**
   * A record has no payload, and is mostly known by its times. If it finished after the millisecond
   * of its enqueue, no later job with its ID can share that. A cancellation completes nothing: a
   * merge is how a purge is undone, and an old cluster is often purged after a move.
   */
  private boolean completes(
      JobView end, Known job, String type, long enqueuedAtMillis, boolean isTick) {
    if (end.state() != JobView.State.COMPLETED) {
      return false;
    }
    Lineage done = end.job().lineage();
    Lineage own = job.lineage;
    if (done != null && own != null && (job.hasPayloadOf(done) || done.replaces(own))) {
      return true;
    }
    long time = end.job().enqueuedAtMillis();
    boolean hasTime =
        time == enqueuedAtMillis
            || (own != null && own.editedAtMillis().isEmpty() && time == own.firstMillis());
    return end.job().type().equals(type)
        && ((hasTime && end.atMillis() > time) || (isTick && scheduleOf(end.job()) != null));
  }

  boolean holdsPayloadOf(JobRef record, Job job) {
    return !record.isStandIn() && known(record).hasPayloadOf(Lineage.of(job));
  }

  /**
   * Whether a salvaged record is known to be of the job here. They come in any order, so a later
   * payload may have become that job's own record, in this salvage or an earlier one.
   */
  boolean isRecordOf(JobRef job, Job arrived) {
    Long owner = known(job).ownerMillis;
    long time = arrived.enqueuedAtMillis();
    long first = arrived.ownerMillis() != null ? arrived.ownerMillis() : time;
    return job.name().type().equals(arrived.type())
        && ((owner != null && (owner == first || (arrived.version() == null && owner == time)))
            || (first < time && first == job.enqueuedAtMillis()));
  }

  /** Edits of one millisecond arrive in order, and two with one content have one identity. */
  boolean isNextEditOf(CurrentJob here, Job salvaged) {
    return salvaged.version() != null
        && here.job().isUnfinished()
        && salvaged.enqueuedAtMillis() == here.enqueuedAtMillis()
        && isRecordOf(here.job(), salvaged)
        && !isTwin(here, salvaged);
  }

  /** Whether what arrives shows that this job has completed with its newest payload, or a later. */
  boolean isCompletedBy(CurrentJob here, JobView arrived) {
    Known newest = known(here.newest());
    Lineage present = lineageOf(here);
    boolean isTick =
        present != null
            && waitsAsTick(here.job().state(), present, arrived.job())
            && here.job().version() == null
            && isSameTick(here, arrived.job());
    if (arrived.end() != null) {
      var job = new Known(present, newest.redriven, null);
      return here.newest() != null
          && completes(arrived, job, here.job().name().type(), here.enqueuedAtMillis(), isTick);
    }
    // Only a completion's stand-in names a payload.
    Lineage done = arrived.state() == JobView.State.REMEMBERED ? arrived.job().lineage() : null;
    return done != null
        && !done.equals(StandIns.OF_REMOVAL)
        && (newest.hasPayloadOf(done) || isTick || (present != null && done.replaces(present)));
  }

  /**
   * Below cluster format 6 a tick gets no {@link Lineage#ofTick}. A producer may use its ID again,
   * but only a schedule has a job fall due in the past. That shows until the job begins. One that
   * was saved by its due time must have the schedule's content.
   */
  private boolean waitsAsTick(JobState state, Lineage lineage, Job withId) {
    Schedule schedule = scheduleOf(withId);
    Schedule.Tick tick = Schedule.tickOf(withId.id());
    JobState.Waiting waiting = state.asWaiting();
    if (schedule == null || tick == null || waiting == null) {
      return false;
    }
    long dueAt = tick.atMillis() + schedule.job().delayMillis();
    long madeAt = lineage.firstMillis();
    return waiting.fellDueAtMillis() == dueAt
        && (madeAt > dueAt
            || lineage.isOfTick(withId.type())
            || lineage.payload() == Job.of(schedule.job(), madeAt, dueAt).identity());
  }

  private boolean waitsAsTick(JobView arrived) {
    Job job = arrived.job();
    return waitsAsTick(JobViews.imported(arrived, arrived.atMillis()), Lineage.of(job), job);
  }

  /** Two clusters with one schedule each make a tick's job, at times of their own. */
  private boolean isSameTick(CurrentJob here, Job arrived) {
    Known own = known(here.job());
    return scheduleOf(arrived) != null
        && here.job().name().type().equals(arrived.type())
        && own.lineage != null
        && mayBeOfTick(own.lineage, arrived.id());
  }

  /** A producer's unfinished job must not keep out the tick whose ID it has. */
  private boolean standsForTick(JobRef record, Job tick) {
    if (record.isStandIn()) {
      return !isRemoval(record);
    }
    Lineage own = known(record).lineage;
    return own != null
        && !record.isDead()
        && (own.isOfTick(tick.type()) || waitsAsTick(record.state(), own, tick));
  }

  private static boolean isRemoval(JobRef record) {
    return record.isStandIn()
        && !(record.state() instanceof Remembered(_, After after) && after != After.DELETION);
  }

  /** Whether the two differ in nothing but their states. */
  boolean isTwin(CurrentJob here, Job arrived) {
    return known(here.newest()).hasPayloadOf(Lineage.of(arrived))
        && here.enqueuedAtMillis() == arrived.enqueuedAtMillis();
  }

  private @Nullable Lineage lineageOf(CurrentJob here) {
    Lineage own = known(here.job()).lineage;
    Lineage newest = known(here.newest()).lineage;
    if (own == null || newest == null) {
      return null;
    }
    return here.job().version() == null
        ? own
        : own.replacedBy(newest, policies.get().topology().map().clusterId());
  }

  Relation relationOf(CurrentJob here, JobView arrived) {
    Job job = arrived.job();
    Lineage lineage = Lineage.of(job);
    Known own = known(here.job());
    Known newest = known(here.newest());
    if (here.job().isStandIn() && own.lineage == null) {
      return seemsToStandFor(here, arrived) ? Relation.SAME_OR_LATER_STAGE : Relation.ANOTHER_JOB;
    }
    if (!own.hasPayloadOf(lineage)
        && isSameTick(here, job)
        && waitsAsTick(arrived)
        && standsForTick(here.job(), job)) {
      return Relation.SAME_OR_LATER_STAGE;
    }
    if (newest.hasPayloadOf(lineage)) {
      boolean redrivenSince =
          job.redrivenFromMillis() != null
              && (!newest.redriven || job.enqueuedAtMillis() > here.enqueuedAtMillis());
      return redrivenSince && !here.job().isStandIn()
          ? Relation.EARLIER_STAGE
          : Relation.SAME_OR_LATER_STAGE;
    }
    if (own.hasPayloadOf(lineage)) {
      return Relation.SAME_OR_LATER_STAGE;
    }
    Lineage present = lineageOf(here);
    // A salvaged letter may be from a lost history, beside which its job has carried on.
    if (present == null
        || here.job().statusOrInitial().isSalvaged()
        || arrived.cause() == Cause.SALVAGED) {
      return Relation.ANOTHER_JOB;
    }
    if (present.replaces(lineage)) {
      return Relation.SAME_OR_LATER_STAGE;
    }
    return lineage.replaces(present) ? Relation.EARLIER_STAGE : Relation.ANOTHER_JOB;
  }

  /**
   * An earlier release left only times, and did not say whether the job completed or was deleted as
   * a dead letter, which a restore brings back.
   */
  private boolean seemsToStandFor(CurrentJob standIn, JobView arrived) {
    return standIn.job().state() instanceof Remembered(long untilMillis, After after)
        && after == After.UNKNOWN
        && standIn.hasTimeOf(arrived.job())
        && !(arrived.state() == JobView.State.DEAD
            && untilMillis
                == arrived.atMillis() + policies.get().rememberMillis(standIn.job().name()));
  }

  private boolean isUnread(JobRef record) {
    return !bySequence.containsKey(record.sequence());
  }

  private Known known(@Nullable JobRef record) {
    return record == null
        ? Known.NOTHING
        : bySequence.getOrDefault(record.sequence(), Known.NOTHING);
  }
}
