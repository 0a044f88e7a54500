package io.tidewater.server.net;

import io.tidewater.platform.Component;
import io.tidewater.protocol.access.Tokens;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.load.EnqueueTurns;
import io.tidewater.server.runtime.Loops;
import io.tidewater.server.runtime.Strand;
import io.tidewater.server.security.Guard;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Line;
import io.tidewater.transport.SpareTurn;
import io.tidewater.transport.SpoolFile;
import io.tidewater.transport.TransportException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's clients and what they share. */
public final class Clients {
  private static final long STALL_TICKS_AT_FIRST = 3_000 / Component.TICK_MILLIS;
  private static final long STALL_TICKS_AT_LEAST = 100 / Component.TICK_MILLIS;

  final Desk logDesk;
  final Desk dispatchDesk;
  final SpoolFile frameFile = new SpoolFile();
  private final Loops loops;
  private final NetLimits limits;
  private final Seats seats;
  private final ByteBudget enqueues;
  private final ByteBudget partialFrames;
  private final ByteBudget proxied;
  private final SpareTurn spareFrame = new SpareTurn();
  private final Set<ClientLink> open = ConcurrentHashMap.newKeySet();

  private long stallTicksMax = STALL_TICKS_AT_FIRST;

  public Clients(
      Strand log, Strand dispatch, Loops loops, Supplier<EnqueueTurns> turns, NetLimits limits) {
    logDesk = new Desk(log, log.loop()::beatNanos, turns, limits.largeReplies(), _ -> {});
    dispatchDesk =
        new Desk(dispatch, dispatch.loop()::beatNanos, turns, 0, loops.slack()::delivered);
    seats = new Seats(limits::connectionsNow, () -> System.nanoTime() / 1_000_000);
    this.loops = loops;
    this.limits = limits;
    enqueues = new ByteBudget(limits.unansweredEnqueueBytes());
    partialFrames = new ByteBudget(limits.partialFrameBytes());
    proxied = new ByteBudget(limits.proxiedBytes());
  }

  /** Thread-safe. */
  public int connections() {
    return seats.taken();
  }

  /** Called on the connection's I/O thread. Without a pass the client may do everything. */
  ClientSession accept(Line connection, Guard.@Nullable Pass pass, ClientProxy.Dialer members)
      throws TransportException {
    Seats.Seat seat = seats.take(connection::turnAway);
    int readBytes = limits.readBytesAmong(seats.taken());
    if (connection instanceof Connection socket) {
      socket.limitFrames(Message.REQUEST_BYTES_MAX);
      socket.limitReads(readBytes);
    }
    String host =
        connection.remoteAddress() instanceof InetSocketAddress at ? at.getHostString() : "";
    ReadGate gate =
        new ReadGate(
            connection::setReading,
            readBytes,
            enqueues,
            partialFrames,
            spareFrame,
            pass == null ? host : pass.toString());
    return new ClientSession(
        this,
        connection,
        seat,
        gate,
        desk -> new ClientLink(desk, enqueues, connection, gate, pass),
        node -> new ClientProxy(connection, node, members, proxied));
  }

  public void tickLogSide() {
    closeStalledSenders();
    logDesk.tick();
  }

  /** Whether no client's patience is being counted in ticks. */
  public boolean isLogSideAtRest() {
    return logDesk.isAtRest() && !partialFrames.isAwaited();
  }

  public boolean isDispatchSideAtRest() {
    return dispatchDesk.isAtRest();
  }

  public void tickDispatchSide() {
    loops.slack().tick();
    dispatchDesk.tick();
  }

  /**
   * Takes the room for a large frame from clients that have stopped sending theirs, if others wait
   * for it. Patience halves with each, so one pause is forgiven and a crowd is cleared quickly.
   */
  private void closeStalledSenders() {
    if (!partialFrames.isAwaited()) {
      stallTicksMax = STALL_TICKS_AT_FIRST;
      return;
    }
    boolean closedAny = false;
    for (ClientLink link : open) {
      closedAny |= link.closeIfStalledFor(stallTicksMax);
    }
    if (closedAny) {
      stallTicksMax = Math.max(stallTicksMax / 2, STALL_TICKS_AT_LEAST);
    }
  }

  /** Closes the connections whose token was removed or changed. */
  public void tokensChanged(Tokens tokens) {
    open.forEach(link -> link.closeUnlessAmong(tokens));
  }

  void moveToProducerThreads(Line connection) {
    if (connection instanceof Connection socket) {
      loops.producers().adopt(socket);
    }
  }

  void add(ClientLink link) {
    open.add(link);
  }

  void remove(ClientLink link) {
    open.remove(link);
  }
}
