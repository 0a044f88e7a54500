package io.tidewater.server.net;

import io.tidewater.platform.Component;
import io.tidewater.protocol.access.Tokens;
import io.tidewater.server.runtime.NodeLoop;
import io.tidewater.server.security.Guard;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Receiver;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's clients and what they share. All but {@link #accept} is for the state-machine thread.
 */
public final class Clients {
  private static final int FRAME_BYTES_MAX = 4 << 20;
  private static final long STALL_TICKS_AT_FIRST = 3_000 / Component.TICK_MILLIS;
  private static final long STALL_TICKS_AT_LEAST = 100 / Component.TICK_MILLIS;

  private final NodeLoop loop;
  private final Endpoint endpoint;
  private final NetLimits limits;
  private final ByteBudget enqueues;
  private final ByteBudget partialFrames;
  private final Set<ClientLink> open = ConcurrentHashMap.newKeySet();
  private final Set<ClientLink> watched = new LinkedHashSet<>();
  private int largeRepliesFree;
  private long stallTicksMax = STALL_TICKS_AT_FIRST;

  public Clients(NodeLoop loop, Endpoint endpoint, NetLimits limits) {
    this.loop = loop;
    this.endpoint = endpoint;
    this.limits = limits;
    enqueues = new ByteBudget(limits.unansweredEnqueueBytes());
    partialFrames = new ByteBudget(limits.partialFrameBytes());
    largeRepliesFree = limits.largeReplies();
  }

  /** Called on the connection's I/O thread. Without a pass the client may do everything. */
  Receiver accept(Connection connection, Guard.@Nullable Pass pass) {
    connection.limitFrames(FRAME_BYTES_MAX);
    int readBytes = limits.readBytesAmong(count());
    connection.limitReads(readBytes);
    ReadGate gate = new ReadGate(connection::setReading, readBytes, enqueues, partialFrames);
    return new ClientSession(loop, gate, new ClientLink(this, connection, gate, pass));
  }

  public void tick() {
    closeStalledSenders();
    if (!watched.isEmpty()) {
      List<ClientLink> links = List.copyOf(watched);
      watched.clear();
      links.stream().filter(ClientLink::tick).forEach(watched::add);
    }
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

  /** Thread-safe. */
  int count() {
    return open.size();
  }

  NodeLoop loop() {
    return loop;
  }

  Endpoint endpoint() {
    return endpoint;
  }

  ByteBudget enqueues() {
    return enqueues;
  }

  void add(ClientLink link) {
    open.add(link);
  }

  void remove(ClientLink link) {
    open.remove(link);
  }

  void watch(ClientLink link) {
    watched.add(link);
  }

  boolean tryStartLargeReply() {
    if (largeRepliesFree == 0) {
      return false;
    }
    largeRepliesFree--;
    return true;
  }

  void endLargeReply() {
    largeRepliesFree++;
  }
}
