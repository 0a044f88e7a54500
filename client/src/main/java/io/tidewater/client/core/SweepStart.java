package io.tidewater.client.core;

import org.jspecify.annotations.Nullable;

/**
 * A bound for a bulk change.
 *
 * @param cursor present if some shards gave no answer. The change must start from it, which leaves
 *     those out
 */
public record SweepStart(long boundMillis, @Nullable String cursor) {}
