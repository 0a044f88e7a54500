/** The write-ahead log that all the groups on a node share. */
@NullMarked
package io.tidewater.consensus.wal;

import org.jspecify.annotations.NullMarked;
