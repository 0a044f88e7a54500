/**
 * Runs a workload on a cluster: starts the generators, watches the servers and gathers the records.
 */
@NullMarked
package io.tidewater.bench.run;

import org.jspecify.annotations.NullMarked;
