/**
 * Takes new jobs in: recognises resends, holds queues to their quotas, and makes schedules' jobs.
 */
@NullMarked
package io.tidewater.log.lead.admission;

import org.jspecify.annotations.NullMarked;
