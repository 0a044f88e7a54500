package io.tidewater.server.net;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.TransportException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The connection that carries one class of traffic to one node. Guarded by its {@link Peers}. */
final class PeerChannel {
  private static final long REDIAL_MILLIS_MIN = 10;
  private static final long REDIAL_MILLIS_MAX = 500;
  private static final long IDLE_MILLIS_MAX = 60_000;
  private static final int MESSAGES_WHILE_DIALLING_MAX = 512;

  private final Peers peers;
  private final Peers.Peer peer;
  private final Message.Traffic traffic;
  private @Nullable Connection connection;
  private @Nullable String dialled;
  private int sentWhileDialling;
  private long usedAtMillis;
  private long redialAtMillis;
  private long redialMillis;
  private Padder padder = new Padder();

  PeerChannel(Peers peers, Peers.Peer peer, Message.Traffic traffic) {
    this.peers = peers;
    this.peer = peer;
    this.traffic = traffic;
  }

  /** Drops the message if the node cannot be reached or is not keeping up. */
  void send(Message message, long nowMillis) {
    Connection current = dial(nowMillis);
    if (current != null
        && (current.isOpen()
            ? peers.hasRoomBehind(current.unsentBytes())
            : sentWhileDialling++ < MESSAGES_WHILE_DIALLING_MAX)) {
      padder.send(current, message, nowMillis);
    }
  }

  /** Keeps it dialled, as its end shows that the node has died. Returns whether it is open. */
  boolean standBy(long nowMillis) {
    Connection current = dial(nowMillis);
    return current != null && current.isOpen();
  }

  /** The present connection, or a new one if it is time to try. */
  @Nullable Connection dial(long nowMillis) {
    usedAtMillis = nowMillis;
    String address = peers.addressOf(peer.id);
    if (!Objects.equals(address, dialled)) {
      dialled = address;
      close();
      allowRedial();
    }
    if (address != null && connection == null && nowMillis >= redialAtMillis) {
      sentWhileDialling = 0;
      padder = new Padder();
      connection = peers.connect(peer.id, address, traffic, new Events());
    }
    return connection;
  }

  void allowRedial() {
    redialAtMillis = 0;
  }

  long unsentBytes() {
    return connection == null ? 0 : connection.unsentBytes();
  }

  /** Returns whether it is idle. */
  boolean closeIfIdle(long nowMillis) {
    boolean idle = nowMillis - usedAtMillis > IDLE_MILLIS_MAX;
    if (idle) {
      close();
    }
    return idle;
  }

  private void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void ended(Connection which, TransportException cause) {
    if (which == connection) {
      connection = null;
      redialAtMillis = peers.nowMillis() + redialMillis;
      redialMillis = Math.clamp(2 * redialMillis, REDIAL_MILLIS_MIN, REDIAL_MILLIS_MAX);
      peer.broke(traffic, cause);
    }
  }

  /** Each node dials its own connections, so only acknowledgements or a dismissal come back. */
  private final class Events implements Receiver {
    @Override
    public void opened(Connection which) {
      peers.onLoop(() -> {
        redialMillis = 0;
        peer.connected();
      });
    }

    @Override
    public void received(Connection which, List<Message> messages, int bytes) {
      for (Message message : messages) {
        if (WayBack.carries(message)) {
          peers.deliver(peer.id, message, () -> {});
        } else if (!(message instanceof RouteMessage.Padding)) {
          if (message instanceof ConsensusMessage word && word.messages().isEmpty()) {
            peers.deliver(peer.id, word, () -> {});
          }
          which.close();
        }
      }
    }

    @Override
    public void closed(Connection which, TransportException cause) {
      peers.onLoop(() -> ended(which, cause));
    }
  }
}
