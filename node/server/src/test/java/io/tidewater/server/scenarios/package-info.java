/**
 * Whole nodes in simulated time. Each folder tests one promise, on the clusters and the traffic of
 * this package.
 */
package io.tidewater.server.scenarios;
