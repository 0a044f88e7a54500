package io.tidewater.client;

import io.tidewater.client.core.Failure;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.EnqueueResult;
import org.jspecify.annotations.Nullable;

/**
 * What became of one enqueue.
 *
 * @param id the job's, generated if it had none
 * @param queue the existing job's, for a duplicate; else empty
 * @param type the existing job's, for a duplicate; else empty
 * @param code as {@link TidewaterException#code}; empty if the job is saved
 * @param message why the job is not known to be saved; else empty
 * @param sequence as {@link EnqueueResult#sequence}
 * @param messageId as {@link EnqueueResult#messageId}, and so null unless a gateway asked
 * @param batch the handle of a job with parts. A duplicate has that of the existing job, if any
 */
public record Receipt(
    String id,
    Status status,
    String queue,
    String type,
    String code,
    String message,
    @Nullable Long sequence,
    @Nullable String messageId,
    @Nullable String batch) {
  public Receipt(
      String id,
      Status status,
      String queue,
      String type,
      String code,
      String message,
      @Nullable Long sequence) {
    this(id, status, queue, type, code, message, sequence, null, null);
  }

  public Receipt(String id, Status status, String queue, String type, String code, String message) {
    this(id, status, queue, type, code, message, null);
  }

  /** Done, done before, not done, or not known. */
  public enum Status {
    SAVED,
    /** An unfinished job has this ID, so no second one was made. */
    DUPLICATE,
    NOT_SAVED,
    /** The job may be saved. Enqueue it again with the same ID. */
    UNKNOWN
  }

  public boolean isSaved() {
    return status == Status.SAVED || status == Status.DUPLICATE;
  }

  /** Returns this if the job is saved, and otherwise throws a {@link TidewaterException}. */
  public Receipt orThrow() {
    return switch (status) {
      case SAVED, DUPLICATE -> this;
      case NOT_SAVED -> throw new TidewaterException.NotDone(code, message);
      case UNKNOWN -> throw new TidewaterException.Unknown(code, message, id);
    };
  }

  /** In the terms of the wire, where a job that could not be sent counts as unknown. */
  public EnqueueResult result() {
    return new EnqueueResult(wireStatus(), queue, type, message, null, null, batch);
  }

  private EnqueueResult.Status wireStatus() {
    return switch (status) {
      case SAVED -> EnqueueResult.Status.SAVED;
      case DUPLICATE -> EnqueueResult.Status.DUPLICATE;
      case UNKNOWN -> EnqueueResult.Status.UNKNOWN;
      case NOT_SAVED ->
          switch (code) {
            case Failure.QUOTA_EXHAUSTED -> EnqueueResult.Status.QUOTA_EXHAUSTED;
            case Failure.UNAVAILABLE, Failure.CLOSED -> EnqueueResult.Status.UNKNOWN;
            default ->
                Closure.hasCode(code) ? EnqueueResult.Status.UNKNOWN : EnqueueResult.Status.INVALID;
          };
    };
  }

  static Receipt saved(String id, EnqueueResult result) {
    Status status = result.status() == EnqueueResult.Status.SAVED ? Status.SAVED : Status.DUPLICATE;
    return new Receipt(
        id,
        status,
        result.queue(),
        result.type(),
        "",
        "",
        result.sequence(),
        result.messageId(),
        result.batch());
  }

  static Receipt failed(String id, Failure failure) {
    Status status = failure.mayBeDone() ? Status.UNKNOWN : Status.NOT_SAVED;
    return new Receipt(id, status, "", "", failure.code(), failure.reason());
  }
}
