package io.tidewater.dispatch;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.util.List;
import java.util.stream.Stream;

/**
 * A queue's {@link Topology#peersOf peers}, as its dispatchers see them.
 *
 * @param voters those that choose who issues permits: the same, and a witness if they are only two
 * @param mayBeOld whether some may run 0.1.0, which takes no part in that choice
 */
record Peers(List<Integer> nodes, List<Integer> voters, int width, boolean mayBeOld) {
  static final Peers UNKNOWN = new Peers(List.of(), List.of(), 0, false);

  static Peers of(Topology topology, String queue) {
    List<Integer> nodes = topology.peersOf(queue);
    Stream<Integer> witness =
        topology.map().members().stream()
            .filter(member -> member.takesWork() && !nodes.contains(member.id()))
            .map(ClusterMap.Member::id)
            .limit(nodes.size() == 2 ? 1 : 0);
    return new Peers(
        nodes,
        Stream.concat(nodes.stream(), witness).toList(),
        Math.min(topology.widthOf(queue), nodes.size()),
        topology.map().formatVersion() < 2);
  }

  boolean wide() {
    return width > 1;
  }

  /** Whether it is one of the dispatchers, and not the standby, which is listed second. */
  boolean isActive(int node) {
    return nodes.contains(node) && (nodes.size() == width || nodes.get(1) != node);
  }

  /** Those that may issue permits. */
  List<Integer> issuers() {
    return nodes.subList(0, Math.min(2, nodes.size()));
  }

  /** Zero if there is none. */
  int first() {
    return nodes.isEmpty() ? 0 : nodes.getFirst();
  }
}
