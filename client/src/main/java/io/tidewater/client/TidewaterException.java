package io.tidewater.client;

import io.tidewater.client.core.Failure;
import org.jspecify.annotations.Nullable;

/** A call that did not succeed: either surely {@link NotDone}, or of {@link Unknown} effect. */
public abstract sealed class TidewaterException extends RuntimeException {
  /** The call had no effect. */
  public static final class NotDone extends TidewaterException {
    NotDone(String code, String message) {
      super(code, message);
    }
  }

  /** The call may have taken effect, or may yet. An enqueue is repeated with the same job ID. */
  public static final class Unknown extends TidewaterException {
    private final @Nullable String jobId;

    Unknown(String code, String message, @Nullable String jobId) {
      super(code, message);
      this.jobId = jobId;
    }

    /** The ID under which the job may be saved, if the call was an enqueue. */
    public @Nullable String jobId() {
      return jobId;
    }
  }

  private final String code;

  private TidewaterException(String code, String message) {
    super(message);
    this.code = code;
  }

  /**
   * The cause, for programs: {@code invalid}, {@code quota_exhausted}, {@code unavailable}, {@code
   * unauthorized}, {@code forbidden}, {@code misconfigured}, {@code wrong_cluster}, {@code closed},
   * {@code interrupted}, {@code restoring}, or one that belongs to an administrative call.
   */
  public String code() {
    return code;
  }

  /** What the public API throws in place of what a future of the core failed with. */
  static Throwable translate(Throwable thrown) {
    Failure failure = Failure.of(thrown);
    if (failure == null) {
      return thrown;
    }
    return failure.mayBeDone()
        ? new Unknown(failure.code(), failure.reason(), null)
        : new NotDone(failure.code(), failure.reason());
  }
}
