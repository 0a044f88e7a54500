/** Keeps a shard's records as they were at a backup's cut, and carries on from a backup's state. */
@NullMarked
package io.tidewater.log.lead.backup;

import org.jspecify.annotations.NullMarked;
