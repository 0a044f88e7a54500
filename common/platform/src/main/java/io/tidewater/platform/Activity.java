package io.tidewater.platform;

import io.tidewater.protocol.UsedQueues;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tallies of a node's work over a short time, from which the control group judges its load. Each
 * costs next to nothing to add to.
 */
public final class Activity {
  /** A busy queue is all but sure to be among the first so many to come. */
  private static final int QUEUES_MAX = 1_024;

  /** A mean of times, in which no one stall counts for much. */
  public static final class Mean {
    private static final long SAMPLE_NANOS_MAX = 200_000_000;

    private long totalNanos;
    private int count;

    public void add(long nanos) {
      totalNanos += Math.clamp(nanos, 0, SAMPLE_NANOS_MAX);
      count++;
    }

    public void drainInto(Mean other) {
      other.totalNanos += totalNanos;
      other.count += count;
      totalNanos = 0;
      count = 0;
    }

    /** Zero with fewer samples than that. */
    public long micros(int samplesMin) {
      return count < samplesMin ? 0 : totalNanos / count / 1_000;
    }
  }

  private final Map<String, Long> jobsByQueue = new TreeMap<>();
  private final Map<String, Long> newUses = new TreeMap<>();
  private final Mean commits = new Mean();
  private final Mean lag = new Mean();
  private long jobs;

  public void tookIn(String queue, long count) {
    jobs += count;
    if (jobsByQueue.size() < QUEUES_MAX || jobsByQueue.containsKey(queue)) {
      jobsByQueue.merge(queue, count, Long::sum);
    }
  }

  /** What does not fit must be noted again in the next tallies. */
  public void noteNewUse(String queue, long atMillis) {
    if (newUses.size() < UsedQueues.BATCH_MAX) {
      newUses.merge(queue, atMillis, Math::max);
    }
  }

  public Map<String, Long> newUses() {
    return Collections.unmodifiableMap(newUses);
  }

  public long jobs() {
    return jobs;
  }

  public Map<String, Long> jobsByQueue() {
    return Collections.unmodifiableMap(jobsByQueue);
  }

  /** From when a leader proposes an entry until it has applied it. */
  public Mean commits() {
    return commits;
  }

  /** How long a client's message would have waited for the node's threads. */
  public Mean lag() {
    return lag;
  }
}
