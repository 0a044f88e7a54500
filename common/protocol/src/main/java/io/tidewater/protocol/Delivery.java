package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * A job as a worker gets it.
 *
 * @param turnMillis set for a crash suspect, which keeps other dispatchers' out of its process for
 *     so long
 */
public record Delivery(
    LeaseToken lease,
    Job job,
    long leaseMillis,
    long maxRunMillis,
    @Extension(value = 213, advisory = true) @Nullable Long turnMillis) {
  public Delivery(LeaseToken lease, Job job, long leaseMillis, long maxRunMillis) {
    this(lease, job, leaseMillis, maxRunMillis, null);
  }
}
