package io.tidewater.transport;

/** The listening side of handshakes. It runs on I/O threads. */
public interface Acceptor {
  /** Who this node is. A zero, while it does not know yet, matches whatever a dialler expects. */
  Handshake.Welcome identity();

  /** The most open sockets, those in their handshake included. One more is denied at once. */
  default int connectionsMax() {
    return Integer.MAX_VALUE;
  }

  /**
   * Takes a connection whose version, cluster and node have been checked.
   *
   * @throws TransportException to deny it; the dialler gets the kind and the message
   */
  Receiver accept(Connection connection, Handshake.Hello hello) throws TransportException;
}
