package io.tidewater.relay;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/** Notices when the clock gives a lane a due job, without looking at the others. */
final class LaneAlarms {
  private record Alarm(long atMillis, long number, Lane lane) {}

  private final TreeSet<Alarm> alarms =
      new TreeSet<>(Comparator.comparingLong(Alarm::atMillis).thenComparingLong(Alarm::number));
  private final Map<Lane, Alarm> byLane = new HashMap<>();
  private long numbers;

  void set(Lane lane, long atMillis) {
    cancel(lane);
    Alarm alarm = new Alarm(atMillis, numbers++, lane);
    alarms.add(alarm);
    byLane.put(lane, alarm);
  }

  void cancel(Lane lane) {
    Alarm old = byLane.isEmpty() ? null : byLane.remove(lane);
    if (old != null) {
      alarms.remove(old);
    }
  }

  long nextMillis() {
    return alarms.isEmpty() ? Long.MAX_VALUE : alarms.first().atMillis();
  }

  void ring(long nowMillis) {
    while (!alarms.isEmpty() && alarms.first().atMillis() <= nowMillis) {
      Lane lane = alarms.removeFirst().lane();
      byLane.remove(lane);
      lane.changed();
    }
  }
}
