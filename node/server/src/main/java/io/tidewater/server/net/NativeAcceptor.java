package io.tidewater.server.net;

import io.tidewater.control.AddressBook;
import io.tidewater.server.runtime.Descriptors;
import io.tidewater.server.security.Security;
import io.tidewater.transport.Acceptor;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.Line;
import io.tidewater.transport.Pipe;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.TransportException;

/** Admits connections to the native port, as a peer's or a client's. It runs on I/O threads. */
public final class NativeAcceptor implements Acceptor, Pipe.Host {
  private final AddressBook book;
  private final Security security;
  private final Peers peers;
  private final Clients clients;
  private final NetLimits limits;
  private volatile boolean serving;

  public NativeAcceptor(
      AddressBook book, Security security, Peers peers, Clients clients, NetLimits limits) {
    this.book = book;
    this.security = security;
    this.peers = peers;
    this.clients = clients;
    this.limits = limits;
  }

  /** The port is bound before recovery, to fail early, but nobody should wait on it meanwhile. */
  public void startServing() {
    serving = true;
  }

  @Override
  public Handshake.Welcome identity() {
    return new Handshake.Welcome(book.clusterId(), book.self());
  }

  /** Beyond the limit on clients there is room for peers, so that a crowd cannot lock them out. */
  @Override
  public int connectionsMax() {
    return limits.connectionsNow() + NetLimits.peerConnectionsFor(Descriptors.MAX);
  }

  @Override
  public Receiver accept(Connection connection, Handshake.Hello hello) throws TransportException {
    if (hello.fromNode() == 0) {
      return admit(connection, hello);
    }
    checkServing();
    security.admitPeer(connection, hello.token());
    return peers.accept(hello.fromNode());
  }

  @Override
  public boolean isMeant(String address, Handshake.Hello hello) {
    return address.equals(book.addressOf(book.self()))
        && (hello.toNode() == 0 || hello.toNode() == book.self());
  }

  @Override
  public ClientSession admit(Line connection, Handshake.Hello hello) throws TransportException {
    checkServing();
    return clients.accept(
        connection,
        security.admitClient(hello.token()),
        (node, receiver) -> peers.connectAsClient(node, hello.token(), receiver));
  }

  private void checkServing() throws TransportException {
    if (!serving) {
      throw new TransportException(TransportException.Kind.BUSY, "the node is starting");
    }
  }
}
