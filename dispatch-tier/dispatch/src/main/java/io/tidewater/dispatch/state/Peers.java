package io.tidewater.dispatch.state;

import io.tidewater.protocol.Topology;
import java.util.List;
import java.util.stream.Stream;

/**
 * A queue's {@link Topology#peersOf peers}, as its dispatchers see them.
 *
 * @param handingOver those on either side of a seat's hand-over
 */
public record Peers(List<Integer> nodes, int width, List<Integer> handingOver) {
  public static final Peers UNKNOWN = new Peers(List.of(), 0, List.of());

  public static Peers of(Topology topology, String queue) {
    List<Integer> nodes = topology.peersOf(queue);
    List<Integer> handingOver =
        topology.seatingOf(queue).seats().stream()
            .filter(seat -> seat.partner() != 0)
            .flatMap(seat -> Stream.of(seat.dispatcher(), seat.partner()))
            .toList();
    return new Peers(nodes, Math.min(topology.widthOf(queue), nodes.size()), handingOver);
  }

  public boolean wide() {
    return width > 1;
  }

  /** Whether its workers count. Those of a narrow queue are all at its standby too. */
  public boolean isActive(int node) {
    return wide() ? nodes.contains(node) : first() == node;
  }

  /** In a narrow queue every worker comes to the first, unless it is only just taking over. */
  public boolean mayHaveWorkersBeside(int node) {
    return wide() || first() != node || !handingOver.isEmpty();
  }

  /** A narrow queue's dispatcher and its standby. */
  public List<Integer> firstTwo() {
    return nodes.subList(0, Math.min(2, nodes.size()));
  }

  /** Zero if there is none. */
  public int first() {
    return nodes.isEmpty() ? 0 : nodes.getFirst();
  }
}
