package io.tidewater.log.lead;

import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The latest record of a finished job that a shard keeps, for each ID of one restore request. */
final class KnownEnds {
  private static final Comparator<JobView> BY_END =
      Comparator.comparingLong(JobView::atMillis)
          .thenComparingLong(view -> view.job().enqueuedAtMillis());

  private final Map<ScopedId, JobView> latest = new HashMap<>();
  private final Map<ScopedId, JobView> completed = new HashMap<>();

  /** False if this very end is known, or a later one, so that no look-up could show this. */
  boolean add(JobView finished) {
    if (finished.state() == JobView.State.COMPLETED) {
      completed.merge(idOf(finished.job()), finished, BinaryOperator.maxBy(BY_END));
    }
    JobView known = latest.get(idOf(finished.job()));
    boolean isNews = known == null || BY_END.compare(finished, known) > 0;
    if (isNews) {
      latest.put(idOf(finished.job()), finished);
    }
    return isNews;
  }

  /** The latest completion of a job with this one's ID. */
  @Nullable JobView completionWithIdOf(Job job) {
    return completed.get(idOf(job));
  }

  private static ScopedId idOf(Job job) {
    return ScopedId.of(job.queue(), job.id());
  }
}
