/** Finds the cold jobs of an order key, in the order in which they were saved. */
@NullMarked
package io.tidewater.log.store.lines;

import org.jspecify.annotations.NullMarked;
