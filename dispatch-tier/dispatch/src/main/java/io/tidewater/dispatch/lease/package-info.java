/** A job from its start to its shard's verdict, and what its end says of its worker. */
@NullMarked
package io.tidewater.dispatch.lease;

import org.jspecify.annotations.NullMarked;
