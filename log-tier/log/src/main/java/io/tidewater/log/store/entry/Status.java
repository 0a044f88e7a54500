package io.tidewater.log.store.entry;

import io.netty.buffer.ByteBufUtil;
import io.tidewater.log.life.Edits;
import io.tidewater.log.life.JobState;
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
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Waiting.Hold;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.log.life.Lease;
import io.tidewater.log.life.Past;
import io.tidewater.log.life.Payload;
import io.tidewater.log.life.Renewals;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.wire.Extension;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link JobState}. A job that was never delayed, failed or long leased has
 * none. The store files it by its {@code kind} and {@code atMillis}. The other components mean
 * different things in different states, as docs/internals/formats.md lists, so only this class
 * reads them.
 *
 * @param atMillis when it is due (or first was, if it is back in its place), its lease is over, it
 *     died, or its ID is forgotten
 * @param forBackups from cluster format 8
 */
public record Status(
    Kind kind,
    int attempts,
    long atMillis,
    long leaseId,
    String error,
    @Extension(50) @Nullable Integer sharedLosses,
    @Extension(88) @Nullable Long expiresInMillis,
    @Extension(89) @Nullable Version version,
    @Extension(92) @Nullable Long fellDueAtMillis,
    @Extension(120) @Nullable Long heldUntilMillis,
    @Extension(154) @Nullable Long leaseMillis,
    @Extension(420) @Nullable Cause cause,
    @Extension(421) @Nullable After after,
    @Extension(424) @Nullable Lease leaseOfDead,
    @Extension(830) @Nullable Place place,
    @Extension(1301) @Nullable Sequel sequel,
    @Extension(4203) @Nullable Renewals renewals,
    @Extension(5616) @Nullable Edits edits,
    @Extension(5617) @Nullable BatchFacts batchFacts,
    @Extension(7201) @Nullable ForBackups forBackups) {
  /**
   * {@code REMEMBERED} is a stand-in or a later payload, and {@code ENDING} may be {@link Owing}. A
   * job that is {@code BLOCKED_AGAIN} is {@linkplain Blocked#isOvertaken overtaken}.
   */
  public enum Kind {
    WAITING,
    LEASED,
    DEAD,
    REMEMBERED,
    ENDING,
    BLOCKED,
    BLOCKED_AGAIN,
    AWAITING
  }

  /** {@code freesFirst} takes the job's own record out of its queue's quota. */
  record Version(
      long sequence,
      long rerunAtMillis,
      @Extension(1302) @Nullable Boolean freesFirst,
      @Extension(1307) @Nullable Lineage lineage) {}

  /** {@code dueAtMillis} is null until the job is back there. */
  record Place(long millis, @Nullable Long dueAtMillis) {}

  /** A backup may give any number as a time, and sums of times must not overflow. */
  static final long MILLIS_MAX = 1L << 48;

  // In place of a lease's ID.
  private static final long NO_LEASE = 0;
  private static final long SNOOZED = -1;
  private static final long SALVAGED = -2;
  private static final long NO_RUN = -3;
  private static final long TALLIED_APART = 1;

  // In place of a time.
  private static final long BEGUN = Long.MAX_VALUE / 2;
  private static final long FOR_EVER = Long.MAX_VALUE;

  // In place of an error.
  private static final String FREED = "cancelled";
  private static final String FREES_KEY = "purged";

  private static final Status OWING =
      new Status(
          Kind.ENDING,
          0,
          0,
          NO_RUN,
          "",
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null);

  public static Status of(JobState state) {
    return switch (state) {
      case Waiting job -> of(job, Kind.WAITING);
      case Blocked job -> of(job.next(), job.isOvertaken() ? Kind.BLOCKED_AGAIN : Kind.BLOCKED);
      case Leased job -> of(job, Kind.LEASED, job.lease().overAtMillis(), null);
      case Dead job -> of(job, Kind.DEAD, job.diedAtMillis(), job.dueAtMillis());
      case Ending job -> ofEnding(job);
      case Awaiting job -> of(job, Kind.AWAITING, job.timesOutAtMillis(), job.dueAtMillis());
      case Owing _ -> OWING;
      case StandIn standIn -> ofStandIn(standIn, null);
      case LaterPayload _ -> bare(Kind.REMEMBERED, 0, FOR_EVER, "", null, null);
    };
  }

  /** For a new record. A stand-in's due time is copied, so that finding it takes no read. */
  public static Status of(JobState state, Job record) {
    return state instanceof StandIn standIn && record.dueAtMillis() > record.enqueuedAtMillis()
        ? ofStandIn(standIn, record.dueAtMillis())
        : of(state);
  }

  private static Status of(Waiting job, Kind kind) {
    return of(job, kind, job.dueAtMillis(), job.hold() == null ? null : job.hold().untilMillis());
  }

  private static Status of(Whole job, Kind kind, long atMillis, @Nullable Long heldUntilMillis) {
    Past past = job.past();
    Payload payload = job.payload();
    Lease lease = job.lease();
    long rerunAt = job instanceof Leased leased ? orZero(leased.rerunAtMillis()) : 0;
    Long dueAt = job instanceof Waiting waiting && waiting.isBackInPlace() ? atMillis : null;
    Place place = past.placeMillis() == null ? null : new Place(past.placeMillis(), dueAt);
    return new Status(
        kind,
        past.attempts(),
        place != null && dueAt != null ? place.millis() : atMillis,
        leaseIdOf(job),
        past.error(),
        past.losses() == 0 ? null : past.losses(),
        payload.expiresInMillis(),
        payload.version() == null ? null : new Version(payload.version(), rerunAt, null, null),
        expiryClockOf(payload),
        heldUntilMillis,
        lease == null ? null : lease.lengthMillis(),
        job instanceof Dead dead ? dead.cause() : null,
        null,
        job instanceof Dead ? lease : null,
        place,
        job instanceof Dead dead ? dead.sequel() : null,
        job instanceof Leased leased && !leased.renewals().equals(Renewals.NONE)
            ? leased.renewals()
            : null,
        payload.edits(),
        null,
        null);
  }

  private static long leaseIdOf(Whole job) {
    return switch (job) {
      case Leased leased -> leased.lease().id();
      case Waiting waiting when waiting.hold() != null && waiting.hold().isSnooze() -> SNOOZED;
      case Dead dead when dead.cause() == Cause.SALVAGED -> SALVAGED;
      case Waiting _, Blocked _, Awaiting _, Dead _ -> orZero(job.past().failedLeaseId());
    };
  }

  private static Status ofEnding(Ending job) {
    Lease lease = job.lease();
    long id = lease == null ? NO_LEASE : lease.id();
    Long length = lease == null ? null : lease.lengthMillis();
    long at = job.overAtMillis();
    return new Status(
        Kind.ENDING,
        0,
        at,
        id,
        job.freesKey() ? FREES_KEY : "",
        null,
        null,
        null,
        null,
        null,
        length,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  private static Status ofStandIn(StandIn standIn, @Nullable Long dueAtMillis) {
    return new Status(
        Kind.REMEMBERED,
        0,
        standIn.untilMillis(),
        // A producer decides how long a receipt stays open, so its queue's quota must bound those.
        standIn.untilMillis() == Remembered.UNTIL_RELEASED ? 0 : TALLIED_APART,
        standIn instanceof Freed ? FREED : "",
        null,
        null,
        null,
        dueAtMillis,
        null,
        null,
        null,
        standIn instanceof Remembered remembered ? remembered.after() : null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  private static Status bare(
      Kind kind, int attempts, long at, String error, @Nullable Long clock, @Nullable Cause cause) {
    return new Status(
        kind, attempts, at, NO_LEASE, error, null, null, null, clock, null, null, cause, null, null,
        null, null, null, null, null, null);
  }

  /** That of a new job which is due after it was enqueued. Any other starts with none. */
  public static @Nullable Status ifDelayed(long enqueuedAtMillis, long dueAtMillis) {
    return dueAtMillis > enqueuedAtMillis
        ? bare(Kind.WAITING, 0, dueAtMillis, "", null, null)
        : null;
  }

  /** That of a new job which only waits for its turn. The index keeps just a bit for it. */
  public static Status justBlocked(long enqueuedAtMillis) {
    return bare(Kind.BLOCKED, 0, enqueuedAtMillis, "", null, null);
  }

  /** From cluster format 6, since earlier sums count a replaced first payload. */
  public Status freeingFirstPayload() {
    return version == null
        ? this
        : new Status(
            kind,
            attempts,
            atMillis,
            leaseId,
            error,
            sharedLosses,
            expiresInMillis,
            new Version(version.sequence(), version.rerunAtMillis(), true, null),
            fellDueAtMillis,
            heldUntilMillis,
            leaseMillis,
            cause,
            after,
            leaseOfDead,
            place,
            sequel,
            renewals,
            edits,
            batchFacts,
            forBackups);
  }

  public BatchFacts facts() {
    return batchFacts != null ? batchFacts : BatchFacts.NONE;
  }

  public Status with(BatchFacts facts) {
    return facts.equals(facts())
        ? this
        : new Status(
            kind,
            attempts,
            atMillis,
            leaseId,
            error,
            sharedLosses,
            expiresInMillis,
            version,
            fellDueAtMillis,
            heldUntilMillis,
            leaseMillis,
            cause,
            after,
            leaseOfDead,
            place,
            sequel,
            renewals,
            edits,
            facts.equals(BatchFacts.NONE) ? null : facts,
            forBackups);
  }

  public Status keeping(@Nullable ForBackups kept) {
    return new Status(
        kind,
        attempts,
        atMillis,
        leaseId,
        error,
        sharedLosses,
        expiresInMillis,
        version,
        fellDueAtMillis,
        heldUntilMillis,
        leaseMillis,
        cause,
        after,
        leaseOfDead,
        place,
        sequel,
        renewals,
        edits,
        batchFacts,
        kept);
  }

  /** Whether the record has been removed for all but the backups that have yet to read it. */
  public boolean isOnlyForBackups() {
    return forBackups != null && forBackups.isRemoved();
  }

  /** Whether a part's batch has yet to confirm its end. */
  public boolean owes() {
    return batchFacts != null && batchFacts.owed() != null;
  }

  public JobState state() {
    return switch (kind) {
      case WAITING -> waiting();
      case BLOCKED, BLOCKED_AGAIN -> new Blocked(waiting(), kind == Kind.BLOCKED_AGAIN);
      case LEASED -> {
        Long rerunAt = version == null ? null : nullIfZero(version.rerunAtMillis());
        yield new Leased(
            lease(),
            Objects.requireNonNullElse(renewals, Renewals.NONE),
            rerunAt,
            past(),
            payload());
      }
      case DEAD ->
          new Dead(
              cause != null ? cause : causeInFormatFour(),
              atMillis,
              heldUntilMillis,
              leaseOfDead,
              past(),
              payload(),
              sequel);
      case AWAITING -> new Awaiting(orZero(heldUntilMillis), atMillis, payload());
      case ENDING ->
          leaseId == NO_RUN
              ? new Owing()
              : new Ending(leaseId == NO_LEASE ? null : lease(), error.equals(FREES_KEY));
      case REMEMBERED -> {
        if (atMillis == FOR_EVER) {
          yield new LaterPayload();
        }
        yield error.equals(FREED)
            ? new Freed(atMillis)
            : new Remembered(atMillis, Objects.requireNonNullElse(after, After.UNKNOWN));
      }
    };
  }

  private Waiting waiting() {
    return new Waiting(dueAtMillis(), hold(), past(), payload(), isBackInPlace());
  }

  /** What {@code atMillis} was before the job went back to its place. */
  long dueAtMillis() {
    return place != null && place.dueAtMillis() != null ? place.dueAtMillis() : atMillis;
  }

  boolean isBackInPlace() {
    return place != null && place.dueAtMillis() != null;
  }

  private @Nullable Hold hold() {
    return heldUntilMillis == null && leaseId != SNOOZED
        ? null
        : new Hold(Objects.requireNonNullElse(heldUntilMillis, atMillis), leaseId == SNOOZED);
  }

  private Lease lease() {
    return new Lease(leaseId, atMillis - Lease.GRACE_MILLIS, leaseMillis);
  }

  private Past past() {
    boolean isFailures = kind != Kind.LEASED && leaseId != SNOOZED && leaseId != SALVAGED;
    Long failedLeaseId = isFailures ? nullIfZero(leaseId) : null;
    return new Past(
        attempts,
        Objects.requireNonNullElse(sharedLosses, 0),
        error,
        failedLeaseId,
        place == null ? null : place.millis());
  }

  private Payload payload() {
    boolean begun = fellDueAtMillis != null && fellDueAtMillis == BEGUN;
    return new Payload(versionSequence(), expiresInMillis, fellDueAtMillis, begun, edits);
  }

  /** A worker's error comes with its lease, and any other is the shard's own. */
  private Cause causeInFormatFour() {
    if (leaseId != NO_LEASE) {
      return leaseId == SALVAGED ? Cause.SALVAGED : Cause.FAILED;
    }
    if (attempts == 0 && error.equals("expired")) {
      return Cause.EXPIRED;
    }
    return error.startsWith("displaced: ") ? Cause.DISPLACED : Cause.FAILED;
  }

  /** A payload's clock as one number, which is how backups and dispatchers get it too. */
  public static @Nullable Long expiryClockOf(Payload payload) {
    return payload.begun() ? Long.valueOf(BEGUN) : payload.fellDueAtMillis();
  }

  /** A job travels to another shard or cluster in these same components. */
  JobView toView(JobKey key, Job job) {
    if (isBlocked()) {
      return of(waiting()).toView(key, job);
    }
    return new JobView(
        key,
        job,
        JobView.State.valueOf(kind.name()),
        attempts,
        kind == Kind.LEASED ? lease().endsAtMillis() : dueAtMillis(),
        error,
        heldUntilMillis,
        kind == Kind.WAITING && attempts == 0 ? fellDueAtMillis : null,
        leaseId == SNOOZED ? true : null,
        leaseId == SALVAGED ? Cause.SALVAGED : cause,
        null,
        null,
        sequel,
        place == null ? null : place.millis(),
        batchFacts);
  }

  /** Without its hold. Its lease is void, but it waits for that to end. */
  static Status ofView(JobView view) {
    Kind kind =
        switch (view.state()) {
          case WAITING, DELAYED, DISPATCHED, LEASED -> Kind.WAITING;
          case AWAITING -> Kind.AWAITING;
          case DEAD -> Kind.DEAD;
          case REMEMBERED -> Kind.REMEMBERED;
          case COMPLETED, CANCELLED ->
              throw new IllegalArgumentException("a finished job has no status");
        };
    Long clock = view.expiresFromMillis();
    if (clock != null && clock != BEGUN) {
      clock = Math.clamp(clock, 0, MILLIS_MAX);
    }
    return bare(kind, view.attempts(), view.atMillis(), view.lastError(), clock, view.cause());
  }

  public boolean isUnfinished() {
    return isInLane() || isBlocked() || kind == Kind.AWAITING;
  }

  /** Whether the relay is to find it by its time. */
  public boolean isInLane() {
    return kind == Kind.WAITING || kind == Kind.LEASED;
  }

  public boolean isBlocked() {
    return kind == Kind.BLOCKED || kind == Kind.BLOCKED_AGAIN;
  }

  /**
   * Whether a job with an order key has a place in its line, which it never regains. Such a job
   * cannot run without a lease on record.
   */
  public boolean keepsPlace() {
    return isUnfinished()
        || leaseOfDead != null
        || (kind == Kind.ENDING && mayRunOn() && leaseId != NO_LEASE && !error.equals(FREES_KEY));
  }

  /** Whether it is neither unfinished nor dead. The index files all such as remembered. */
  public boolean isNoJob() {
    return kind == Kind.REMEMBERED || kind == Kind.ENDING;
  }

  /** Whether the job has ended, and its handler may not have. */
  public boolean mayRunOn() {
    return (kind == Kind.ENDING && leaseId != NO_RUN) || leaseOfDead != null;
  }

  /** Whether a new leader must find it in order to change it in time, whatever the policies say. */
  public boolean hasOwnDeadline() {
    return mayRunOn()
        || owes()
        || isOnlyForBackups()
        || kind == Kind.AWAITING
        || (kind == Kind.WAITING && place != null && !isBackInPlace())
        || ((kind == Kind.WAITING || isBlocked()) && attempts == 0 && expiresInMillis != null);
  }

  /**
   * Stand-ins from before cluster format 4 are not, as the sums that were stored then lack them.
   */
  public boolean isFreeOfQueueQuota() {
    return kind == Kind.ENDING
        || (kind == Kind.REMEMBERED && leaseId == TALLIED_APART)
        || (version != null && version.freesFirst() != null);
  }

  /** See {@link Payload#version}. */
  public @Nullable Long versionSequence() {
    return version == null ? null : version.sequence();
  }

  /** Only release 0.4.0 gave a status a lineage. */
  static int lineageBytesOf(@Nullable Status status) {
    Lineage lineage = status == null || status.version == null ? null : status.version.lineage();
    return lineage == null ? 0 : 40 + 20 * lineage.editedAtMillis().size();
  }

  /** The due time of a stand-in's record, if that is later than its enqueue. */
  public @Nullable Long standInDueAtMillis() {
    return kind == Kind.REMEMBERED ? fellDueAtMillis : null;
  }

  /** What it has besides a fixed size: its error in UTF-8, its bitmaps and what backups need. */
  public static int errorBytesOf(@Nullable Status status) {
    return status == null
        ? 0
        : ByteBufUtil.utf8Bytes(status.error)
            + (status.batchFacts == null ? 0 : status.batchFacts.bytes())
            + (status.forBackups == null ? 0 : status.forBackups.bytes());
  }

  public int errorChars() {
    return error.length();
  }

  private static long orZero(@Nullable Long value) {
    return value == null ? 0 : value;
  }

  private static @Nullable Long nullIfZero(long value) {
    return value == 0 ? null : value;
  }

  public boolean isSalvaged() {
    return kind == Kind.DEAD && leaseId == SALVAGED;
  }
}
