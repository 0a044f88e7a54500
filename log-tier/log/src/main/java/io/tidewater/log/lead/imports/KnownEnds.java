package io.tidewater.log.lead.imports;

import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.JobView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** The latest record of a finished job that a shard has under each ID of one restore request. */
final class KnownEnds {
  private static final Comparator<JobView> BY_END =
      Comparator.comparingLong(JobView::atMillis)
          .thenComparingLong(view -> view.job().enqueuedAtMillis());

  private final Map<ScopedId, JobView> latest = new HashMap<>();

  /** False if this very end is known, or a later one, so that no look-up could show this. */
  boolean add(JobView finished) {
    ScopedId id = ScopedId.of(finished.job().queue(), finished.job().id());
    JobView known = latest.get(id);
    boolean isNews = known == null || BY_END.compare(finished, known) > 0;
    if (isNews) {
      latest.put(id, finished);
    }
    return isNews;
  }
}
