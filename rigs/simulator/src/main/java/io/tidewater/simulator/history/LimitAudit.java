package io.tidewater.simulator.history;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.simulator.history.JobStory.Run;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Counts the handlers that run at once, as the workers see them. One stops counting only when it
 * ends, its lease may have run out, or its job may have been completed by someone else.
 */
public final class LimitAudit {
  private final History history;
  private final TenantAudit tenants;
  private final Map<LeaseToken, JobStory> running = new LinkedHashMap<>();

  public LimitAudit(History history, TenantAudit tenants) {
    this.tenants = tenants;
    this.history = history;
  }

  public void started(LeaseToken lease) {
    JobStory story = Objects.requireNonNull(history.storyOf(lease.key()));
    Run run = Objects.requireNonNull(story.runOf(lease));
    Check.NO_NEEDLESS_RERUN.require(!run.superseded, () -> run + " starts after all: " + story);
    run.startedAt = Math.min(run.startedAt, history.now());
    Kind kind = story.submission.kind;
    Integer own = kind.concurrency();
    tenants.started(story);
    boolean isCapped = tenants.isCapped(story.submission);
    if (own == null && !kind.sharesLimit() && !isCapped) {
      return;
    }
    running.put(lease, story);
    String queue = story.submission.job.queue();
    if (own != null) {
      require(own, queue, other -> other.kind == kind);
    }
    if (kind.sharesLimit()) {
      require(Kind.SHARED_CONCURRENCY, queue, other -> other.kind.sharesLimit());
    }
    if (isCapped) {
      require(TenantAudit.CONCURRENCY, queue, tenants::isCapped);
    }
  }

  public void ended(LeaseToken lease) {
    running.remove(lease);
  }

  private void require(int limit, String queue, Predicate<Submission> counts) {
    List<JobStory> jobs =
        running.entrySet().stream()
            .filter(each -> isOpen(each.getKey(), each.getValue()))
            .map(Map.Entry::getValue)
            .filter(job -> job.submission.job.queue().equals(queue) && counts.test(job.submission))
            .toList();
    Check.CONCURRENCY_WITHIN_LIMIT.require(
        jobs.size() <= limit, () -> "the limit is " + limit + ", but these run: " + jobs);
  }

  private boolean isOpen(LeaseToken lease, JobStory story) {
    Run run = Objects.requireNonNull(story.runOf(lease));
    return history.now() < run.endsAt - history.clockToleranceNanos()
        && story.completableAt == History.NEVER;
  }
}
