package io.tidewater.client.core;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;

/** Opens links for a {@link ClientCore}. */
public interface Dialer {
  /** What happens on a link. Calls come on the core's thread, and never from within the core. */
  interface Listener {
    /** From now on, what was sent may reach the node. */
    void opened();

    void received(Message message);

    /** The node has nothing to say yet, but the way to it and back is open. */
    default void beat() {}

    /** The link broke, or could not be made. */
    void closed(String reason);

    /** In place of {@link #closed}: the node is there, but cannot take this client now. */
    default void turnedAway(String reason) {
      closed(reason);
    }

    /** In place of {@link #closed}: the node will not have this client until a setting changes. */
    void denied(String code, String reason);
  }

  /**
   * Returns at once, with a link that holds messages until it has opened.
   *
   * @param clusterId the cluster that the node must belong to, or 0 for any
   * @param node the ID that the node must have, or 0 for any
   */
  Link dial(String address, long clusterId, int node, Listener listener);
}
