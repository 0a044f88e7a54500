package io.tidewater.chaos.check;

import io.tidewater.chaos.check.Job.Run;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Via;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Which leases the cluster can tell to have gone to the same place, and so to crash together. */
final class Company {
  /** Longer than any lease of the load is held, extensions included. */
  private static final long REACH = 45 * Faults.SECOND;

  private record Place(String queue, boolean java, int worker) {}

  private final Map<Place, NavigableMap<Long, List<Run>>> byPlace = new HashMap<>();
  private final Map<Long, Place> placeOfDelivery = new HashMap<>();

  void add(String queue, Run run) {
    Delivery delivery = run.delivery();
    if (delivery.via() != Via.WORKER) {
      Place place = new Place(queue, delivery.via() == Via.JAVA, delivery.worker());
      placeOfDelivery.put(delivery.delivery(), place);
      byPlace
          .computeIfAbsent(place, any -> new TreeMap<>())
          .computeIfAbsent(delivery.end(), any -> new ArrayList<>())
          .add(run);
    }
  }

  /** The other leases of about that time at its named worker, its Java process or its address. */
  List<Run> near(Run run) {
    Delivery held = run.delivery();
    return byPlace
        .getOrDefault(placeOfDelivery.get(held.delivery()), new TreeMap<>())
        .subMap(held.end() - REACH, held.end() + REACH)
        .values()
        .stream()
        .flatMap(List::stream)
        .filter(other -> other.delivery().delivery() != held.delivery())
        .toList();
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
