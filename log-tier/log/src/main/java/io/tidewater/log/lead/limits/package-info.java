/** A shard's part in concurrency limits and slow rates: the leases and starts that it logs. */
@NullMarked
package io.tidewater.log.lead.limits;

import org.jspecify.annotations.NullMarked;
