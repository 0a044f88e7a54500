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
 */
public record Delivery(
    LeaseToken lease,
    Job job,
    long leaseMillis,
    long maxRunMillis,
    @Extension(value = 213, advisory = true) @Nullable Long turnMillis,
    @Extension(value = 278, advisory = true) @Nullable Boolean expires) {
  public Delivery(LeaseToken lease, Job job, long leaseMillis, long maxRunMillis) {
    this(lease, job, leaseMillis, maxRunMillis, null, null);
  }

  public Delivery with(LeaseToken otherLease, Job otherJob) {
    return new Delivery(otherLease, otherJob, leaseMillis, maxRunMillis, turnMillis, expires);
  }
}
