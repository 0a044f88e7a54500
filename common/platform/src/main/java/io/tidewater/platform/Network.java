package io.tidewater.platform;

import io.tidewater.protocol.message.Message;

/** Messages to other nodes, or to this one. They may be lost, repeated, delayed or reordered. */
public interface Network {
  /** Never blocks, and never delivers within the call. */
  void send(int node, Message message);

  /** A hint for failing over sooner: the node's connection broke, and no new one has come up. */
  boolean isBroken(int node);
}
