/** Counts a batch's parts at its final job, and tells it of the parts that end on this shard. */
@NullMarked
package io.tidewater.log.lead.batches;

import org.jspecify.annotations.NullMarked;
