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
record Peers(List<Integer> nodes, List<Integer> voters, boolean wide, boolean mayBeOld) {
  static final Peers UNKNOWN = new Peers(List.of(), List.of(), false, false);

  static Peers of(Topology topology, String queue) {
    List<Integer> nodes = topology.peersOf(queue);
    Stream<Integer> witness =
        topology.map().members().stream()
            .filter(member -> member.takesWork() && !nodes.contains(member.id()))
            .map(ClusterMap.Member::id)
            .limit(nodes.size() == 2 ? 1 : 0);
    boolean wide = topology.widthOf(queue) > 1 && nodes.size() > 1;
    return new Peers(
        nodes,
        Stream.concat(nodes.stream(), witness).toList(),
        wide,
        topology.map().formatVersion() < 2);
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
