package io.tidewater.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one step of a listing or a bulk operation did.
 *
 * @param jobs empty unless the operation lists them
 * @param cursor where to go on from; null after the last step
 * @param skipped how many selected dead letters a redrive has left, or damaged records a backup
 */
public record JobPage(int count, List<JobView> jobs, @Nullable String cursor, int skipped) {
  public JobPage(int count, List<JobView> jobs, @Nullable String cursor) {
    this(count, jobs, cursor, 0);
  }
}
