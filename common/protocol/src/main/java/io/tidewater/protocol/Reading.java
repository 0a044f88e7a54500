package io.tidewater.protocol;

import io.tidewater.protocol.NodeStats.Cause;

/**
 * What some nodes see of a type, or under the type {@code *} of a queue. {@link History} is made of
 * these. Rates are jobs a second.
 *
 * @param leased by the log's count, and {@code running} by the dispatchers'
 */
public record Reading(
    TypeName name,
    long unfinished,
    long delayed,
    long leased,
    long running,
    long buffered,
    long oldestAgeMillis,
    long meanRunMicros,
    Cause cause,
    double enqueued,
    double completed,
    double failed) {
  /** A type is behind once a job has been due for longer. */
  public static final long BEHIND_MILLIS = 1_000;

  public static Reading none(TypeName name) {
    return new Reading(name, 0, 0, 0, 0, 0, 0, 0, Cause.NONE, 0, 0, 0);
  }

  public Reading plus(Reading other) {
    return new Reading(
        name,
        unfinished + other.unfinished,
        delayed + other.delayed,
        leased + other.leased,
        running + other.running,
        buffered + other.buffered,
        Math.max(oldestAgeMillis, other.oldestAgeMillis),
        Math.max(meanRunMicros, other.meanRunMicros),
        view().combinedWith(other.view()),
        enqueued + other.enqueued,
        completed + other.completed,
        failed + other.failed);
  }

  private Cause.View view() {
    return new Cause.View(cause, buffered, running);
  }

  public Reading withCause(Cause other) {
    return other == cause ? this : Records.with(Reading.class, this, "cause", other);
  }

  public boolean isOfQueue() {
    return name.type().equals(TypeName.ANY);
  }

  /** A dispatcher lacks the leases that outlived another, and the log those of the last second. */
  public long started() {
    return Math.max(running, leased);
  }

  public long waiting() {
    return Math.max(buffered, unfinished - Math.max(0, delayed) - started());
  }

  public boolean failsOrHangs() {
    return cause == Cause.FAILING || cause == Cause.HUNG;
  }

  public boolean isInTrouble() {
    return failsOrHangs() || (oldestAgeMillis > BEHIND_MILLIS && waiting() > 0);
  }
}
