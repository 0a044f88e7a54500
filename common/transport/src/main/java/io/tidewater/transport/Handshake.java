package io.tidewater.transport;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Tag;

/** What opens a connection, and what ends one with a reason. */
public sealed interface Handshake extends Message {

  /**
   * The dialler's first frame.
   *
   * @param clusterId the cluster that it expects, or 0 for any
   * @param fromNode its own ID, or 0 for a client
   * @param toNode the node that it expects, or 0 for any
   */
  @Tag(1)
  record Hello(int version, long clusterId, int fromNode, int toNode, Traffic channel, String token)
      implements Handshake {
    public static Hello ofClient(long clusterId, int toNode, String token) {
      return new Hello(ProtocolVersions.CURRENT, clusterId, 0, toNode, Traffic.URGENT, token);
    }

    /** Leaves out the token, which is a secret. */
    @Override
    public String toString() {
      return "Hello[fromNode=" + fromNode + ", toNode=" + toNode + ", channel=" + channel + "]";
    }
  }

  @Tag(2)
  record Welcome(long clusterId, int node) implements Handshake {}

  /** The last frame from a side that will not go on. */
  @Tag(3)
  record Denied(TransportException.Kind kind, String message) implements Handshake {}
}
