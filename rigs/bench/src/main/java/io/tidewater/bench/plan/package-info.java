/** What a workload's seed decides: every send, payload and change of the fleet. No I/O. */
@NullMarked
package io.tidewater.bench.plan;

import org.jspecify.annotations.NullMarked;
