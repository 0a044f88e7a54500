package io.tidewater.protocol;

import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * The answer for one job.
 *
 * @param queue the existing job's, for a duplicate; else empty
 * @param type the existing job's, for a duplicate; else empty
 * @param message why the job was not saved; else empty
 * @param sequence for a job with an order key that was saved just now, its {@link Job#sequence}. A
 *     repeat gets one that is no lower
 * @param messageId for an {@link SqsMessage} that repeats another, the header {@link
 *     SqsMessage#ID_HEADER} of that one, or empty if it has none. The sequence is then that one's
 *     too
 * @param batch the handle, if the job has parts and so does the one that holds its ID
 */
public record EnqueueResult(
    Status status,
    String queue,
    String type,
    String message,
    @Extension(value = 704, advisory = true) @Nullable Long sequence,
    @Extension(1602) @Nullable String messageId,
    @Extension(value = 5613, advisory = true) @Nullable String batch) {
  public static final EnqueueResult SAVED = new EnqueueResult(Status.SAVED, "", "", "");

  public EnqueueResult(Status status, String queue, String type, String message) {
    this(status, queue, type, message, null, null, null);
  }

  public EnqueueResult named(SqsMessage.Name name) {
    return new EnqueueResult(status, queue, type, message, name.sequence(), name.id(), batch);
  }

  public EnqueueResult withBatch(@Nullable BatchHandle handle) {
    return handle == null
        ? this
        : new EnqueueResult(status, queue, type, message, sequence, messageId, handle.toString());
  }

  /** Unless it has one. */
  public EnqueueResult withSequence(long number) {
    return sequence == null && (status == Status.SAVED || status == Status.DUPLICATE)
        ? new EnqueueResult(status, queue, type, message, number, messageId, batch)
        : this;
  }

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
