/** Moving a store's state to disk: spilling, sweeping and compaction. */
@NullMarked
package io.tidewater.log.store.checkpoint;

import org.jspecify.annotations.NullMarked;
