package io.tidewater.client.core;

import io.tidewater.protocol.Seating;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * At which dispatchers a worker belongs. It draws a hash, and sits wherever the jobs of that hash
 * go, unless its dispatcher has lent it to another. A large worker takes the next seats too.
 */
final class Places {
  private final Cluster cluster;
  private final Demand demand;
  private final long lot;

  /** From the dispatcher of one of its seats, to the one that it has been lent to. */
  private final Map<Integer, Integer> loans = new HashMap<>();

  private List<Peer> seated = List.of();

  Places(Cluster cluster, Demand demand) {
    this.cluster = cluster;
    this.demand = demand;
    lot = cluster.drawLot();
  }

  /** The dispatcher that the map gives it, answering or not, or 0 if there is none. */
  int home() {
    List<Integer> ranked = cluster.dispatchersOf(demand.queue(), lot);
    return ranked.isEmpty() ? 0 : ranked.get(0);
  }

  /** Whether each of its dispatchers gets only a share of the slots. */
  boolean dividesSlots() {
    return dispatchersMax() > 1;
  }

  /** Where it is to be subscribed now. */
  List<Peer> choose() {
    List<Peer> present =
        dividesSlots() ? spreadOut() : cluster.liveDispatchersOf(demand.queue(), lot, 0);
    if (!present.equals(seated) || !seating().isWide()) {
      seated = present;
      loans.clear();
    }
    List<Peer> chosen = new ArrayList<>(present);
    loans.entrySet().removeIf(loan -> !lend(chosen, loan.getKey(), loan.getValue()));
    return chosen;
  }

  /** The dispatcher on {@code from} has sent it to that on {@code to}. */
  void moved(int from, int to) {
    int owner =
        loans.entrySet().stream()
            .filter(loan -> loan.getValue() == from)
            .map(Map.Entry::getKey)
            .findAny()
            .orElse(from);
    loans.put(owner, to);
  }

  /** A dispatcher with an older map may have named a node from which nobody would call it back. */
  private boolean lend(List<Peer> chosen, int from, int to) {
    int index = seated.indexOf(cluster.peer(from));
    Peer borrower = cluster.peersOf(demand.queue()).contains(to) ? cluster.peer(to) : null;
    if (index < 0
        || borrower == null
        || chosen.contains(borrower)
        || !borrower.isUsable()
        || borrower.isCutOff()) {
      return false;
    }
    chosen.set(index, borrower);
    return true;
  }

  /** If it has room for more after all of the seats, it sits on both sides of each hand-over. */
  private List<Peer> spreadOut() {
    List<Seating.Seat> seats = seating().seats();
    int first = seating().indexOf(lot);
    int max = dispatchersMax();
    Set<Peer> found = new LinkedHashSet<>();
    for (int step = 0; step < 2 * seats.size() && found.size() < max; step++) {
      long hash = seats.get((first + step) % seats.size()).firstHash();
      long side = (lot + step / seats.size()) & 1;
      // Of two neighbouring hashes in the seat, one is on each side.
      found.addAll(cluster.liveDispatchersOf(demand.queue(), hash + ((hash ^ side) & 1), 0));
    }
    return List.copyOf(found);
  }

  private int dispatchersMax() {
    return seating().isWide()
        ? Math.min(seating().spread(), demand.count() / Seating.SLOTS_A_DISPATCHER_MIN)
        : 1;
  }

  private Seating seating() {
    return cluster.topology().seatingOf(demand.queue());
  }
}
