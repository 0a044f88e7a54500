package io.tidewater.client.core;

import io.tidewater.protocol.message.ControlRequest.FetchMap;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;

/** Asks a node for its map and leaders. The answer also shows that it has read all before this. */
class MapFetch extends Call {
  /** More than the largest packet of any common network. */
  private static final byte[] PADDING = new byte[9_216];

  private final Cluster cluster;
  private boolean isPadded;

  MapFetch(Cluster cluster) {
    this(Kind.PROMPT, cluster);
  }

  MapFetch(Kind kind, Cluster cluster) {
    super(kind);
    this.cluster = cluster;
  }

  /** Its answer then also shows that the way carries large packets. */
  MapFetch padded() {
    isPadded = true;
    return this;
  }

  @Override
  final Message request(long requestId) {
    FetchMap plain = cluster.mapRequest(requestId, 0);
    return isPadded
        ? new FetchMap(requestId, plain.knownVersion(), 0, plain.view(), PADDING)
        : plain;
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
