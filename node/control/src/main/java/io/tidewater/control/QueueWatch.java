package io.tidewater.control;

import static io.tidewater.control.LoadMeter.BUSY_QUEUE_JOBS_PER_SECOND;

import io.tidewater.control.ControlMessage.Load;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.Topology;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** What the control group's leader makes of the nodes' reports about queues. */
final class QueueWatch {
  /** Loads rise at once and fall over a minute, so that a queue's width does not flap. */
  private static final double FALL_MILLIS = 60_000;

  /** Long enough for workers to have moved, and for heartbeats to show the effect. */
  private static final long SETTLE_MILLIS = 3_000;

  /** A width that a queue needs until its rate has halved, as its dispatchers lagged with less. */
  private record Lesson(int width, long jobsPerSecond) {}

  private record Seated(Seating seating, long sinceMillis) {}

  private final Map<String, QueueLoad> loads = new TreeMap<>();
  private final Map<String, Lesson> lessons = new TreeMap<>();
  private final Map<String, Seated> seatings = new TreeMap<>();
  private long updatedAtMillis;
  private long widenedAtMillis;

  QueueWatch(long nowMillis) {
    updatedAtMillis = nowMillis;
    widenedAtMillis = nowMillis;
  }

  void update(Collection<Load> reports, long nowMillis) {
    Map<String, Long> intake = new TreeMap<>();
    Map<String, QueueLoad> arriving = new TreeMap<>();
    Map<String, QueueLoad> now = new TreeMap<>();
    for (Load report : reports) {
      report.queueIntake().forEach((queue, rate) -> intake.merge(queue, rate, Long::sum));
      report.arriving().forEach((queue, load) -> arriving.merge(queue, load, QueueLoad::plus));
      report.dispatched().forEach((queue, load) -> now.merge(queue, load, QueueLoad::plus));
    }
    // A dispatcher that is behind starts fewer jobs than come in, and one that drains starts more.
    intake.forEach(
        (queue, rate) -> now.merge(queue, new QueueLoad(rate, 0, 0), QueueLoad::atLeast));
    arriving.forEach((queue, load) -> now.merge(queue, load, QueueLoad::atLeast));

    double kept = Math.max(0, 1 - (nowMillis - updatedAtMillis) / FALL_MILLIS);
    updatedAtMillis = nowMillis;
    loads.replaceAll((_, load) -> load.times(kept));
    loads
        .values()
        .removeIf(
            load -> Math.max(load.jobsPerSecond(), load.workers()) < BUSY_QUEUE_JOBS_PER_SECOND);
    now.forEach((queue, load) -> loads.merge(queue, load, QueueLoad::atLeast));
    lessons
        .entrySet()
        .removeIf(lesson ->
            2 * loadOf(lesson.getKey()).jobsPerSecond() < lesson.getValue().jobsPerSecond());
  }

  /** Gives more dispatchers to a queue that leaves its own short, while other nodes have room. */
  void widenForRoom(
      Map<Integer, Load> reports, Map<Integer, Room> rooms, Topology topology, long nowMillis) {
    double least = rooms.values().stream().mapToDouble(Room::load).min().orElse(0);
    reports.forEach((node, report) -> {
      Room room = rooms.getOrDefault(node, Room.UNMEASURED);
      if (room.isShort()
          && room.isSettled()
          && room.load() >= least + Room.MARGIN
          && nowMillis - widenedAtMillis >= SETTLE_MILLIS) {
        widen(report, topology, nowMillis);
      }
    });
  }

  /** Doubles the width of the queue that is most of the dispatcher's work. */
  private void widen(Load lagging, Topology topology, long nowMillis) {
    long all = lagging.dispatched().values().stream().mapToLong(QueueLoad::jobsPerSecond).sum();
    for (Map.Entry<String, QueueLoad> each : lagging.dispatched().entrySet()) {
      String queue = each.getKey();
      int width = topology.widthOf(queue);
      long rate = each.getValue().jobsPerSecond();
      Lesson before = lessons.get(queue);
      if (rate >= BUSY_QUEUE_JOBS_PER_SECOND
          && 2 * rate > all
          && width < topology.rankingOf(queue).size()
          && (before == null || before.width() <= width)) {
        lessons.put(queue, new Lesson(2 * width, loadOf(queue).jobsPerSecond()));
        widenedAtMillis = nowMillis;
      }
    }
  }

  Map<String, Survey.Queue> queues(Topology topology, long nowMillis) {
    seatings.keySet().retainAll(loads.keySet());
    Map<String, Survey.Queue> queues = new TreeMap<>();
    loads.forEach((queue, load) -> {
      int width = topology.widthOf(queue);
      if (!seatings.containsKey(queue)
          && width > 1
          && load.jobsPerSecond() >= BUSY_QUEUE_JOBS_PER_SECOND) {
        // An earlier leader may have widened it for lag, which the load alone does not show.
        lessons.putIfAbsent(queue, new Lesson(width, load.jobsPerSecond()));
      }
      Lesson lesson = lessons.get(queue);
      Seated seated =
          seatings.merge(
              queue,
              new Seated(topology.seatingOf(queue), nowMillis),
              (old, now) -> old.seating().equals(now.seating()) ? old : now);
      int widthMin = lesson == null ? 1 : lesson.width();
      queues.put(queue, new Survey.Queue(load, widthMin, nowMillis - seated.sinceMillis()));
    });
    return queues;
  }

  private QueueLoad loadOf(String queue) {
    return loads.getOrDefault(queue, QueueLoad.NONE);
  }
}
