package io.tidewater.dispatch;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes at which a queue's jobs and workers may be: its dispatchers and the first standby.
 *
 * @param voters those that choose who issues permits: the same, and a witness if they are only two
 */
record Peers(List<Integer> nodes, List<Integer> voters, boolean wide) {
  static final Peers UNKNOWN = new Peers(List.of(), List.of(), false);

  static Peers of(Topology topology, String queue) {
    List<Integer> ranked = topology.dispatchersOf(queue, 0);
    int width = Math.min(topology.widthOf(queue), ranked.size());
    List<Integer> nodes = List.copyOf(ranked.subList(0, Math.min(width + 1, ranked.size())));
    Stream<Integer> witness =
        topology.map().members().stream()
            .filter(member -> member.takesWork() && !nodes.contains(member.id()))
            .map(ClusterMap.Member::id)
            .limit(nodes.size() == 2 ? 1 : 0);
    return new Peers(nodes, Stream.concat(nodes.stream(), witness).toList(), width > 1);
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
