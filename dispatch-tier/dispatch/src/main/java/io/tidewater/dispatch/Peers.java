package io.tidewater.dispatch;

import io.tidewater.protocol.Topology;
import java.util.List;

/** A queue's {@link Topology#peersOf peers}, as its dispatchers see them. */
record Peers(List<Integer> nodes, int width) {
  static final Peers UNKNOWN = new Peers(List.of(), 0);

  static Peers of(Topology topology, String queue) {
    List<Integer> nodes = topology.peersOf(queue);
    return new Peers(nodes, Math.min(topology.widthOf(queue), nodes.size()));
  }

  boolean wide() {
    return width > 1;
  }

  /** Whether it is one of the dispatchers, and not the standby, which is listed second. */
  boolean isActive(int node) {
    return nodes.contains(node) && (nodes.size() == width || nodes.get(1) != node);
  }

  /** The first dispatcher and its standby. */
  List<Integer> firstTwo() {
    return nodes.subList(0, Math.min(2, nodes.size()));
  }

  /** Zero if there is none. */
  int first() {
    return nodes.isEmpty() ? 0 : nodes.getFirst();
  }
}
