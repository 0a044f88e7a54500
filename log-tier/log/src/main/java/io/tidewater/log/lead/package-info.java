/**
 * What only a shard's leader does: decides enqueues, outcomes and operators' changes, and proposes
 * them.
 */
@NullMarked
package io.tidewater.log.lead;

import org.jspecify.annotations.NullMarked;
