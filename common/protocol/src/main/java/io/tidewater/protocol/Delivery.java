package io.tidewater.protocol;

/** A job as a worker gets it. */
public record Delivery(LeaseToken lease, Job job, long leaseMillis, long maxRunMillis) {}
