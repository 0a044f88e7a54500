package io.tidewater.log.quota;

import io.tidewater.log.store.entry.Allowance;
import org.jspecify.annotations.Nullable;

/** One shard's new {@link Allowance}. */
public record Grant(long bytes, Allowance.@Nullable Basis basis, Room room) {
  /** What the queue has left. */
  public enum Room {
    ENOUGH,
    /** Less than is wanted. No job is refused for that, as those that get it may not be saved. */
    LAST,
    /** Likewise, and this shard admits the job that takes the last byte, whatever its size. */
    VERY_LAST,
    NONE
  }
}
