/** Adds the records of a backup or of salvaged files to a shard. */
@NullMarked
package io.tidewater.log.lead.imports;

import org.jspecify.annotations.NullMarked;
