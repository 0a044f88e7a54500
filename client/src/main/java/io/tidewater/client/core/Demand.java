package io.tidewater.client.core;

import io.tidewater.protocol.Limits;
import io.tidewater.protocol.TypeSet;
import io.tidewater.protocol.WorkerTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which jobs a worker or a poll wants.
 *
 * @param types empty for all
 * @param count a worker's slots, or the most jobs that a poll takes
 * @param leaseMillis 0 for the policy's
 * @param visibilityTimeouts for a poll: every receive counts as an attempt, and none is the last,
 *     as in SQS
 * @param tag null for a worker that is not to be listed
 */
public record Demand(
    String queue,
    List<String> types,
    int count,
    long leaseMillis,
    boolean visibilityTimeouts,
    @Nullable WorkerTag tag) {
  public Demand(
      String queue, List<String> types, int count, long leaseMillis, boolean visibilityTimeouts) {
    this(queue, types, count, leaseMillis, visibilityTimeouts, null);
  }

  public Demand(String queue, List<String> types, int count, long leaseMillis) {
    this(queue, types, count, leaseMillis, false);
  }

  public Demand {
    types = types instanceof TypeSet ? types : List.copyOf(types);
  }

  public Demand with(WorkerTag newTag) {
    return new Demand(queue, types, count, leaseMillis, visibilityTimeouts, newTag);
  }

  /** What is wrong with it, naming the field, or null. */
  public @Nullable String check() {
    String problem = Limits.checkName("queue", queue);
    for (var each = types.iterator(); problem == null && each.hasNext(); ) {
      problem = Limits.checkExactName("type", each.next());
    }
    if (problem == null && count < 1) {
      return "the number of jobs must be at least 1, got " + count;
    }
    if (problem == null && (leaseMillis < 0 || leaseMillis > Limits.LEASE_MILLIS_MAX)) {
      return "lease_ms must be at most " + Limits.LEASE_MILLIS_MAX + ", got " + leaseMillis;
    }
    return problem != null || tag == null ? problem : tag.check();
  }
}
