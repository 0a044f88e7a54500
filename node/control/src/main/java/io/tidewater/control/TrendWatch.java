package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.control.Survey.Backlog;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Tells what has lasted from what one heartbeat says, as copies are costly and splits final. */
final class TrendWatch {
  private static final int BACKLOG_SAMPLES = 7;
  private static final double BACKLOG_CHANGE_MIN = 0.01;

  /** What has held throughout some time. */
  private record Strain(double intake, Set<Integer> lagging) {
    Strain and(Strain other) {
      Set<Integer> both = new TreeSet<>(lagging);
      both.retainAll(other.lagging);
      return new Strain(Math.min(intake, other.intake), both);
    }
  }

  private final long periodMillis;
  private final List<Long> backlogBytes = new ArrayList<>();
  private Strain lastPeriod = new Strain(0, Set.of());
  private Strain thisPeriod = lastPeriod;
  private long periodEndMillis = Long.MIN_VALUE;
  private long outageAtMillis = Long.MIN_VALUE / 2;

  TrendWatch(Pacing pacing) {
    periodMillis = pacing.downMillis() / 3;
  }

  /** Takes the latest heartbeat of each responsive node. */
  Survey.Trends update(
      Topology topology,
      Map<Integer, Heartbeat> reports,
      Map<Integer, Room> rooms,
      long nowMillis) {
    if (isMassOutage(topology.map(), reports.keySet())) {
      outageAtMillis = nowMillis;
    }
    Set<Integer> lagging = new TreeSet<>();
    rooms.forEach((node, room) -> {
      if (room.isShort()) {
        lagging.add(node);
      }
    });
    Strain now = new Strain(evenIntake(topology, reports), lagging);
    thisPeriod = thisPeriod.and(now);
    if (nowMillis >= periodEndMillis) {
      periodEndMillis = nowMillis + periodMillis;
      lastPeriod = thisPeriod;
      thisPeriod = now;
      backlogBytes.add(backlogBytes(topology, reports));
      if (backlogBytes.size() > BACKLOG_SAMPLES) {
        backlogBytes.removeFirst();
      }
    }
    Strain lasting = lastPeriod.and(thisPeriod);
    return new Survey.Trends(
        lasting.intake(), lasting.lagging(), backlog(), nowMillis - outageAtMillis);
  }

  /** More than two nodes with replicas are silent, and over a tenth of all that have any. */
  static boolean isMassOutage(ClusterMap map, Set<Integer> responsive) {
    Set<Integer> holders = new HashSet<>();
    map.shards().forEach(shard -> holders.addAll(shard.target()));
    long silent = holders.stream().filter(node -> !responsive.contains(node)).count();
    return silent > Math.max(2, holders.size() / 10);
  }

  /** The median leader's, scaled to all hashes. No split would share out the load of one hash. */
  private static double evenIntake(Topology topology, Map<Integer, Heartbeat> reports) {
    List<Double> rates = new ArrayList<>();
    for (Heartbeat report : reports.values()) {
      double share =
          report.led().stream()
              .map(led -> topology.shard(led.group()))
              .filter(Objects::nonNull)
              .mapToDouble(Placement::shareOf)
              .sum();
      if (share > 0) {
        rates.add(report.load().intake() / share);
      }
    }
    rates.sort(null);
    return rates.isEmpty() ? 0 : rates.get((rates.size() - 1) / 2);
  }

  private static long backlogBytes(Topology topology, Map<Integer, Heartbeat> reports) {
    Map<Integer, Long> most = new HashMap<>();
    for (Heartbeat report : reports.values()) {
      report.shardBytes().forEach((shard, bytes) -> most.merge(shard, bytes, Math::max));
    }
    return topology.map().shards().stream()
        .map(Shard::id)
        .mapToLong(shard -> most.getOrDefault(shard, 0L))
        .sum();
  }

  /**
   * The jobs that are merely passing through make it turn again and again. An incident's backlog
   * turns once, as its recovery begins.
   */
  private Backlog backlog() {
    int turns = 0;
    int direction = 0;
    for (int i = 1; i < backlogBytes.size(); i++) {
      int next = Long.signum(backlogBytes.get(i) - backlogBytes.get(i - 1));
      turns += i > 1 && next != direction ? 1 : 0;
      direction = next;
    }
    long change = Collections.max(backlogBytes) - Collections.min(backlogBytes);
    if (turns > 1 || direction == 0 || change <= BACKLOG_CHANGE_MIN * backlogBytes.getLast()) {
      return Backlog.STILL;
    }
    return direction > 0 ? Backlog.GROWING : Backlog.DRAINING;
  }
}
