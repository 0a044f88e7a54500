package io.tidewater.server.net;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.control.AddressBook;
import io.tidewater.control.ControlMessage.Introduction;
import io.tidewater.platform.Network;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.server.node.DispatchSide;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.server.runtime.Loops;
import io.tidewater.server.runtime.Strand;
import io.tidewater.server.security.Security;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.ProtocolVersions;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.Settings;
import io.tidewater.transport.TransportException;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Network} on real connections: one for each node and class of traffic, dialled when
 * first needed. Thread-safe.
 */
public final class Peers implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final long UNHANDLED_BYTES_MAX = 8 << 20;

  /** A connection with less than this unsent is keeping up, whatever the others do. */
  private static final long KEEPING_UP_BYTES = 256 << 10;

  private static final int TICKS_PER_SWEEP = 10;

  /** See {@link io.tidewater.server.node.Node#dismissal}. */
  public interface Dismissals {
    Optional<Message> of(int from, ConsensusMessage message);
  }

  private final Dismissals dismissals;
  private final Strand log;
  private final Strand dispatch;
  private final Loops loops;
  private final Settings settings;
  private final AddressBook book;
  private final Clock clock;
  private final Security security;
  private final long unsentBytesMax;
  private final Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>();
  private final Map<Integer, WayBack> waysBack = new ConcurrentHashMap<>();
  private volatile long nowMillis;
  private long unsentBytes;
  private long ticks;

  public Peers(
      Strand log,
      Strand dispatch,
      Loops loops,
      Settings settings,
      AddressBook book,
      Clock clock,
      Security security,
      NetLimits limits,
      Dismissals dismissals) {
    this.dismissals = dismissals;
    this.log = log;
    this.dispatch = dispatch;
    this.loops = loops;
    this.settings = settings;
    this.book = book;
    this.clock = clock;
    this.security = security;
    this.unsentBytesMax = limits.unsentToPeersBytes();
  }

  @Override
  public void send(int node, Message message) {
    if (node == book.self()) {
      deliver(node, message, () -> {});
    } else {
      sendToPeer(node, message);
    }
  }

  private synchronized void sendToPeer(int node, Message message) {
    PeerChannel channel =
        peers.computeIfAbsent(node, (int id) -> new Peer(id)).channel(message.traffic());
    WayBack way = WayBack.carries(message) ? waysBack.get(node) : null;
    if (way != null && way.isUsable(nowMillis) && channel.standBy(nowMillis)) {
      way.padder.send(way.connection, message, nowMillis);
    } else {
      channel.send(message, nowMillis);
    }
  }

  void deliver(int from, Message message, Runnable handled) {
    if (DispatchSide.takesFromPeer(message)) {
      dispatch.loop().executeOnBeat(() -> take(dispatch, from, message, handled));
    } else if (message instanceof RelayMessage.ToRelay) {
      log.loop().executeWhenFree(() -> take(log, from, message, handled));
    } else {
      log.loop().execute(() -> take(log, from, message, handled));
    }
  }

  private static void take(Strand strand, int from, Message message, Runnable handled) {
    strand.side().receive(from, message);
    handled.run();
  }

  /** Asking keeps the dialling going, since nobody may send to a node that seems broken. */
  @Override
  public synchronized boolean isBroken(int node) {
    Peer peer = peers.get(node);
    if (peer == null || peer.trouble == null) {
      return false;
    }
    peer.channel(peer.broken).dial(nowMillis);
    return true;
  }

  public synchronized void tick() {
    nowMillis = clock.monotonicMillis();
    if (++ticks % TICKS_PER_SWEEP == 0) {
      unsentBytes = 0;
      for (Iterator<Peer> each = peers.values().iterator(); each.hasNext(); ) {
        Collection<PeerChannel> channels = each.next().channels.values();
        channels.removeIf(channel -> channel.closeIfIdle(nowMillis));
        unsentBytes += channels.stream().mapToLong(PeerChannel::unsentBytes).sum();
        if (channels.isEmpty()) {
          each.remove();
        }
      }
    }
  }

  /** Called on the I/O thread of a connection that a peer has dialled. */
  Receiver accept(int from) {
    onLoop(() -> heardFrom(from));
    return new Receiver() {
      private long unhandledBytes;
      private @Nullable String address;
      private @Nullable WayBack wayBack;

      @Override
      public void opened(Connection connection) {
        loops.fromPeers().adoptPeer(connection);
      }

      @Override
      public void received(Connection connection, List<Message> messages, int bytes) {
        account(connection, bytes);

        AtomicInteger unhandled = new AtomicInteger(messages.size());
        Runnable handled =
            () -> {
              if (unhandled.decrementAndGet() == 0) {
                account(connection, -bytes);
              }
            };
        for (Message message : messages) {
          if (message instanceof Introduction introduction) {
            address = introduction.address();
            handled.run();
          } else if (message instanceof RouteMessage.Padding) {
            handled.run();
          } else {
            if (message instanceof ConsensusMessage.Urgent urgent && !urgent.acknowledges()) {
              log.loop().execute(() -> dismissals.of(from, urgent).ifPresent(connection::send));
            }
            Message screened = address == null ? message : book.screen(from, address, message);
            if (screened instanceof ConsensusMessage.Replication) {
              noteEntriesOn(connection);
            }
            deliver(from, screened, handled);
          }
        }
      }

      private void noteEntriesOn(Connection connection) {
        wayBack = wayBack == null ? new WayBack(connection) : wayBack;
        wayBack.heard(nowMillis);
        waysBack.put(from, wayBack);
      }

      private synchronized void account(Connection connection, int bytes) {
        unhandledBytes += bytes;
        connection.setReading(unhandledBytes <= UNHANDLED_BYTES_MAX);
      }

      @Override
      public void closed(Connection connection, TransportException cause) {
        if (wayBack != null) {
          waysBack.remove(from, wayBack);
        }
        LOG.debug("Node {} no longer sends on one connection: {}", from, cause.getMessage());
      }
    };
  }

  private void heardFrom(int node) {
    Peer peer = peers.get(node);
    if (peer != null) {
      peer.channels.values().forEach(PeerChannel::allowRedial);
    }
  }

  @Nullable String addressOf(int node) {
    return book.addressOf(node);
  }

  /** A negative number is a seed, whatever its ID. */
  Connection connect(int node, String address, Message.Traffic traffic, Receiver receiver) {
    var hello =
        new Handshake.Hello(
            ProtocolVersions.CURRENT,
            // A seed of another cluster is let through, for the node to stop with a clear error.
            node < 0 ? 0 : book.clusterId(),
            book.self(),
            Math.max(node, 0),
            traffic,
            security.clusterSecret());
    Connection connection = loops.toPeers().connect(address, hello, settings, receiver);
    security.noteDialled(connection);
    connection.send(new Introduction(book.ownAddress(), 0));
    return connection;
  }

  /** For a client that cannot reach the member itself. Null if that is none. */
  @Nullable Connection connectAsClient(int node, String token, Receiver receiver) {
    String address = node > 0 && node != book.self() ? book.addressOf(node) : null;
    var hello = Handshake.Hello.ofClient(book.clusterId(), node, token);
    return address == null ? null : loops.toPeers().connect(address, hello, settings, receiver);
  }

  boolean hasRoomBehind(long queuedBytes) {
    return queuedBytes < KEEPING_UP_BYTES
        || (queuedBytes < unsentBytesMax / 2 && unsentBytes < unsentBytesMax);
  }

  long nowMillis() {
    return nowMillis;
  }

  /** Runs it later, under this object's lock, so that an I/O thread never waits for that. */
  void onLoop(Runnable event) {
    log.loop()
        .execute(() -> {
          synchronized (this) {
            event.run();
          }
        });
  }

  /** Another node, and why it cannot be reached if it cannot. */
  final class Peer {
    final int id;
    private final Map<Message.Traffic, PeerChannel> channels = new EnumMap<>(Message.Traffic.class);
    private TransportException.@Nullable Kind trouble;
    private Message.Traffic broken = Message.Traffic.URGENT;

    private Peer(int id) {
      this.id = id;
    }

    private PeerChannel channel(Message.Traffic traffic) {
      PeerChannel channel = channels.get(traffic);
      if (channel == null) {
        channel = new PeerChannel(Peers.this, this, traffic);
        channels.put(traffic, channel);
      }
      return channel;
    }

    void connected() {
      if (trouble != null) {
        LOG.info("Reached {}", this);
        trouble = null;
        channels.values().forEach(PeerChannel::allowRedial);
      }
    }

    void broke(Message.Traffic traffic, TransportException cause) {
      if (trouble == null || (cause.isMisconfiguration() && cause.kind() != trouble)) {
        LOG.warn("Cannot reach {}: {}", this, cause.getMessage());
      }
      trouble = cause.kind();
      broken = traffic;
    }

    @Override
    public String toString() {
      return (id > 0 ? "node " + id : "the seed") + " at " + book.addressOf(id);
    }
  }
}
