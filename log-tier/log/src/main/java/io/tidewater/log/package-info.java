/** The log tier: one node's shard replicas, and the disk quota that they share. */
@NullMarked
package io.tidewater.log;

import org.jspecify.annotations.NullMarked;
