/** A node's metrics for Prometheus. Their number is bounded, however many types there are. */
@NullMarked
package io.tidewater.gateway.metrics;

import org.jspecify.annotations.NullMarked;
