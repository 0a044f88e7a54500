package io.tidewater.client;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.tidewater.client.core.Dialer;
import io.tidewater.client.core.Failure;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.Pipe;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.Settings;
import io.tidewater.transport.Transport;
import io.tidewater.transport.TransportException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dials real connections for a core, and hands their events to its thread. */
final class Sockets implements Dialer {
  private static final int LARGE_FRAME_BYTES = 16 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
  private static final Settings PLAIN =
      Settings.of(Codec.ofFamilies(Message.class, Message.CLIENT_FAMILIES));

  private final Transport transport;
  private final EventLoop loop;
  private final Supplier<@Nullable SslContext> tls;
  private final String token;
  private final Pipe.@Nullable Host host;
  private final Executor core;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean metAnotherCluster = new AtomicBoolean();
  private final AtomicBoolean warnedOfSettings = new AtomicBoolean();
  private final AtomicBoolean warnedOfToken = new AtomicBoolean();
  private volatile boolean hasConnected;

  Sockets(Transport transport, EventLoop loop, Tidewater.Builder options, Executor core) {
    this.transport = transport;
    this.loop = loop;
    token = options.token;
    host = options.host;
    this.core = core;
    tls = options.tls;
  }

  @Override
  public Link dial(String address, long clusterId, int node, Listener listener) {
    Handshake.Hello hello = Handshake.Hello.ofClient(clusterId, node, token);
    Events events = new Events(listener);
    if (host != null && host.isMeant(address, hello)) {
      return new Pipe(loop, host, hello, events);
    }
    Connection connection =
        transport.connect(loop, address, hello, PLAIN.withTls(tls.get()), events);
    connections.add(connection);
    return connection;
  }

  void setReading(boolean reading) {
    connections.forEach(connection -> connection.setReading(reading));
  }

  void closeAll() {
    connections.forEach(Connection::close);
  }

  private final class Events implements Receiver, Pipe.End {
    private final Listener listener;

    Events(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void opened(Connection connection) {
      opened();
    }

    @Override
    public void opened() {
      hasConnected = true;
      core.execute(listener::opened);
    }

    @Override
    public void received(Connection connection, List<Message> messages, int bytes) {
      received(messages);
    }

    @Override
    public void received(List<Message> messages) {
      core.execute(() -> messages.forEach(listener::received));
    }

    /** A large message that is on its way shows as much as a beat does. */
    @Override
    public void incomplete(Connection connection, int frameBytes, int arrivedBytes, long tag) {
      if (frameBytes >= LARGE_FRAME_BYTES) {
        beat();
      }
    }

    @Override
    public void beat(Connection connection) {
      beat();
    }

    @Override
    public void beat() {
      core.execute(listener::beat);
    }

    @Override
    public void closed(Connection connection, TransportException cause) {
      connections.remove(connection);
      closed(cause);
    }

    @Override
    public void closed(TransportException cause) {
      String reason = String.valueOf(cause.getMessage());
      if (cause.kind() == TransportException.Kind.UNAUTHORIZED) {
        if (hasConnected && !warnedOfToken.getAndSet(true)) {
          LOG.warn("A node refuses this client's token: {}", reason);
        }
        core.execute(() -> listener.denied(Failure.UNAUTHORIZED, reason));
      } else if (cause.kind() == TransportException.Kind.WRONG_CLUSTER) {
        // Workers stop only once most seeds say so, and until then have no other way to tell.
        if (!metAnotherCluster.getAndSet(true)) {
          LOG.warn("If this client's cluster has been replaced, start a new client: {}", reason);
        }
        core.execute(() -> listener.denied(Failure.WRONG_CLUSTER, reason));
      } else if (cause.isMisconfiguration()) {
        // A client that has a map goes on trying, and its workers would say nothing.
        if (hasConnected && !warnedOfSettings.getAndSet(true)) {
          LOG.warn("This client's settings do not fit a node: {}", reason);
        }
        core.execute(() -> listener.denied("misconfigured", reason));
      } else if (cause.kind() == TransportException.Kind.BUSY) {
        core.execute(() -> listener.turnedAway(reason));
      } else {
        core.execute(() -> listener.closed(reason));
      }
    }
  }
}
