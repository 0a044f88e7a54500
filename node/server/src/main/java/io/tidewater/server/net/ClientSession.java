package io.tidewater.server.net;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.wire.Tag;
import io.tidewater.server.node.DispatchSide;
import io.tidewater.server.runtime.NodeLoop;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Line;
import io.tidewater.transport.Pipe;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.SpoolFile;
import io.tidewater.transport.TransportException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries what happens on a client's connection from its I/O thread to the state machines. */
final class ClientSession implements Receiver, Pipe.End {
  private static final Logger LOG = LoggerFactory.getLogger(ClientSession.class);

  private static final long ENQUEUE_TAG =
      Objects.requireNonNull(ShardRequest.Enqueue.class.getAnnotation(Tag.class)).value();

  private final Clients clients;
  private final Line connection;
  private final Seats.Seat seat;
  private final ReadGate gate;
  private final Function<Desk, ClientLink> links;
  private final IntFunction<ClientProxy> proxies;
  private final ClientLink logLink;

  /** Made at the first worker's request. */
  private @Nullable ClientLink dispatchLink;

  private @Nullable ClientProxy proxy;
  private boolean isProducer;

  ClientSession(
      Clients clients,
      Line connection,
      Seats.Seat seat,
      ReadGate gate,
      Function<Desk, ClientLink> links,
      IntFunction<ClientProxy> proxies) {
    this.proxies = proxies;
    this.clients = clients;
    this.connection = connection;
    this.seat = seat;
    this.gate = gate;
    this.links = links;
    logLink = links.apply(clients.logDesk);
  }

  @Override
  public void opened(Connection socket) {
    opened();
  }

  @Override
  public void opened() {
    clients.add(logLink);
  }

  @Override
  public void received(Connection socket, List<Message> messages, int bytes) {
    take(messages, bytes);
  }

  /** They share the sender's memory, and only enqueues are large, which have their own budget. */
  @Override
  public void received(List<Message> messages) {
    take(messages, 0);
  }

  private void take(List<Message> messages, int bytes) {
    try {
      for (Message message : messages) {
        seat.noteRequest(message);
      }
    } catch (TransportException e) {
      connection.turnAway(e);
      return;
    }
    if (proxy == null && !messages.isEmpty() && messages.getFirst() instanceof Routing.Proxy to) {
      proxy = proxies.apply(to.node());
      messages = messages.subList(1, messages.size());
    }
    if (proxy == null) {
      serve(messages, bytes);
    } else {
      gate.arrived(bytes, 0);
      proxy.fromClient(messages, () -> gate.handled(bytes));
    }
  }

  private void serve(List<Message> messages, int bytes) {
    long enqueueBytes = 0;
    int forDispatch = 0;
    long[] charges = new long[messages.size()];
    for (int i = 0; i < charges.length; i++) {
      forDispatch += DispatchSide.takesFromClient(messages.get(i)) ? 1 : 0;
      charges[i] = ClientLink.chargeOf(messages.get(i));
      enqueueBytes += charges[i];
    }
    if (forDispatch > 0 && dispatchLink == null) {
      dispatchLink = links.apply(clients.dispatchDesk);
    }
    if (enqueueBytes > 0 && !isProducer) {
      isProducer = true;
      clients.moveToProducerThreads(connection);
    }
    gate.arrived(bytes, enqueueBytes);
    if (forDispatch == messages.size()) {
      ClientLink link = Objects.requireNonNull(dispatchLink);
      dispatchLoop()
          .executeDraining(() -> {
            receive(link, messages, charges, true);
            link.handled(bytes);
          });
    } else {
      inTurn(
          link -> receive(link, messages, charges, true),
          () -> {
            receive(logLink, messages, charges, false);
            logLink.handled(bytes);
          });
    }
  }

  @Override
  public void incomplete(Connection socket, int frameBytes, int arrivedBytes, long tag) {
    if (tag >= 0) {
      gate.incomplete(frameBytes, arrivedBytes, tag == ENQUEUE_TAG);
    }
  }

  @Override
  public @Nullable SpoolFile fileForFrame() {
    return gate.hasFileTurn() ? clients.frameFile : null;
  }

  @Override
  public void fileFailed(IOException cause) {
    LOG.warn("A large request waits, as it cannot go to a temporary file: {}", cause.toString());
    gate.fileFailed();
  }

  @Override
  public void closed(Connection socket, TransportException cause) {
    closed(cause);
  }

  @Override
  public void closed(TransportException cause) {
    LOG.debug("The client at {} has gone: {}", connection.remoteAddress(), cause.getMessage());
    seat.leave();
    gate.close();
    if (proxy != null) {
      proxy.clientClosed();
    }
    inTurn(
        ClientLink::closed,
        () -> {
          clients.remove(logLink);
          logLink.closed();
        });
  }

  /** A worker takes the reply to a later request as proof that its subscription has been read. */
  private void inTurn(Consumer<ClientLink> onDispatchSide, Runnable onLogSide) {
    ClientLink link = dispatchLink;
    NodeLoop logLoop = clients.logDesk.strand.loop();
    if (link == null) {
      logLoop.executeOnBeat(onLogSide);
    } else {
      dispatchLoop()
          .executeDraining(() -> {
            onDispatchSide.accept(link);
            logLoop.executeDraining(onLogSide);
          });
    }
  }

  private static void receive(
      ClientLink link, List<Message> messages, long[] charges, boolean isDispatchSide) {
    for (int i = 0; i < charges.length; i++) {
      if (DispatchSide.takesFromClient(messages.get(i)) == isDispatchSide) {
        link.receive(messages.get(i), charges[i]);
      }
    }
  }

  private NodeLoop dispatchLoop() {
    return clients.dispatchDesk.strand.loop();
  }
}
