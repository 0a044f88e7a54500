package io.tidewater.protocol;

import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.wire.Extension;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A job and where it stands.
 *
 * @param attempts how many have been charged, a recorded lease included
 * @param atMillis when it is due, its recorded lease ends, it times out, died or finished, or its
 *     ID is forgotten
 * @param heldUntilMillis only for a restore: the end of a snooze or a backoff, which the delay of a
 *     later payload may outlast; or when a salvaged dead letter was due
 * @param expiresFromMillis only for a restore: what its expiry counts from, if not {@code atMillis}
 * @param snoozed only for a restore: true if its wait is no backoff, though it may have failed
 * @param cause why a dead letter died. Earlier releases and their backups do not say
 * @param behind set if other jobs of its order key come first. In a look-up it is the ID of the
 *     first of them, and elsewhere empty
 * @param end set if it has finished. Its payload and headers are then gone
 * @param sequel only for a restore: what has followed a dead letter, if anything has
 * @param placeMillis only for a restore: where it stood in its lane before a run that was given up
 *     or lost, or is still going
 * @param facts only for a restore
 */
public record JobView(
    JobKey key,
    Job job,
    State state,
    int attempts,
    long atMillis,
    String lastError,
    @Extension(value = 122, advisory = true) @Nullable Long heldUntilMillis,
    @Extension(value = 203, advisory = true) @Nullable Long expiresFromMillis,
    @Extension(value = 262, advisory = true) @Nullable Boolean snoozed,
    @Extension(value = 422, advisory = true) @Nullable Cause cause,
    @Extension(value = 707, advisory = true) @Nullable String behind,
    @Extension(853) @Nullable End end,
    @Extension(value = 1300, advisory = true) @Nullable Sequel sequel,
    @Extension(value = 2113, advisory = true) @Nullable Long placeMillis,
    @Extension(5614) @Nullable BatchFacts facts) {
  /**
   * What is known of a finished job's end, besides its time.
   *
   * @param run null if it was cancelled, or its outcome went straight to its shard, as when its
   *     dispatcher was lost
   */
  public record End(long keptUntilMillis, @Nullable LastRun run, byte @Nullable [] result) {}

  /** A part that has gone, of which only the end is of any use. */
  public static JobView ofDebt(JobKey key, Job part, @Nullable PartEnd end) {
    long at = part.enqueuedAtMillis();
    Job name = new Job(part.id(), part.queue(), part.type(), at, at, Map.of(), new byte[0]);
    return new JobView(key, name, State.REMEMBERED, 0, 0, "").with(BatchFacts.NONE.owing(end));
  }

  /** A job that is {@code COMPLETED} or {@code CANCELLED}. */
  public static JobView finished(
      JobKey key, Job job, State state, int attempts, long atMillis, String lastError, End end) {
    return new JobView(
        key, job, state, attempts, atMillis, lastError, null, null, null, null, null, end, null,
        null, null);
  }

  public JobView(JobKey key, Job job, State state, int attempts, long atMillis, String lastError) {
    this(
        key, job, state, attempts, atMillis, lastError, null, null, null, null, null, null, null,
        null, null);
  }

  public JobView withJob(Job changed) {
    return new JobView(
        key,
        changed,
        state,
        attempts,
        atMillis,
        lastError,
        heldUntilMillis,
        expiresFromMillis,
        snoozed,
        cause,
        behind,
        end,
        sequel,
        placeMillis,
        facts);
  }

  public JobView withState(State shown) {
    return new JobView(
        key,
        job,
        shown,
        attempts,
        atMillis,
        lastError,
        heldUntilMillis,
        expiresFromMillis,
        snoozed,
        cause,
        behind,
        end,
        sequel,
        placeMillis,
        facts);
  }

  public JobView withLastError(String error) {
    return new JobView(
        key,
        job,
        state,
        attempts,
        atMillis,
        error,
        heldUntilMillis,
        expiresFromMillis,
        snoozed,
        cause,
        behind,
        end,
        sequel,
        placeMillis,
        facts);
  }

  public JobView withSequel(Sequel later) {
    return new JobView(
        key,
        job,
        state,
        attempts,
        atMillis,
        lastError,
        heldUntilMillis,
        expiresFromMillis,
        snoozed,
        cause,
        behind,
        end,
        later,
        placeMillis,
        facts);
  }

  public JobView withCause(Cause why) {
    return new JobView(
        key,
        job,
        state,
        attempts,
        atMillis,
        lastError,
        heldUntilMillis,
        expiresFromMillis,
        snoozed,
        why,
        behind,
        end,
        sequel,
        placeMillis,
        facts);
  }

  public JobView with(@Nullable BatchFacts changed) {
    return new JobView(
        key,
        job,
        state,
        attempts,
        atMillis,
        lastError,
        heldUntilMillis,
        expiresFromMillis,
        snoozed,
        cause,
        behind,
        end,
        sequel,
        placeMillis,
        changed);
  }

  public JobView blockedBehind(String id) {
    return new JobView(
        key,
        job,
        state,
        attempts,
        atMillis,
        lastError,
        heldUntilMillis,
        expiresFromMillis,
        snoozed,
        cause,
        id,
        end,
        sequel,
        placeMillis,
        facts);
  }

  /** Whether it is unfinished or dead, and not just what a finished job has left. */
  public boolean isWhole() {
    return end == null && state != State.REMEMBERED;
  }

  /** Whether it is unfinished, and has an order key. */
  public boolean isInLine() {
    return OrderedId.isOne(job.id())
        && switch (state) {
          case WAITING, DELAYED, DISPATCHED, LEASED -> true;
          case AWAITING, DEAD, REMEMBERED, COMPLETED, CANCELLED -> false;
        };
  }

  /** Whether it waits for its turn among the jobs of its order key, whatever its state says. */
  public boolean isBlocked() {
    return behind != null;
  }

  /** How a dead letter's ID has passed on. From cluster format 6. */
  public enum Sequel {
    /** The letter no longer holds the ID. */
    ANOTHER_JOB,
    /** By {@code run_again}, so the letter's payload never starts again either. */
    REPLACEMENT,
    /**
     * SQS has deleted its queue, or a merge has brought it. The letter holds no ID, but may still
     * be that ID's latest job.
     */
    ID_FREED,
    /**
     * A merge has brought it from a backup that does not say whether its payload was replaced. It
     * is otherwise like {@link #ID_FREED}. From cluster format 8.
     */
    UNKNOWN;

    /** Whether a later job is known to have had the ID. */
    public boolean isLaterJob() {
      return this == ANOTHER_JOB || this == REPLACEMENT;
    }
  }

  /** Why a job became a dead letter. */
  public enum Cause {
    /** It used up its attempts, or failed permanently. */
    FAILED,
    /** It did not start in time. */
    EXPIRED,
    /** A restore or a salvage met another unfinished job with its ID. */
    DISPLACED,
    /**
     * It was read from files that had been given up, or merged from a backup, and may have finished
     * since.
     */
    SALVAGED,
    /** It is a final job, and some of its parts failed or did not end in time. */
    PARTS
  }

  /** A job in its first second of running still shows as {@code DISPATCHED}. */
  public enum State {
    WAITING,
    DELAYED,
    DISPATCHED,
    LEASED,
    DEAD,
    REMEMBERED,
    COMPLETED,
    CANCELLED,
    AWAITING
  }
}
