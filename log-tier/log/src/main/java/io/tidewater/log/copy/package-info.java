/** Moves jobs between nodes outside the log: catch-up, splits and repair. */
@NullMarked
package io.tidewater.log.copy;

import org.jspecify.annotations.NullMarked;
