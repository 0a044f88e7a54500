package io.tidewater.transport;

import io.tidewater.transport.TransportException.Kind;
import org.jspecify.annotations.Nullable;

/** One side's part in the handshake. */
sealed interface Opening {
  /** What this side says as soon as the socket is up, if anything. */
  @Nullable Handshake first();

  void answer(Connection connection, Handshake heard) throws TransportException;

  record Dialling(Handshake.Hello hello) implements Opening {
    @Override
    public Handshake first() {
      return hello;
    }

    @Override
    public void answer(Connection connection, Handshake heard) throws TransportException {
      if (!(heard instanceof Handshake.Welcome welcome)) {
        throw new TransportException(Kind.MALFORMED, "a hello must be answered by a welcome");
      }
      // It may go on to join another cluster, and the connection would then be into that one.
      if (hello.fromNode() == 0 && hello.clusterId() != 0 && welcome.clusterId() == 0) {
        throw new TransportException(Kind.BROKEN, "the node has not joined a cluster yet");
      }
      connection.opened(welcome);
    }
  }

  record Accepting(Acceptor acceptor) implements Opening {
    @Override
    public @Nullable Handshake first() {
      return null;
    }

    @Override
    public void answer(Connection connection, Handshake heard) throws TransportException {
      if (!(heard instanceof Handshake.Hello hello)) {
        throw new TransportException(Kind.MALFORMED, "a connection must begin with a hello");
      }
      Handshake.Welcome self = acceptor.identity();
      ProtocolVersions.check(hello);
      if (differ(self.clusterId(), hello.clusterId())) {
        throw new TransportException(
            Kind.WRONG_CLUSTER,
            "this node belongs to cluster %x, not %x"
                .formatted(self.clusterId(), hello.clusterId()));
      }
      if (differ(self.node(), hello.toNode())) {
        throw new TransportException(
            Kind.WRONG_NODE, "this is node " + self.node() + ", not node " + hello.toNode());
      }
      connection.welcome(self, hello.version(), acceptor.accept(connection, hello));
    }

    private static boolean differ(long actual, long expected) {
      return actual != 0 && expected != 0 && actual != expected;
    }
  }
}
