package io.tidewater.log.lead.limits;

import io.tidewater.log.lead.Policies;
import io.tidewater.log.life.Lease;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.LeaseToken;
import java.util.function.Supplier;

/** Whether concurrency limits let a lease be recorded, which its job's state alone cannot tell. */
public final class LimitGate {
  /** A limited job that cannot start by then is given back, before its lease runs out unused. */
  private static final long START_WAIT_MILLIS = 1_000;

  public enum Verdict {
    PASS,
    REFUSE,
    /** Other shards must first know how long the lease may last. */
    WAIT
  }

  private final LeaseCounts leaseCounts;
  private final Fences fences;
  private final Supplier<Policies> policies;

  public LimitGate(LeaseCounts leaseCounts, Fences fences, Supplier<Policies> policies) {
    this.leaseCounts = leaseCounts;
    this.fences = fences;
    this.policies = policies;
  }

  /** After {@code WAIT}, {@code retry} runs when it is worth asking again. */
  public Verdict check(
      JobRef job, LeaseToken token, Lease lease, long waitedMillis, Runnable retry) {
    Epoch epoch = token.slotEpoch();
    if (epoch == null && !policies.get().isLimited(job)) {
      return Verdict.PASS;
    }
    String queue = job.name().queue();
    if (!job.isLeased()) {
      if (epoch == null) {
        // It started before its limit was set, and cannot wait.
        fences.cover(queue, lease.overAtMillis());
        return Verdict.PASS;
      }
      if (!leaseCounts.admits(queue, epoch)) {
        return Verdict.REFUSE;
      }
    }
    if (fences.allows(queue, lease.overAtMillis())) {
      return Verdict.PASS;
    }
    if (!job.isLeased() && waitedMillis >= START_WAIT_MILLIS) {
      return Verdict.REFUSE;
    }
    fences.await(queue, retry);
    return Verdict.WAIT;
  }

  /** Whether a limited lease has run out, and its slot may be another job's by now. */
  public boolean hasLostSlot(JobRef job, LeaseToken token) {
    return job.isLeased()
        && token.slotEpoch() != null
        && fences.hasLapsed(job.name().queue(), job.atMillis());
  }
}
