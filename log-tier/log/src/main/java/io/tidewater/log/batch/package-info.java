/** How shards tell one another of parts' ends, and how those are counted. */
@NullMarked
package io.tidewater.log.batch;

import org.jspecify.annotations.NullMarked;
