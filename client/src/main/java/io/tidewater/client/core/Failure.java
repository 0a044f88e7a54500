package io.tidewater.client.core;

import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A call that did not succeed. The public API turns it into its own exceptions. */
public final class Failure extends RuntimeException {
  public static final String INVALID = "invalid";
  public static final String UNAVAILABLE = "unavailable";
  public static final String QUOTA_EXHAUSTED = "quota_exhausted";
  public static final String NOT_IN_FORCE = "not_in_force";
  public static final String UNAUTHORIZED = "unauthorized";
  public static final String FORBIDDEN = "forbidden";
  public static final String CLOSED = "closed";
  public static final String WRONG_CLUSTER = "wrong_cluster";
  public static final String STUCK = "handlers_stuck";

  private final String code;
  private final boolean mayBeDone;

  public Failure(String code, String message, boolean mayBeDone) {
    super(message, null, false, false);
    this.code = code;
    this.mayBeDone = mayBeDone;
  }

  public String code() {
    return code;
  }

  public String reason() {
    return String.valueOf(getMessage());
  }

  /** Whether the cluster may have carried the call out all the same. */
  public boolean mayBeDone() {
    return mayBeDone;
  }

  /** The failure with which a future ended, if it was one. */
  public static @Nullable Failure of(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return cause instanceof Failure failure ? failure : null;
  }

  static boolean isUnavailable(Throwable thrown) {
    Failure failure = of(thrown);
    return failure != null && failure.code().equals(UNAVAILABLE);
  }
}
