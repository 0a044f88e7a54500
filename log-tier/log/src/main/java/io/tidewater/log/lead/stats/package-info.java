/** What a leader reports of its queues, types and tenants. */
@NullMarked
package io.tidewater.log.lead.stats;

import org.jspecify.annotations.NullMarked;
