/** Raft groups that share one write-ahead log a node. */
@NullMarked
package io.tidewater.consensus;

import org.jspecify.annotations.NullMarked;
