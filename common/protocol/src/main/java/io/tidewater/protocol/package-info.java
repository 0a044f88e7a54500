/**
 * The values that clients and nodes exchange: jobs, leases, policies, the cluster map and
 * statistics.
 */
@NullMarked
package io.tidewater.protocol;

import org.jspecify.annotations.NullMarked;
