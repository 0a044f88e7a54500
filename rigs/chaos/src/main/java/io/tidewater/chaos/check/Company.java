package io.tidewater.chaos.check;

import io.tidewater.chaos.check.Job.Run;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Via;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Which leases the cluster can tell to have gone to the same place, and so to crash together. */
final class Company {
  /** Longer than any lease of the load is held, extensions included. */
  private static final long REACH = 45 * Faults.SECOND;

  private record Place(boolean java, int worker) {}

  private final Map<Place, NavigableMap<Long, List<Run>>> byPlace = new HashMap<>();
  private final Map<Long, String> queueOfDelivery = new HashMap<>();

  void add(String queue, Run run) {
    Delivery delivery = run.delivery();
    if (delivery.via() != Via.WORKER) {
      queueOfDelivery.put(delivery.delivery(), queue);
      byPlace
          .computeIfAbsent(placeOf(delivery), any -> new TreeMap<>())
          .computeIfAbsent(delivery.end(), any -> new ArrayList<>())
          .add(run);
    }
  }

  private static Place placeOf(Delivery delivery) {
    return new Place(delivery.via() == Via.JAVA, delivery.worker());
  }

  /** Its queue's other leases of about that time at its named worker, Java process or address. */
  List<Run> near(Run run) {
    return atPlaceOf(run).filter(other -> isSameQueue(run, other)).toList();
  }

  /** The same for all other queues. */
  Stream<Run> nearInOtherQueues(Run run) {
    return atPlaceOf(run).filter(other -> !isSameQueue(run, other));
  }

  private boolean isSameQueue(Run run, Run other) {
    return Objects.equals(
        queueOfDelivery.get(run.delivery().delivery()),
        queueOfDelivery.get(other.delivery().delivery()));
  }

  private Stream<Run> atPlaceOf(Run run) {
    Delivery held = run.delivery();
    if (!queueOfDelivery.containsKey(held.delivery())) {
      return Stream.empty();
    }
    return byPlace
        .getOrDefault(placeOf(held), new TreeMap<>())
        .subMap(held.end() - REACH, held.end() + REACH)
        .values()
        .stream()
        .flatMap(List::stream)
        .filter(other -> other.delivery().delivery() != held.delivery());
  }

  /**
   * Of two leases that are near. An address or a Java process may serve a fleet, but a reply goes
   * to one.
   */
  static boolean isSameProcess(Run run, Run other) {
    Delivery held = run.delivery();
    return held.worker() != Delivery.UNNAMED
        || (held.start() == other.delivery().start() && held.end() == other.delivery().end());
  }
}
