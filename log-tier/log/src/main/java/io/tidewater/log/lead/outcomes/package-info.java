/** Decides what workers report of their leases, with the follow-ups and moves that end a job. */
@NullMarked
package io.tidewater.log.lead.outcomes;

import org.jspecify.annotations.NullMarked;
