package io.tidewater.protocol;

/**
 * The answer for one job.
 *
 * @param queue the existing job's, for a duplicate; else empty
 * @param type the existing job's, for a duplicate; else empty
 * @param message why the job was not saved; else empty
 */
public record EnqueueResult(Status status, String queue, String type, String message) {
  public static final EnqueueResult SAVED = new EnqueueResult(Status.SAVED, "", "", "");

  /** The first two mean saved, the next two not saved. */
  public enum Status {
    SAVED,
    DUPLICATE,
    QUOTA_EXHAUSTED,
    INVALID,
    UNKNOWN,
    /** Not saved either: the token has no right on its queue. */
    FORBIDDEN
  }

  public static EnqueueResult duplicateOf(String queue, String type) {
    return new EnqueueResult(Status.DUPLICATE, queue, type, "");
  }

  public static EnqueueResult failed(Status status, String message) {
    return new EnqueueResult(status, "", "", message);
  }
}
