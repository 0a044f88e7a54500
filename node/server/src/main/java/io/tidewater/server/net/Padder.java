package io.tidewater.server.net;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.control.ControlMessage;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.transport.Connection;

/** Makes a connection that drops only large packets count as cut. */
final class Padder {
  private static final Message PADDING = new RouteMessage.Padding(new byte[9_216]);
  private static final long GAP_MILLIS = 4_000;

  private long padAtMillis = Long.MIN_VALUE;

  void send(Connection connection, Message message, long nowMillis) {
    if (vouchesForLink(message) && nowMillis >= padAtMillis) {
      padAtMillis = nowMillis + GAP_MILLIS;
      connection.send(PADDING);
    }
    connection.send(message);
  }

  /** A leader that no large enqueue reaches has nothing to commit, and would never find out. */
  private static boolean vouchesForLink(Message message) {
    return message instanceof ConsensusMessage.Urgent || message instanceof ControlMessage.Echo;
  }
}
