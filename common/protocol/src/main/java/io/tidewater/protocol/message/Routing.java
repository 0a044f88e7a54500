package io.tidewater.protocol.message;

import io.tidewater.protocol.wire.Tag;

/** How a client wants the {@link ShardRequest}s on its connection treated. */
public sealed interface Routing extends Message {
  /**
   * From now on the node takes each to its shard's leader, and brings back the reply. A {@link
   * Refusal.Redirect} then means that the request may still be on its way, and is to be sent again.
   */
  @Tag(22)
  record PassOn() implements Routing {}
}
