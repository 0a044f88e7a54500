package io.tidewater.log.lead;

import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a shard keeps of the finished jobs with the IDs of one restore request. */
final class KnownEnds {
  private static final Comparator<JobView> BY_END =
      Comparator.comparingLong(JobView::atMillis)
          .thenComparingLong(view -> view.job().enqueuedAtMillis());

  private final Map<ScopedId, JobView> latest = new HashMap<>();
  private final Map<ScopedId, List<JobView>> completed = new HashMap<>();

  /** False if this very end is known, or a later one, so that no look-up could show this. */
  boolean add(JobView finished) {
    if (finished.state() == JobView.State.COMPLETED) {
      completed.computeIfAbsent(idOf(finished.job()), _ -> new ArrayList<>()).add(finished);
    }
    JobView known = latest.get(idOf(finished.job()));
    boolean isNews = known == null || BY_END.compare(finished, known) > 0;
    if (isNews) {
      latest.put(idOf(finished.job()), finished);
    }
    return isNews;
  }

  List<JobView> completionsWithIdOf(Job job) {
    return completed.getOrDefault(idOf(job), List.of());
  }

  private static ScopedId idOf(Job job) {
    return ScopedId.of(job.queue(), job.id());
  }
}
