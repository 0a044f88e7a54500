package io.tidewater.protocol.message;

import org.jspecify.annotations.Nullable;

/** A reply that says when it was made, so that a worker can tell how long it was on its way. */
public interface Stamped {
  /** On the node's monotonic clock. */
  @Nullable Long clockMillis();
}
