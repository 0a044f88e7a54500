/**
 * Relays: beside each shard's leader, one feeds the shard's jobs to dispatchers as they have room.
 */
@NullMarked
package io.tidewater.relay;

import org.jspecify.annotations.NullMarked;
