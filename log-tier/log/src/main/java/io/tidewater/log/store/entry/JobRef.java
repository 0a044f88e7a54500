package io.tidewater.log.store.entry;

import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.LaterPayload;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.StandIn;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.Lease;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.wire.Extension;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A job as of one moment, without its ID and payload.
 *
 * @param length of its record
 * @param file the spill file that holds the record at {@code offset}, or 0 if that is not known
 * @param name of its lane
 * @param tenantIfAny see {@link #tenant}
 * @param keyed true if it has an order key. It may be null once the job has left its line
 */
public record JobRef(
    long sequence,
    long hash,
    TypeName name,
    int length,
    long enqueuedAtMillis,
    @Nullable Status status,
    long file,
    int offset,
    @Extension(744) @Nullable Long tenantIfAny,
    @Extension(708) @Nullable Boolean keyed) {
  public static final Comparator<JobRef> BY_DUE_TIME =
      Comparator.comparingLong(JobRef::atMillis).thenComparingLong(JobRef::sequence);

  /**
   * Of several jobs with one ID, the greatest is the one that the ID stands for. A merge gives old
   * jobs new numbers.
   */
  public static final Comparator<JobRef> UNFINISHED_THEN_LATEST =
      Comparator.comparing(JobRef::isUnfinished)
          .thenComparing(job -> !job.isFollowed())
          .thenComparingLong(JobRef::enqueuedAtMillis)
          .thenComparingLong(JobRef::sequence);

  public JobKey key() {
    return new JobKey(hash, sequence);
  }

  public JobRef with(@Nullable Status changed) {
    return new JobRef(
        sequence, hash, name, length, enqueuedAtMillis, changed, 0, 0, tenantIfAny, keyed);
  }

  /** Its number, as {@link Tenants} gives them. */
  public long tenant() {
    return tenantIfAny == null ? Tenants.NONE : tenantIfAny;
  }

  /** About what it takes in a log entry or a message, and no less. */
  public int encodedBytes() {
    return (tenantIfAny == null && name.level() == null && keyed == null ? 96 : 128)
        + 3 * (name.queue().length() + name.type().length())
        + Status.errorBytesOf(status)
        + Status.lineageBytesOf(status);
  }

  public Status statusOrInitial() {
    return status != null ? status : Status.of(state());
  }

  public BatchFacts facts() {
    return status == null ? BatchFacts.NONE : status.facts();
  }

  /** Its record as users get it, which for a final job has the progress of its batch. */
  public Job shown(Job record) {
    BatchState state = facts().state();
    return state == null ? record : record.withBatch(state.batch());
  }

  public JobState state() {
    return status != null ? status.state() : Waiting.until(enqueuedAtMillis);
  }

  /** For one that waits. It stands in its lane by {@link #atMillis}, which may be earlier. */
  public long dueAtMillis() {
    return status != null ? status.dueAtMillis() : enqueuedAtMillis;
  }

  /** Whether it was given up or lost, and stands where it did before. */
  public boolean isBackInPlace() {
    return status != null && status.isBackInPlace();
  }

  public long atMillis() {
    return status != null ? status.atMillis() : enqueuedAtMillis;
  }

  /** The number of the record that has its newest payload, if that is not its own. */
  public @Nullable Long version() {
    return status == null ? null : status.versionSequence();
  }

  /** The number of the record that has its newest payload. */
  public long newestSequence() {
    Long version = version();
    return version == null ? sequence : version;
  }

  /** Whether it only holds the ID of a job that has finished. */
  public boolean isStandIn() {
    return is(Status.Kind.REMEMBERED) && state() instanceof StandIn;
  }

  /** Whether it holds the ID of a job that has completed, or may have. */
  public boolean remembersCompletionAt(long nowMillis) {
    return state() instanceof Remembered(long untilMillis, Remembered.After after)
        && after != Remembered.After.DELETION
        && untilMillis > nowMillis;
  }

  public boolean isLaterPayload() {
    return is(Status.Kind.REMEMBERED) && state() instanceof LaterPayload;
  }

  public boolean isLeased() {
    return is(Status.Kind.LEASED);
  }

  /** Whether it waits for another attempt, having been charged one. */
  public boolean isFailing() {
    Waiting waiting = status == null ? null : state().asWaiting();
    return waiting != null && waiting.past().attempts() > 0;
  }

  public boolean isDead() {
    return is(Status.Kind.DEAD);
  }

  public @Nullable Sequel sequel() {
    return status == null ? null : status.sequel();
  }

  /** Whether it is a dead letter whose ID a later job has had. */
  public boolean isFollowed() {
    Sequel sequel = sequel();
    return sequel != null && sequel.isLaterJob();
  }

  public boolean isEnding() {
    return is(Status.Kind.ENDING);
  }

  /** See {@link Status#isOnlyForBackups}. */
  public boolean isOnlyForBackups() {
    return status != null && status.isOnlyForBackups();
  }

  /** As it was at a cut whose hold covers it, or that of its job. */
  public JobRef asAt(long cut) {
    ForBackups kept = status == null ? null : status.forBackups();
    ForBackups.AtCut earlier = kept == null ? null : kept.at(cut);
    return earlier == null
        ? this
        : new JobRef(
            sequence,
            hash,
            name,
            length,
            enqueuedAtMillis,
            earlier.status(),
            file,
            offset,
            tenantIfAny,
            keyed);
  }

  private boolean is(Status.Kind kind) {
    return status != null && status.kind() == kind;
  }

  /** Whether a concurrency must count it as running. */
  public boolean fillsSlot() {
    return isLeased() || (status != null && status.mayRunOn());
  }

  /** 0 if it has none on record. */
  public long leaseOverAtMillis() {
    Lease lease = state().lease();
    return lease == null ? 0 : lease.overAtMillis();
  }

  public boolean hasOwnDeadline() {
    return status != null && status.hasOwnDeadline();
  }

  /** Whether it waits to start, or runs. */
  public boolean isInLane() {
    return status == null || status.isInLane();
  }

  public boolean isBlocked() {
    return status != null && status.isBlocked();
  }

  /** Whether it has a place among the jobs of an order key. */
  public boolean isInLine() {
    return keyed != null && (status == null || status.keepsPlace());
  }

  public boolean isUnfinished() {
    return status == null || status.isUnfinished();
  }

  /** A job with no status is due whatever the clock says. */
  public boolean isDue(long nowMillis) {
    return status == null || status.atMillis() <= nowMillis;
  }
}
