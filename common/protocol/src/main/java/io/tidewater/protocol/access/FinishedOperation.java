package io.tidewater.protocol.access;

import io.tidewater.protocol.Text;
import org.jspecify.annotations.Nullable;

/**
 * What the audit log says of one operation.
 *
 * @param outcome {@link #DONE}, {@link #DRY_RUN}, or the code of its error
 * @param count the jobs or settings that it changed or copied, as far as its caller has heard
 */
public record FinishedOperation(String action, String outcome, long count) {
  public static final String DONE = "done";
  public static final String DRY_RUN = "dry_run";
  private static final int ACTION_CHARS_MAX = 2_000;

  /** The caller's own text comes last, so that it cannot pass for another field. */
  public String toLine(@Nullable Object token, @Nullable Object address) {
    return "%s at %s outcome=%s count=%d action=%s"
        .formatted(
            token == null ? "a client" : token,
            address,
            outcome.matches("\\w{1,64}") ? outcome : "unknown",
            count,
            Text.printable(action.substring(0, Math.min(action.length(), ACTION_CHARS_MAX))));
  }
}
