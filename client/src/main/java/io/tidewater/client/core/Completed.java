package io.tidewater.client.core;

import io.tidewater.protocol.Outcome;
import java.util.List;

/**
 * The answer to a completion with follow-ups.
 *
 * @param status {@code OK}, {@code STALE}, or {@code UNKNOWN} if the job is gone and its shard has
 *     had no room to remember by whom
 * @param enqueued their IDs, if this completion or an earlier try of it made them. Else the job was
 *     cancelled, or another run has completed it or will, and this is empty
 * @param batches for each of those, its handle if it has parts, and else an empty text
 */
public record Completed(Outcome.Status status, List<String> enqueued, List<String> batches) {
  public static Completed withNone(Outcome.Status status) {
    return new Completed(status, List.of(), List.of());
  }
}
