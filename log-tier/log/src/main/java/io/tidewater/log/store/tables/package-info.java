/** A shard's small kinds of state, which memory holds whole. */
@NullMarked
package io.tidewater.log.store.tables;

import org.jspecify.annotations.NullMarked;
