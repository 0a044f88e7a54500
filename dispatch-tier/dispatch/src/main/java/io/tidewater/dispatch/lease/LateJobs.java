package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Recount;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Jobs whose workers lived to report on them after their leases, until they start again. */
final class LateJobs {
  private static final int BYTES = 96;

  /** Since its report, or since any suspect last looked for a slot. */
  private static final long KEPT_FOR = 30 * Nanos.SECOND;

  private final Memory memory;

  /** Oldest first. */
  private final SequencedMap<JobKey, Long> reportedAt = new LinkedHashMap<>();

  private long askedAt = Nanos.NEVER;

  LateJobs(Memory memory) {
    this.memory = memory;
  }

  void reported(Outcome late, long now) {
    LeaseToken lease = late.lease();
    if (late.action() != Outcome.Action.COMPLETE
        && !LeaseToken.isVisibilityTimeout(lease.leaseId())
        && !reportedAt.containsKey(lease.key())
        && memory.tryTake(Use.LEASES, BYTES)) {
      reportedAt.put(lease.key(), now);
      tick(now);
    }
  }

  boolean contains(JobKey job, long now) {
    askedAt = now;
    return reportedAt.containsKey(job);
  }

  /** Returns whether it was here. */
  boolean remove(JobKey job) {
    boolean wasHere = !reportedAt.isEmpty() && reportedAt.remove(job) != null;
    memory.free(Use.LEASES, wasHere ? BYTES : 0);
    return wasHere;
  }

  void recount(Recount recount) {
    recount.add(Use.LEASES, (long) BYTES * reportedAt.size());
  }

  void tick(long now) {
    while (!reportedAt.isEmpty()
        && (now - Math.max(askedAt, reportedAt.firstEntry().getValue()) > KEPT_FOR
            || reportedAt.size() > memory.limitBytes() / 64 / BYTES)) {
      remove(reportedAt.firstEntry().getKey());
    }
  }
}
