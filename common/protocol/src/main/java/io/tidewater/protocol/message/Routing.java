package io.tidewater.protocol.message;

import io.tidewater.protocol.wire.Tag;

/** How a client has one node help it with others. */
public sealed interface Routing extends Message {
  /**
   * From now on the node takes each {@link ShardRequest} on this connection to its shard's leader,
   * and brings back the reply. A {@link Refusal.Redirect} then means that the request may still be
   * on its way, and is to be sent again.
   */
  @Tag(22)
  record PassOn() implements Routing {}

  /**
   * A connection's first message. The node connects to that member as this client, and from then on
   * only carries messages both ways. It closes the connection if the other one ends.
   */
  @Tag(17)
  record Proxy(int node) implements Routing {}

  /** Does that member answer its peers? The client has heard nothing from it. */
  @Tag(18)
  record CheckNode(long requestId, int node) implements Routing, Request {}

  @Tag(19)
  record NodeChecked(long requestId, boolean answers) implements Routing, Reply {}
}
