package io.tidewater.relay;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Notices when a lane gets a due job, by a change or by the clock, without looking at the others.
 */
final class LaneAlarms {
  private record Alarm(long atMillis, long number, Lane lane) {}

  private final Set<Lane> changed = new LinkedHashSet<>();
  private final TreeSet<Alarm> alarms =
      new TreeSet<>(Comparator.comparingLong(Alarm::atMillis).thenComparingLong(Alarm::number));
  private final Map<Lane, Alarm> byLane = new HashMap<>();
  private long numbers;

  void changed(Lane lane) {
    changed.add(lane);
  }

  void ring(long nowMillis) {
    while (!alarms.isEmpty() && alarms.first().atMillis() <= nowMillis) {
      Lane lane = alarms.removeFirst().lane();
      byLane.remove(lane);
      changed.add(lane);
    }
  }

  void review(long nowMillis) {
    if (changed.isEmpty()) {
      return;
    }
    for (Lane lane : changed) {
      long dueAt = lane.nextDueAtMillis();
      Alarm old = byLane.remove(lane);
      if (old != null) {
        alarms.remove(old);
      }
      if (dueAt > nowMillis && dueAt != Long.MAX_VALUE) {
        Alarm alarm = new Alarm(dueAt, numbers++, lane);
        alarms.add(alarm);
        byLane.put(lane, alarm);
      }
      lane.queue.review(lane, dueAt <= nowMillis);
    }
    changed.clear();
  }
}
