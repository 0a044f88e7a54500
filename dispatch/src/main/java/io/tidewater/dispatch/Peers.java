package io.tidewater.dispatch;

import io.tidewater.protocol.Topology;
import java.util.List;

/**
 * The nodes at which a queue's jobs and workers may be: its dispatchers and the first standby.
 *
 * @param nodes the first issues the permits of limited types
 */
record Peers(List<Integer> nodes, boolean wide) {
  static final Peers UNKNOWN = new Peers(List.of(), false);

  static Peers of(Topology topology, String queue) {
    List<Integer> ranked = topology.dispatchersOf(queue, 0);
    int width = Math.min(topology.widthOf(queue), ranked.size());
    return new Peers(List.copyOf(ranked.subList(0, Math.min(width + 1, ranked.size()))), width > 1);
  }

  /** Zero if there is none. */
  int first() {
    return nodes.isEmpty() ? 0 : nodes.getFirst();
  }
}
