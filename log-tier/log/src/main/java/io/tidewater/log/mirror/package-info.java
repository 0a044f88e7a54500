/** Copies a shard to a standby cluster, as one exact snapshot after another. */
@NullMarked
package io.tidewater.log.mirror;

import org.jspecify.annotations.NullMarked;
