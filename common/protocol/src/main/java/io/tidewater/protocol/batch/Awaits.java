package io.tidewater.protocol.batch;

import io.tidewater.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * What a final job waits for.
 *
 * @param parts how many, or {@link #OPEN}
 * @param timeoutMillis it dies if it has awaited them so long
 */
public record Awaits(int parts, After after, long timeoutMillis) {
  /** The count is given afterwards. */
  public static final int OPEN = -1;

  public static final int PARTS_MAX = 10_000_000;
  public static final long TIMEOUT_MILLIS_DEFAULT = 7 * 86_400_000L;

  /** How its parts must have ended, if it is to run. */
  public enum After {
    COMPLETED,
    FINISHED
  }

  public static Awaits of(int parts) {
    return new Awaits(parts, After.COMPLETED, TIMEOUT_MILLIS_DEFAULT);
  }

  /** What is wrong with it, naming the field, or null. */
  public @Nullable String check() {
    String problem = parts == OPEN ? null : Limits.checkRange("parts", parts, 1, PARTS_MAX);
    return problem != null
        ? problem
        : Limits.checkRange("parts_timeout_ms", timeoutMillis, 1, Limits.DELAY_MILLIS_MAX);
  }

  /** A count that is given afterwards may be 0, as the work may have turned out to be empty. */
  public static @Nullable String checkLateCount(long parts) {
    return Limits.checkRange("parts", parts, 0, PARTS_MAX);
  }
}
