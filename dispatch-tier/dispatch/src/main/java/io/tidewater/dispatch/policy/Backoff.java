package io.tidewater.dispatch.policy;

/**
 * A limit on a pool's sluggish types, as a share of its slots.
 *
 * @param overloaded whether it has been found to complete more, as opposed to being tried
 */
public record Backoff(double share, boolean overloaded) {}
