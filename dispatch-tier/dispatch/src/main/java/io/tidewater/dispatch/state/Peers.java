package io.tidewater.dispatch.state;

import io.tidewater.protocol.Topology;
import java.util.List;

/** A queue's {@link Topology#peersOf peers}, as its dispatchers see them. */
public record Peers(List<Integer> nodes, int width) {
  public static final Peers UNKNOWN = new Peers(List.of(), 0);

  public static Peers of(Topology topology, String queue) {
    List<Integer> nodes = topology.peersOf(queue);
    return new Peers(nodes, Math.min(topology.widthOf(queue), nodes.size()));
  }

  public boolean wide() {
    return width > 1;
  }

  /** Whether it is one of the dispatchers, and not the standby, which is listed second. */
  public boolean isActive(int node) {
    return nodes.contains(node) && (nodes.size() == width || nodes.get(1) != node);
  }

  /** The first dispatcher and its standby. */
  public List<Integer> firstTwo() {
    return nodes.subList(0, Math.min(2, nodes.size()));
  }

  /** Zero if there is none. */
  public int first() {
    return nodes.isEmpty() ? 0 : nodes.getFirst();
  }
}
