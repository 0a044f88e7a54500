/**
 * The records of what a dispatcher holds: queues, types, jobs, leases, pools, workers and sessions.
 * Each keeps its own counts right, and the packages beside this one decide what happens to them.
 */
@NullMarked
package io.tidewater.dispatch.state;

import org.jspecify.annotations.NullMarked;
