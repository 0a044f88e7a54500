package io.tidewater.dispatch.policy;

/**
 * A limit on a pool's sluggish types.
 *
 * @param share of the pool's slots if overloaded, and else of those that they held before
 * @param overloaded whether it has been found to complete more, as opposed to being tried
 */
public record Backoff(double share, boolean overloaded) {}
