package io.tidewater.protocol;

import java.util.Map;

/**
 * How releases up to 0.4.0 said which job and payload a record was of. It is still read, but now
 * only tells a stand-in's record from a job's.
 *
 * @param firstMillis when the job's first payload was first enqueued
 * @param first the {@link Job#identity} of that payload
 * @param payload that of its present one
 * @param editedAtMillis by cluster, when {@code run_again} last replaced its payload there
 */
public record Lineage(long firstMillis, long first, long payload, Map<Long, Long> editedAtMillis) {
  /** Marks the stand-in of a completion, where earlier releases named its payload. */
  public static final Lineage OF_COMPLETION = new Lineage(0, 0, 1, Map.of());

  /** Marks the stand-in of a removal. */
  public static final Lineage OF_REMOVAL = new Lineage(0, 0, 0, Map.of());
}
