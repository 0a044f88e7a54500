/** What a shard's log entries say: job records, statuses and the other blind writes. */
@NullMarked
package io.tidewater.log.store.entry;

import org.jspecify.annotations.NullMarked;
