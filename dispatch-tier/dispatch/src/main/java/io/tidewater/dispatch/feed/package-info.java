/** The conversations with the shards' relays. */
@NullMarked
package io.tidewater.dispatch.feed;

import org.jspecify.annotations.NullMarked;
