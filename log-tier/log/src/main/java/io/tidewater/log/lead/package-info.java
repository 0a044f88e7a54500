/**
 * What only a shard's leader does: decides enqueues, outcomes and operators' changes, and proposes
 * them. {@link ShardLeader} wires the parts, which are in a package for each job. Most of the rest
 * here is what they share, above all {@link Proposals} and {@link Transitions}.
 */
@NullMarked
package io.tidewater.log.lead;

import org.jspecify.annotations.NullMarked;
