package io.tidewater.simulator.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks one tenant's rate and another's pauses, by the starts that workers see. */
public final class TenantAudit {
  /** Has a concurrency throughout, which {@link LimitAudit} checks. */
  public static final String CAPPED = "tenant-2";

  public static final int CONCURRENCY = 2;

  /** Has a rate throughout. */
  public static final String PACED = "tenant-3";

  public static final int RATE = 10;

  /** The largest. It is paused, limited and freed in turn. */
  public static final String HELD = "tenant-0";

  private static final long SECOND = 1_000_000_000;

  private final History history;
  private final Set<String> queues;
  private final Map<String, List<Long>> pacedCalls = new HashMap<>();
  private final Map<String, Long> pausedSince = new HashMap<>();

  public TenantAudit(History history, List<String> queues) {
    this.history = history;
    this.queues = Set.copyOf(queues);
  }

  /** The cluster has confirmed it. */
  public void paused(String queue) {
    pausedSince.put(queue, history.now());
  }

  /** A change that ends the pause is about to be sent. */
  public void mayResume(String queue) {
    pausedSince.remove(queue);
  }

  boolean isCapped(Submission sent) {
    return queues.contains(sent.job.queue()) && CAPPED.equals(sent.job.tenant());
  }

  /** A delivery may be slow, but no job is started before it was sent. */
  void started(JobStory story) {
    Submission sent = story.submission;
    String queue = sent.job.queue();
    if (HELD.equals(sent.job.tenant())) {
      Check.PAUSED_TENANT_WAITS.require(
          sent.calledAt <= pausedSince.getOrDefault(queue, History.NEVER),
          () -> "it was sent during its tenant's pause, and starts: " + story);
    } else if (PACED.equals(sent.job.tenant()) && queues.contains(queue)) {
      List<Long> calls = pacedCalls.computeIfAbsent(queue, _ -> new ArrayList<>());
      calls.add(sent.calledAt);
      calls.sort(Comparator.reverseOrder());
      for (int i = RATE; i < calls.size(); i++) {
        // These jobs have all started since the earliest of them was sent.
        long nanos = history.now() - calls.get(i) + history.clockToleranceNanos();
        int starts = i + 1;
        Check.RATE_WITHIN_LIMIT.require(
            starts <= RATE * Math.ceilDiv(nanos, SECOND),
            () -> starts + " jobs of a tenant have started within " + nanos + " ns: " + story);
      }
    }
  }
}
