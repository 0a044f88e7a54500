package io.tidewater.log.lead;

import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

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

  boolean showCompletionOf(Job job) {
    JobView end = completed.get(idOf(job));
    return end != null && completes(end, job.type(), job.enqueuedAtMillis());
  }

  /**
   * A record has no payload, and is known by its times. If it finished after the millisecond of its
   * enqueue, no later job with its ID can share that. A cancellation completes nothing: a merge is
   * how a purge is undone, and an old cluster is often purged after a move.
   */
  static boolean completes(JobView end, String type, long enqueuedAtMillis) {
    return end.state() == JobView.State.COMPLETED
        && end.job().type().equals(type)
        && end.job().enqueuedAtMillis() == enqueuedAtMillis
        && end.atMillis() > enqueuedAtMillis;
  }

  private static ScopedId idOf(Job job) {
    return ScopedId.of(job.queue(), job.id());
  }
}
