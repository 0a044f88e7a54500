package io.tidewater.client.core;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;

/** Asks a node for its map and leaders. The answer also shows that it has read all before this. */
class MapFetch extends Call {
  private final Cluster cluster;

  MapFetch(Cluster cluster) {
    this(Kind.PROMPT, cluster);
  }

  MapFetch(Kind kind, Cluster cluster) {
    super(kind);
    this.cluster = cluster;
  }

  @Override
  final Message request(long requestId) {
    return cluster.mapRequest(requestId, 0);
  }

  @Override
  boolean isIncidental() {
    return true;
  }

  @Override
  void answered(Reply reply) {
    cluster.learn(reply);
  }

  @Override
  void lost(boolean mayHaveArrived) {}
}
