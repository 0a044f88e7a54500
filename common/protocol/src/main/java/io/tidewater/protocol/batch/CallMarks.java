package io.tidewater.protocol.batch;

import org.jspecify.annotations.Nullable;

/**
 * What a batch keeps from one roll call of its parts to the next. From cluster format 8.
 *
 * @param calledAsOfMillis the latest recovery of the cluster since which all its parts have been
 *     called: 0 for none, or {@link #UNCALLED}
 * @param excusedMillis failures up to this time do not kill the job, as it has died of them before
 * @param diedOfFailures it is a dead letter for that reason
 * @param purgedAtMillis when it last heard that a purge which selects the job had taken a part. It
 *     is 0 if none has, and again once no part is cancelled
 * @param missingSinceMillis since when only parts that have left no trace are awaited; else 0
 */
public record CallMarks(
    long calledAsOfMillis,
    @Nullable Long excusedMillis,
    boolean diedOfFailures,
    long purgedAtMillis,
    Loss loss,
    long missingSinceMillis) {
  /** The job has been redriven or imported, and all its parts are yet to be called. */
  public static final long UNCALLED = -1;

  public static final CallMarks NONE = new CallMarks(0, null, false, 0, Loss.NONE, 0);

  /** Whether a part that has left no trace may have ended. */
  public enum Loss {
    /** It has yet to be sent. */
    NONE,
    /** A recovery may have lost its end. */
    POSSIBLE,
    /** The job has died of that. */
    DECLARED,
    /** It has been redriven since, and goes on without such parts. */
    WAIVED
  }

  public CallMarks calledAsOf(long millis) {
    return new CallMarks(
        millis, excusedMillis, diedOfFailures, purgedAtMillis, loss, missingSinceMillis);
  }

  public CallMarks diedOfFailuresThrough(long millis) {
    return new CallMarks(calledAsOfMillis, millis, true, purgedAtMillis, loss, missingSinceMillis);
  }

  public CallMarks purgedAt(long millis) {
    return new CallMarks(
        calledAsOfMillis, excusedMillis, diedOfFailures, millis, loss, missingSinceMillis);
  }

  public CallMarks with(Loss changed) {
    return new CallMarks(
        calledAsOfMillis,
        excusedMillis,
        diedOfFailures,
        purgedAtMillis,
        changed,
        missingSinceMillis);
  }

  public CallMarks missingSince(long millis) {
    return new CallMarks(
        calledAsOfMillis, excusedMillis, diedOfFailures, purgedAtMillis, loss, millis);
  }
}
