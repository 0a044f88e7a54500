package io.tidewater.protocol;

import java.util.List;

/**
 * Jobs by key or, with no keys, by name and time. An empty queue or type matches all. The time is
 * that of death for a dead job and of enqueue for any other, from inclusive and to exclusive.
 */
public record Selection(
    String queue, String type, long fromMillis, long toMillis, List<JobKey> keys) {
  /** Those of its jobs whose time is earlier than this. */
  public Selection before(long millis) {
    return new Selection(queue, type, fromMillis, Math.min(toMillis, millis), keys);
  }
}
