package io.tidewater.log.life;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.batch.Awaits;
import org.jspecify.annotations.Nullable;

/** Where one of a shard's records stands. docs/internals/lifecycle.md has the diagram. */
public sealed interface JobState {
  /** A job that still has its payload. Users see no others. */
  sealed interface Whole extends JobState {
    Past past();

    Payload payload();

    Whole with(Payload changed);
  }

  /** A job that is still to be run. An ID has one at most. */
  sealed interface Unfinished extends Whole {}

  /** A record with no payload, which speaks for the ID of a job that has gone. */
  sealed interface StandIn extends JobState {
    long untilMillis();
  }

  /**
   * It may start once it is due. It may even have started, since a lease is recorded only after a
   * second, and most end sooner.
   *
   * @param hold null if it has only its payload's delay, or a backoff that ends when it is due
   * @param isBackInPlace it has fallen due, and stands in its lane at {@link Past#placeMillis}
   */
  record Waiting(
      long dueAtMillis, @Nullable Hold hold, Past past, Payload payload, boolean isBackInPlace)
      implements Unfinished {
    /** The part of a wait that is a snooze or a backoff, which no later payload shortens. */
    public record Hold(long untilMillis, boolean isSnooze) {}

    public Waiting(long dueAtMillis, @Nullable Hold hold, Past past, Payload payload) {
      this(dueAtMillis, hold, past, payload, false);
    }

    /** How a job begins. */
    public static Waiting of(Job job) {
      return new Waiting(job.dueAtMillis(), null, Past.NONE, Payload.first(job.expiresInMillis()));
    }

    /** How a job with no expiry of its own begins. */
    public static Waiting until(long dueAtMillis) {
      return new Waiting(dueAtMillis, null, Past.NONE, Payload.first(null));
    }

    @Override
    public Waiting with(Payload changed) {
      return new Waiting(dueAtMillis, hold, past, changed, isBackInPlace);
    }

    /** A lane offers a job from the time at which it stands there, so none goes back early. */
    public boolean awaitsItsPlace() {
      return past.placeMillis() != null && !isBackInPlace;
    }

    /** Back in its place, if it has one and is due. */
    public Waiting placedAt(long nowMillis) {
      Long place = past.placeMillis();
      return place != null && dueAtMillis <= nowMillis
          ? new Waiting(
              dueAtMillis, hold, past.withPlace(Math.min(place, dueAtMillis)), payload, true)
          : this;
    }

    /** What its expiry counts from. */
    public long fellDueAtMillis() {
      return payload.fellDueAtMillis() != null ? payload.fellDueAtMillis() : dueAtMillis;
    }

    /** When it expires unless it starts, given its policy's expiry. Null if it cannot. */
    public @Nullable Long expiresAtMillis(long policyMillis) {
      long millis = payload.expiresInMillis() != null ? payload.expiresInMillis() : policyMillis;
      return millis == 0 || past.attempts() > 0 || payload.begun()
          ? null
          : fellDueAtMillis() + millis;
    }

    /** If so, only its payload's record tells how much of its wait is that payload's delay. */
    public boolean mayHaveDelayedPayload() {
      // A restored edit has no version, but may have an earlier payload's error.
      return payload.version() != null || hold != null || past.attempts() == 0;
    }

    /** Whether it waits after a failure, and not for a snooze or just its payload's delay. */
    public boolean backsOffAt(long nowMillis) {
      return past.hasFailure()
          && (hold == null
              ? dueAtMillis > nowMillis
              : !hold.isSnooze() && hold.untilMillis() > nowMillis);
    }

    /** Whether it waits out a backoff or a snooze, which only the end of a run begins. */
    public boolean isHeldAt(long nowMillis) {
      return backsOffAt(nowMillis) || (hold != null && hold.untilMillis() > nowMillis);
    }
  }

  /**
   * Other jobs of its order key come first. It is in no lane, but it can expire.
   *
   * @param next how it waits once it has its turn
   * @param isOvertaken a later job of its key may have a turn, from before the key's concurrency
   *     was lowered
   */
  record Blocked(Waiting next, boolean isOvertaken) implements Unfinished {
    @Override
    public Past past() {
      return next.past();
    }

    @Override
    public Payload payload() {
      return next.payload();
    }

    @Override
    public Blocked with(Payload changed) {
      return new Blocked(next.with(changed), isOvertaken);
    }
  }

  /**
   * It is a final job, and some of its parts have not ended. It is in no lane.
   *
   * @param dueAtMillis it does not start before then, however soon they end
   */
  record Awaiting(long dueAtMillis, long timesOutAtMillis, Payload payload) implements Unfinished {
    /** How a final job begins. */
    public static Awaiting of(Job job, Awaits awaits) {
      return new Awaiting(
          job.dueAtMillis(),
          job.enqueuedAtMillis() + awaits.timeoutMillis() + 1,
          Payload.first(job.expiresInMillis()));
    }

    @Override
    public Past past() {
      return Past.NONE;
    }

    @Override
    public Awaiting with(Payload changed) {
      return new Awaiting(dueAtMillis, timesOutAtMillis, changed);
    }
  }

  /**
   * A worker has it, under a lease that is on record.
   *
   * @param rerunAtMillis set if the lease runs an older payload: when the newest is due
   */
  record Leased(
      Lease lease, Renewals renewals, @Nullable Long rerunAtMillis, Past past, Payload payload)
      implements Unfinished {
    @Override
    public Leased with(Payload changed) {
      return new Leased(lease, renewals, rerunAtMillis, past, changed);
    }
  }

  /**
   * A dead letter.
   *
   * @param dueAtMillis only for a salvaged job: when it was due, which its redrive keeps
   * @param lease only for a job that was displaced while it ran, until that run is over
   * @param sequel null while no later job has had its ID
   */
  record Dead(
      Cause cause,
      long diedAtMillis,
      @Nullable Long dueAtMillis,
      @Nullable Lease lease,
      Past past,
      Payload payload,
      @Nullable Sequel sequel)
      implements Whole {
    public Dead {
      past = past.withPlace(null);
    }

    public Dead(
        Cause cause,
        long diedAtMillis,
        @Nullable Long dueAtMillis,
        @Nullable Lease lease,
        Past past,
        Payload payload) {
      this(cause, diedAtMillis, dueAtMillis, lease, past, payload, null);
    }

    /** For a death that is no failure of the job's. It keeps its attempts. */
    public static Dead of(Whole job, Cause cause, String error, long nowMillis) {
      Long dueAt = cause == Cause.SALVAGED ? dueAtMillisOf(job) : null;
      Lease lease = cause == Cause.DISPLACED ? job.lease() : null;
      return new Dead(
          cause,
          nowMillis,
          dueAt,
          lease,
          job.past().withError(error),
          job.payload().withClockReset());
    }

    private static @Nullable Long dueAtMillisOf(Whole job) {
      return switch (job) {
        case Waiting waiting -> Long.valueOf(waiting.dueAtMillis());
        case Blocked blocked -> Long.valueOf(blocked.next().dueAtMillis());
        case Awaiting awaiting -> Long.valueOf(awaiting.dueAtMillis());
        case Leased leased -> leased.rerunAtMillis();
        case Dead dead -> dead.dueAtMillis();
      };
    }

    @Override
    public Dead with(Payload changed) {
      return new Dead(cause, diedAtMillis, dueAtMillis, lease, past, changed, sequel);
    }

    public Dead followedBy(@Nullable Sequel later) {
      return new Dead(cause, diedAtMillis, dueAtMillis, lease, past, payload, later);
    }

    Dead under(@Nullable Lease open) {
      return new Dead(cause, diedAtMillis, dueAtMillis, open, past, payload, sequel);
    }

    /** Until when it holds its ID, under a policy that remembers IDs for so long. */
    public long holdsIdUntilMillis(long rememberMillis) {
      return rememberMillis > 0 && cause != Cause.SALVAGED && sequel == null
          ? diedAtMillis + rememberMillis
          : 0;
    }
  }

  /**
   * It was removed while a worker may be running it. Its ID is free and users no longer see it, but
   * it fills its slot of a concurrency until that run is over.
   *
   * @param lease null until its dispatcher has said whether it had started
   * @param freesKey it has left the line of its order key. From cluster format 6
   */
  record Ending(@Nullable Lease lease, boolean freesKey) implements JobState {
    public Ending(@Nullable Lease lease) {
      this(lease, false);
    }

    /** From when it can go, if no dispatcher has it. */
    public long overAtMillis() {
      return lease == null ? 0 : lease.overAtMillis();
    }
  }

  /**
   * It was a part, and has gone for all that users can tell. Its batch has yet to confirm its end.
   */
  record Owing() implements JobState {}

  /** It holds the ID, so that an enqueue is a duplicate. */
  record Remembered(long untilMillis, After after) implements StandIn {
    /**
     * The end of an outbox row's receipt while that row may exist. It is among the times that a
     * restore accepts. From cluster format 8.
     */
    public static final long UNTIL_RELEASED = 1L << 47;

    /** What became of the job. Cluster format 4, backups, salvages and SQS moves do not say. */
    public enum After {
      UNKNOWN,
      COMPLETION,
      DELETION
    }
  }

  /** A cancellation has freed the ID, which older dead letters would otherwise hold. */
  record Freed(long untilMillis) implements StandIn {}

  /**
   * No job, but the {@linkplain Payload#version newest payload} of one, with which it goes. A block
   * of a large batch is stored likewise.
   */
  record LaterPayload() implements JobState {}

  /** How it waits, or will once it has its turn. */
  default @Nullable Waiting asWaiting() {
    return this instanceof Blocked job ? job.next() : this instanceof Waiting job ? job : null;
  }

  /** The lease on record, which fills a slot. */
  default @Nullable Lease lease() {
    return null;
  }
}
