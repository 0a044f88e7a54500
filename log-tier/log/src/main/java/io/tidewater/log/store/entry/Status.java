package io.tidewater.log.store.entry;

import io.netty.buffer.ByteBufUtil;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.wire.Extension;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that can change about a job. A job that was never delayed, failed or long leased has none.
 *
 * @param atMillis when it is due, its lease is over by any clock, it died, or its ID is forgotten
 * @param leaseId the lease that is open or that reported the last failure; {@link #SNOOZED}; else 0
 * @param sharedLosses how often its lease was lost along with others, which costs no attempt, since
 *     a worker last reported on it; null for never
 * @param expiresInMillis a copy of the job's, so that finding it takes no read of the record
 * @param fellDueAtMillis what its expiry counts from, once a lease at its first attempt has taken
 *     that time out of {@code atMillis}, or a later payload has taken its place in line. For a
 *     stand-in, see {@link #ofStandIn}
 * @param heldUntilMillis the end of a snooze or a backoff, which no later payload's delay shortens;
 *     null for a backoff that ends at {@code atMillis}. Stored from cluster format 4
 * @param leaseMillis the length with which the open lease began. Stored from cluster format 4
 */
public record Status(
    State state,
    int attempts,
    long atMillis,
    long leaseId,
    String error,
    @Extension(50) @Nullable Integer sharedLosses,
    @Extension(88) @Nullable Long expiresInMillis,
    @Extension(89) @Nullable Version version,
    @Extension(92) @Nullable Long fellDueAtMillis,
    @Extension(120) @Nullable Long heldUntilMillis,
    @Extension(154) @Nullable Long leaseMillis) {
  /** The status of a record that is only a later payload of another job, and goes with that job. */
  public static final Status PAYLOAD = new Status(State.REMEMBERED, 0, Long.MAX_VALUE, 0, "");

  /** In place of a lease, from cluster format 4: the job's wait is no backoff. */
  public static final long SNOOZED = -1;

  /** As the start of its expiry, from cluster format 4: a worker has begun it, so never. */
  private static final long BEGUN = Long.MAX_VALUE / 2;

  private static final String CANCELLED = "cancelled";

  /** {@code REMEMBERED} is a stand-in that holds a finished job's ID, or a {@link #PAYLOAD}. */
  public enum State {
    WAITING,
    LEASED,
    DEAD,
    REMEMBERED
  }

  /**
   * The record that stands in for the job's own.
   *
   * @param rerunAtMillis 0, or the recorded lease runs an older version, and this one is due then
   */
  public record Version(long sequence, long rerunAtMillis) {}

  /**
   * Added to a lease's recorded end. The node that comes to judge it may be ahead of the one that
   * recorded it, by as much as each may differ from cluster time.
   */
  public static final long LEASE_GRACE_MILLIS = 500;

  public Status(State state, int attempts, long atMillis, long leaseId, String error) {
    this(state, attempts, atMillis, leaseId, error, null, null, null, null, null, null);
  }

  public int losses() {
    return sharedLosses == null ? 0 : sharedLosses;
  }

  public Status withLosses(int losses) {
    return new Status(
        state,
        attempts,
        atMillis,
        leaseId,
        error,
        losses == 0 ? null : losses,
        expiresInMillis,
        version,
        fellDueAtMillis,
        heldUntilMillis,
        leaseMillis);
  }

  public Status withError(String text) {
    return new Status(
        state,
        attempts,
        atMillis,
        leaseId,
        text,
        sharedLosses,
        expiresInMillis,
        version,
        fellDueAtMillis,
        heldUntilMillis,
        leaseMillis);
  }

  public Status withExpiry(@Nullable Long millis) {
    return new Status(
        state,
        attempts,
        atMillis,
        leaseId,
        error,
        sharedLosses,
        millis,
        version,
        fellDueAtMillis,
        heldUntilMillis,
        leaseMillis);
  }

  public Status withVersion(long sequence, long rerunAtMillis) {
    return new Status(
        state,
        attempts,
        atMillis,
        leaseId,
        error,
        sharedLosses,
        expiresInMillis,
        new Version(sequence, rerunAtMillis),
        fellDueAtMillis,
        heldUntilMillis,
        leaseMillis);
  }

  /** Undoes what {@link #next} did to the clock of its expiry. */
  public Status withExpiryClockOf(Status earlier) {
    return expiringFrom(
        earlier.isUnstarted()
            ? Long.valueOf(earlier.expiresFromMillis())
            : earlier.fellDueAtMillis);
  }

  /** Its payload may be half done, so it does not expire even if it is given its attempt back. */
  public Status begun() {
    return expiringFrom(BEGUN);
  }

  /** For the start of its expiry as a backup gives it, which may be any number. */
  public Status restoringExpiryFrom(long millis) {
    return expiringFrom(millis == BEGUN ? BEGUN : Math.clamp(millis, 0, 1L << 48));
  }

  /** For a lease whose job gets a newer payload, which nobody has begun. */
  public Status notBegun() {
    return Objects.equals(fellDueAtMillis, BEGUN) ? expiringFrom(null) : this;
  }

  public Status expiringFrom(@Nullable Long fellDueAt) {
    return new Status(
        state,
        attempts,
        atMillis,
        leaseId,
        error,
        sharedLosses,
        expiresInMillis,
        version,
        fellDueAt,
        heldUntilMillis,
        leaseMillis);
  }

  public Status withLeaseLength(@Nullable Long millis) {
    return new Status(
        state,
        attempts,
        atMillis,
        leaseId,
        error,
        sharedLosses,
        expiresInMillis,
        version,
        fellDueAtMillis,
        heldUntilMillis,
        millis);
  }

  public Status heldUntil(long millis) {
    return new Status(
        state,
        attempts,
        atMillis,
        leaseId,
        error,
        sharedLosses,
        expiresInMillis,
        version,
        fellDueAtMillis,
        millis,
        leaseMillis);
  }

  /**
   * Keeps its options, and what its earlier runs have shown: the error and the losses. The clock of
   * its expiry starts again.
   */
  public Status next(State nextState, int nextAttempts, long nextAtMillis, long nextLeaseId) {
    return new Status(
        nextState,
        nextAttempts,
        nextAtMillis,
        nextLeaseId,
        error,
        sharedLosses,
        expiresInMillis,
        version,
        null,
        null,
        null);
  }

  public boolean isPayload() {
    return equals(PAYLOAD);
  }

  /** That of a stand-in which holds its ID until then. */
  public static Status remembering(long untilMillis) {
    return new Status(State.REMEMBERED, 0, untilMillis, 0, "");
  }

  /** That of a stand-in for a cancelled job, which keeps older dead letters from holding its ID. */
  public static Status freeing(long untilMillis) {
    return remembering(untilMillis).withError(CANCELLED);
  }

  /** Copies the time of the finished job's newest payload, so that finding it takes no read. */
  public Status ofStandIn(Job standIn) {
    return standIn.dueAtMillis() > standIn.enqueuedAtMillis()
        ? expiringFrom(standIn.dueAtMillis())
        : this;
  }

  public boolean freesId() {
    return state == State.REMEMBERED && error.equals(CANCELLED);
  }

  /** Whether that lease is on record. */
  public boolean isUnder(long lease) {
    return state == State.LEASED && leaseId == lease;
  }

  /** Whether the recorded lease is of an older version. */
  public boolean awaitsRerun() {
    return state == State.LEASED && version != null && version.rerunAtMillis() > 0;
  }

  /** Once a run of an older version has ended, with no start before the given time. */
  public Status afterOutdatedRun(long earliestMillis) {
    Version newest = Objects.requireNonNull(version);
    long dueAt = state == State.LEASED ? newest.rerunAtMillis() : atMillis;
    return next(State.WAITING, 0, Math.max(earliestMillis, dueAt), 0)
        .withError("")
        .withLosses(0)
        .withVersion(newest.sequence(), 0);
  }

  /**
   * While an older version runs: when the newest fell or falls due, which its expiry counts from.
   */
  public long rerunFallsDueAtMillis() {
    return state == State.LEASED
        ? Math.max(
            Objects.requireNonNull(version).rerunAtMillis(),
            Objects.requireNonNullElse(fellDueAtMillis, 0L))
        : expiresFromMillis();
  }

  /** What goes with the newest payload into another shard, where no older one runs. */
  public Status exported() {
    return awaitsRerun() ? afterOutdatedRun(shownAtMillis()) : this;
  }

  /** Whether it waits, and has used no attempt. Only then can it expire. */
  public boolean isUnstarted() {
    return state == State.WAITING && attempts == 0;
  }

  /** A payload that can expire resets the attempts, but leaves the failure's lease and error. */
  public boolean hasFailed() {
    return state == State.WAITING
        && leaseId != SNOOZED
        && (attempts > 0 || leaseId != 0 || !error.isEmpty());
  }

  /** For a job that {@link #isUnstarted}. */
  public long expiresFromMillis() {
    return fellDueAtMillis != null ? fellDueAtMillis : atMillis;
  }

  public boolean hasOwnDeadline() {
    return expiresInMillis != null && isUnstarted();
  }

  public static Status dueAt(long atMillis) {
    return new Status(State.WAITING, 0, atMillis, 0, "");
  }

  /** That of a new job which is due after it was enqueued. Any other starts with none. */
  public static @Nullable Status ifDelayed(long enqueuedAtMillis, long dueAtMillis) {
    return dueAtMillis > enqueuedAtMillis ? dueAt(dueAtMillis) : null;
  }

  /** That of a job which is restored. Its lease is void, but it waits for that to end. */
  public static Status of(JobView view) {
    State state =
        switch (view.state()) {
          case WAITING, DELAYED, DISPATCHED, LEASED -> State.WAITING;
          case DEAD -> State.DEAD;
          case REMEMBERED -> State.REMEMBERED;
        };
    long dueAt = view.job().dueAtMillis();
    // A replaced job had its first payload's place in line. In a backup of an earlier version it
    // may also have that payload's lease.
    boolean isUnstarted =
        state == State.WAITING && (view.attempts() == 0 || view.state() == JobView.State.LEASED);
    return isUnstarted && dueAt > view.atMillis()
        ? dueAt(dueAt).withError(view.lastError())
        : new Status(state, view.attempts(), view.atMillis(), 0, view.lastError());
  }

  /** For users, to whom a lease ends when they asked it to. */
  public long shownAtMillis() {
    return state == State.LEASED ? atMillis - LEASE_GRACE_MILLIS : atMillis;
  }

  /** For a restore. It shows a job that is delayed or dispatched as waiting. */
  public JobView viewOf(JobKey key, Job job) {
    Status sent = exported();
    JobView.State shown = JobView.State.valueOf(sent.state.name());
    return new JobView(
        key,
        job,
        shown,
        sent.attempts,
        sent.atMillis,
        sent.error,
        sent.heldUntilMillis,
        null,
        sent.snoozeMark());
  }

  /** For {@link JobView#snoozed}. */
  public @Nullable Boolean snoozeMark() {
    return (state == State.WAITING && leaseId == SNOOZED) ? true : null;
  }

  /** In UTF-8. */
  public static int errorBytesOf(@Nullable Status status) {
    return status == null ? 0 : ByteBufUtil.utf8Bytes(status.error);
  }

  public boolean isUnfinished() {
    return state == State.WAITING || state == State.LEASED;
  }
}
