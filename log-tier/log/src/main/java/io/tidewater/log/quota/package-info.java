/** How the shards divide a queue's quota among them. */
@NullMarked
package io.tidewater.log.quota;

import org.jspecify.annotations.NullMarked;
