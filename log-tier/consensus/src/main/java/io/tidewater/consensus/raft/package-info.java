/**
 * Raft itself: elections, replication, changes of voters, and the recovery of a returning replica.
 */
@NullMarked
package io.tidewater.consensus.raft;

import org.jspecify.annotations.NullMarked;
