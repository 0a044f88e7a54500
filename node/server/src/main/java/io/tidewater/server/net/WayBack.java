package io.tidewater.server.net;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.protocol.message.Message;
import io.tidewater.transport.Connection;

/**
 * The connection on which a leader's entries arrive. Acknowledgements go back on it, so that TCP's
 * own ride on them and on the next entries, and need no packets.
 */
final class WayBack {
  /** A connection that has been quiet for longer may be dead, and has no packets to save. */
  private static final long TRUSTED_MILLIS = 100;

  final Connection connection;
  final Padder padder = new Padder();
  private volatile long heardAtMillis;

  WayBack(Connection connection) {
    this.connection = connection;
  }

  static boolean carries(Message message) {
    if (!(message instanceof ConsensusMessage.Urgent urgent)) {
      return false;
    }
    for (RaftMessage each : urgent.messages()) {
      if (!(each instanceof RaftMessage.Ack)) {
        return false;
      }
    }
    return !urgent.messages().isEmpty();
  }

  void heard(long nowMillis) {
    heardAtMillis = nowMillis;
  }

  boolean isUsable(long nowMillis) {
    return nowMillis - heardAtMillis <= TRUSTED_MILLIS
        && connection.isOpen()
        && connection.unsentBytes() == 0;
  }
}
