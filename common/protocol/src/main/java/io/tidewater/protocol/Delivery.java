package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * A job as a worker gets it.
 *
 * @param turnMillis set for a crash suspect, which keeps other dispatchers' out of its process for
 *     so long
 * @param expires set if the job would expire unless the cluster knows that it has started, which
 *     its worker then says by renewing the lease at once
 * @param startWithinMillis how long after it was sent it expires, if it does
 * @param redrivePolicy for an SQS receive but a job's first, its queue's; empty if that has none
 */
public record Delivery(
    LeaseToken lease,
    Job job,
    long leaseMillis,
    long maxRunMillis,
    @Extension(value = 213, advisory = true) @Nullable Long turnMillis,
    @Extension(value = 278, advisory = true) @Nullable Boolean expires,
    @Extension(value = 1730, advisory = true) @Nullable Long startWithinMillis,
    @Extension(value = 2330, advisory = true) @Nullable String redrivePolicy) {
  public Delivery(LeaseToken lease, Job job, long leaseMillis, long maxRunMillis) {
    this(lease, job, leaseMillis, maxRunMillis, null, null, null, null);
  }

  public Delivery with(LeaseToken otherLease, Job otherJob) {
    return new Delivery(
        otherLease,
        otherJob,
        leaseMillis,
        maxRunMillis,
        turnMillis,
        expires,
        startWithinMillis,
        redrivePolicy);
  }

  /** As if it had been sent so much later, which leaves that much less time to start in. */
  public Delivery sentLaterBy(long millis) {
    Long within = startWithinMillis == null ? null : Math.max(0, startWithinMillis - millis);
    return new Delivery(
        lease, job, leaseMillis, maxRunMillis, turnMillis, expires, within, redrivePolicy);
  }
}
