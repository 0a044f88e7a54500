package io.tidewater.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's types. A type may have several rows, which together count all its jobs there.
 *
 * @param unlistedFrom from this {@linkplain TypeName#key key} on, a type that has no row may have
 *     jobs, which {@link TypeName#OTHERS} counts. Null if every type is listed
 * @param lags the counts are older than a second, or still have jobs that a split gave away
 */
public record TypeList(List<NodeStats.LogType> rows, byte @Nullable [] unlistedFrom, boolean lags) {
  /**
   * In place of a queue's name, asks for each queue's sum as its type {@code *}, however many types
   * it has. It gives no dispatchers' rows.
   */
  public static final String BY_QUEUE = "*";

  public TypeList(List<NodeStats.LogType> rows, byte @Nullable [] unlistedFrom) {
    this(rows, unlistedFrom, false);
  }
}
