package io.tidewater.protocol;

/**
 * One tenant's jobs in one queue.
 *
 * @param waiting those that are due, and have not been running for a second
 * @param failing those that have failed and wait for another attempt, whether that is due or not
 * @param estimated whether the figures come from a sample, or may lack a small part
 */
public record TenantCount(
    String queue, String tenant, long waiting, long failing, boolean estimated) {}
