/**
 * One replica's jobs. Recent ones are hot: described in memory, with their bytes in the write-ahead
 * log. Survivors turn cold: in spill files and the index, with a few bits each in memory.
 */
@NullMarked
package io.tidewater.log.store;

import org.jspecify.annotations.NullMarked;
