package io.tidewater.world;

import io.tidewater.platform.Network;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The network between hosts. Messages of one traffic class keep their order unless told not to. */
public final class Wires {
  private static final long BREAK_NOTICED_NANOS = 2_000 * World.MILLI;

  /** Sees each message between nodes as it is sent. */
  public interface Tap {
    /** Returns false to lose the message. */
    boolean passes(int from, int to, Message message);
  }

  /** One direction between two hosts. */
  private static final class Route {
    final long[] lastArrivalNanos = new long[Message.Traffic.values().length];
    long cutAtNanos = -1;
    boolean isReset;
    long lagNanos;
    long busyUntilNanos;
  }

  private final World world;
  private final Map<Long, Route> routes = new HashMap<>();
  private final List<Tap> taps = new ArrayList<>();
  private final Map<Integer, Long> distanceNanos = new HashMap<>();
  private final Map<Integer, Integer> nodesOfDoubles = new TreeMap<>();
  private final Map<Integer, Long> bulkBytesPerSecond = new HashMap<>();
  private @Nullable Codec<Message> codec;
  private long latencyNanos = 200_000;
  private double loss;
  private double duplication;
  private double reordering;
  private long reorderingNanos;

  Wires(World world) {
    this.world = world;
  }

  /** Encodes and decodes every message, as a socket would. */
  public void useCodec(Codec<Message> codec) {
    this.codec = codec;
  }

  /**
   * Lets a host that has yet to start pass for another, as two machines with one name do. What is
   * sent to that name reaches both, unless it is cut. Cuts and taps still go by host.
   */
  public void addDouble(int host, int node) {
    nodesOfDoubles.put(host, node);
  }

  int nodeOn(int host) {
    return nodesOfDoubles.getOrDefault(host, host);
  }

  public void tap(Tap tap) {
    taps.add(tap);
  }

  /** The mean one-way delay, 200 at first. */
  public void setLatencyMicros(long micros) {
    latencyNanos = micros * 1_000;
  }

  /** Adds this much to each message between the host and any other. */
  public void setDistanceMillis(int host, long millis) {
    distanceNanos.put(host, millis * World.MILLI);
  }

  /** Bulk messages to the host queue for a link of this speed. It needs a codec. */
  public void setBulkBytesPerSecond(int host, long bytes) {
    bulkBytesPerSecond.put(host, bytes);
  }

  public void setLoss(double probability) {
    loss = probability;
  }

  public void setDuplication(double probability) {
    duplication = probability;
  }

  /** Holds some messages back for about this long, while later ones pass. */
  public void setReordering(double probability, long meanMillis) {
    reordering = probability;
    reorderingNanos = meanMillis * World.MILLI;
  }

  /** Loses what one host sends to another. Connections between them stall. */
  public void cutOneWay(int from, int to) {
    Route route = route(from, to);
    if (route.cutAtNanos < 0 && from != to) {
      world.trace("cut n" + from + " -> n" + to);
      route.cutAtNanos = world.nowNanos();
    }
  }

  public void cut(int one, int other) {
    cutOneWay(one, other);
    cutOneWay(other, one);
  }

  /** A cut that both ends notice at once, as when a firewall answers with resets. */
  public void reset(int one, int other) {
    cut(one, other);
    route(one, other).isReset = true;
    route(other, one).isReset = true;
  }

  /** Delays what one node sends to another by this much more. The way back is as before. */
  public void setLagMillis(int from, int to, long millis) {
    route(from, to).lagNanos = millis * World.MILLI;
  }

  public void partition(Collection<Integer> side, Collection<Integer> otherSide) {
    side.forEach(one -> otherSide.forEach(other -> cut(one, other)));
  }

  /** Ends every cut. */
  public void heal() {
    world.trace("network heals");
    for (Route route : routes.values()) {
      route.cutAtNanos = -1;
      route.isReset = false;
    }
  }

  /** Ends every cut, and all lag, loss, duplication and reordering. */
  public void calm() {
    heal();
    routes.values().forEach(route -> route.lagNanos = 0);
    loss = 0;
    duplication = 0;
    reordering = 0;
  }

  public boolean isCut(int from, int to) {
    return route(from, to).cutAtNanos >= 0;
  }

  Network endOf(int self) {
    return new Network() {
      @Override
      public void send(int node, Message message) {
        if (node == nodeOn(self)) {
          carry(self, self, message);
          return;
        }
        carry(self, node, message);
        nodesOfDoubles.forEach((host, name) -> {
          if (name == node) {
            carry(self, host, message);
          }
        });
      }

      @Override
      public boolean isBroken(int node) {
        long cutAtNanos = Math.max(route(self, node).cutAtNanos, route(node, self).cutAtNanos);
        if (cutAtNanos >= 0) {
          return route(self, node).isReset || world.nowNanos() - cutAtNanos > BREAK_NOTICED_NANOS;
        }
        Host<?> peer = world.host(node);
        return peer == null || peer.isKnownDown();
      }
    };
  }

  long delayNanos() {
    return world.latencyNanos(latencyNanos);
  }

  Message copyOf(Message message) {
    return codec == null ? message : codec.decode(codec.encode(message));
  }

  @SuppressWarnings("EnumOrdinal") // Only an array index, within one run.
  private void carry(int from, int to, Message message) {
    Route route = route(from, to);
    boolean remote = from != to;
    boolean lost = route.cutAtNanos >= 0 || (remote && world.chance(loss));
    for (int i = 0; i < taps.size(); i++) {
      lost |= !taps.get(i).passes(from, to, message);
    }
    if (world.isTracing()) {
      world.trace("n" + from + (lost ? " -x n" : " -> n") + to + " " + Describe.value(message));
    }
    if (lost) {
      return;
    }
    Message copy = remote ? copyOf(message) : message;
    Runnable arrival = () -> arrive(from, to, copy);
    int lane = message.traffic().ordinal();
    long arrivalNanos = world.nowNanos() + (remote ? delayNanos() : 1_000);
    if (remote) {
      arrivalNanos += distanceNanos.getOrDefault(from, 0L) + distanceNanos.getOrDefault(to, 0L);
      arrivalNanos += route.lagNanos;
    }
    Long speed = message.traffic() == Message.Traffic.BULK ? bulkBytesPerSecond.get(to) : null;
    if (remote && speed != null) {
      long bytes = Objects.requireNonNull(codec).encode(message).length;
      route.busyUntilNanos =
          Math.max(route.busyUntilNanos, world.nowNanos()) + bytes * 1_000 * World.MILLI / speed;
      arrivalNanos += route.busyUntilNanos - world.nowNanos();
    }
    if (remote && world.chance(reordering)) {
      arrivalNanos += world.latencyNanos(reorderingNanos);
    } else {
      arrivalNanos = Math.max(arrivalNanos, route.lastArrivalNanos[lane]);
      route.lastArrivalNanos[lane] = arrivalNanos;
    }
    world.afterNanos(arrivalNanos - world.nowNanos(), arrival);
    if (remote && world.chance(duplication)) {
      world.afterNanos(world.latencyNanos(latencyNanos + reorderingNanos), arrival);
    }
  }

  private void arrive(int from, int to, Message message) {
    Host<?> host = world.host(to);
    if (host != null) {
      host.execute(program -> program.receive(nodeOn(from), message));
    }
  }

  private Route route(int from, int to) {
    return routes.computeIfAbsent(from * 1_000_003L + to, _ -> new Route());
  }
}
