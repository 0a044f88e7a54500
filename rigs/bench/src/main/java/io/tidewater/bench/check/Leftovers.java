package io.tidewater.bench.check;

import io.tidewater.bench.plan.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the queue still has once a run is over. */
public interface Leftovers {
  /** A job found in the queue. {@code stamp} is null if its payload is not intact. */
  record Found(@Nullable Stamp stamp, int attempts, int diedAtTicks) {}

  List<Found> deadLetters();

  /**
   * The waiting jobs, or as many as there is time to list. A listing is far quicker than look-ups.
   */
  default List<Found> waiting() {
    return List.of();
  }

  /** Looks up IDs, given by the numbers of their first sends, and returns the unfinished jobs. */
  List<Found> unfinished(List<Integer> originals);

  /** Whether {@link #unfinished} may be asked for more, once the run is known to have failed. */
  default boolean hasTimeLeft() {
    return true;
  }

  /** Those of these completed jobs whose results are wrong or lost, if the workload has results. */
  default List<Integer> withoutResult(List<Integer> completed) {
    return List.of();
  }
}
