package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.control.ControlMessage.Led;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a leader of the control group has heard from the nodes. A new leader starts afresh. */
final class Roster {
  private static final long RESEND_MILLIS = 200;
  private static final int MISSES_MAX = 3;

  private static final double RATE_RISE_MILLIS = 1_000;
  private static final double RATE_FALL_MILLIS = 60_000;

  private static final class Entry {
    @Nullable Heartbeat last;
    long heardAtMillis;
    long toldVersion;
    long toldAtMillis;

    Entry(long nowMillis) {
      heardAtMillis = nowMillis;
      toldAtMillis = Long.MIN_VALUE / 2;
    }
  }

  private record Change(long version, long atMillis) {}

  private record Report(Led led, long mapVersion) {}

  private final Map<Integer, Entry> entries = new TreeMap<>();
  private final Map<Integer, Change> changes = new HashMap<>();
  private final Map<String, Double> queueRates = new TreeMap<>();
  private final Pacing pacing;
  private final Change start;
  private long membersChangedAtMillis;
  private long surveyedAtMillis;
  private long remindedVersion;
  private boolean news = true;
  private boolean urgent;

  Roster(ClusterMap map, Pacing pacing, long nowMillis) {
    this.pacing = pacing;
    start = new Change(map.version(), nowMillis);
    membersChangedAtMillis = nowMillis;
    surveyedAtMillis = nowMillis;
    map.members().forEach(member -> entries.put(member.id(), new Entry(nowMillis)));
  }

  /** Whether planning again is likely to find something to do. */
  boolean hasNews() {
    return news;
  }

  /** Whether jobs are waiting for the next plan. */
  boolean isUrgent() {
    return urgent;
  }

  /** Whether the latest map has yet to be sent to the members. */
  boolean isAnyoneBehind(ClusterMap map) {
    return remindedVersion < map.version();
  }

  @Nullable Heartbeat lastHeartbeat(int node) {
    Entry entry = entries.get(node);
    return entry == null ? null : entry.last;
  }

  boolean isResponsive(int node, ClusterMap map, long nowMillis) {
    Entry entry = entries.get(node);
    return entry != null
        && entry.last != null
        && nowMillis - entry.heardAtMillis < MISSES_MAX * Heartbeats.intervalMillis(map);
  }

  void record(Heartbeat heartbeat, Topology topology, long nowMillis) {
    int node = heartbeat.member().id();
    if (topology.map().removed().contains(node)
        || heartbeat.formatVersionMax() < topology.map().formatVersion()) {
      // The map that it gets in return makes it stop.
      return;
    }
    Entry entry = entries.computeIfAbsent(node, _ -> new Entry(nowMillis));
    Heartbeat before = entry.last;
    news |=
        before == null
            || before.boot() != heartbeat.boot()
            || before.mapVersion() != heartbeat.mapVersion()
            || !before.led().equals(heartbeat.led())
            || before.dispatching() != heartbeat.dispatching();
    urgent |= heartbeat.stopping() || !heartbeat.finishedSplits().isEmpty();
    entry.last = heartbeat;
    entry.heardAtMillis = nowMillis;
    entry.toldVersion = topology.map().version();
    entry.toldAtMillis = nowMillis;
  }

  void proposed(Draft draft, long nowMillis) {
    news = true;
    Change change = new Change(draft.base().version() + 1, nowMillis);
    draft.regrouped().forEach(group -> changes.put(group, change));
    if (!draft.delta().members().isEmpty()) {
      membersChangedAtMillis = nowMillis;
    }
  }

  /**
   * Names each member that should hear from the leader now, with the version of the map that it
   * has: those that are behind, and now and then those that are silent, which may have lost their
   * disks.
   */
  void remind(ClusterMap map, long nowMillis, BiConsumer<Integer, Long> send) {
    remindedVersion = map.version();
    entries.forEach((node, entry) -> {
      long waitedMillis = nowMillis - entry.toldAtMillis;
      if (entry.last == null || !isResponsive(node, map, nowMillis)) {
        if (waitedMillis >= Heartbeats.intervalMillis(map)) {
          entry.toldAtMillis = nowMillis;
          send.accept(node, map.version());
        }
      } else if (entry.last.mapVersion() < map.version()) {
        // A whole map is large, so it goes out only in answer to a heartbeat.
        long known = entry.last.mapVersion() > 0 ? entry.last.mapVersion() : entry.toldVersion;
        if (entry.toldVersion < map.version() || waitedMillis >= RESEND_MILLIS) {
          entry.toldVersion = map.version();
          entry.toldAtMillis = nowMillis;
          send.accept(node, known);
        }
      }
    });
  }

  Survey survey(ClusterMap map, long nowMillis) {
    news = false;
    urgent = false;
    Set<Integer> members =
        map.members().stream().map(ClusterMap.Member::id).collect(Collectors.toSet());
    entries
        .keySet()
        .removeIf(node ->
            !members.contains(node)
                && (map.removed().contains(node) || !isResponsive(node, map, nowMillis)));
    Map<Integer, Survey.Node> responsive = new TreeMap<>();
    Map<Integer, Long> silentMillis = new TreeMap<>();
    Map<Integer, Report> reports = new HashMap<>();
    Set<Integer> finishedSplits = new TreeSet<>();
    Map<String, Long> rates = new TreeMap<>();
    entries.forEach((node, entry) -> {
      Heartbeat last = entry.last;
      if (last == null || !isResponsive(node, map, nowMillis)) {
        silentMillis.put(node, nowMillis - entry.heardAtMillis);
        return;
      }
      responsive.put(
          node,
          new Survey.Node(
              last.member(),
              last.boot(),
              last.diskBytes(),
              last.diskQuotaBytes(),
              last.stopping(),
              last.dispatching()));
      finishedSplits.addAll(last.finishedSplits());
      last.queueRates().forEach((queue, rate) -> rates.merge(queue, rate, Long::sum));
      for (Led led : last.led()) {
        reports.merge(
            led.group(),
            new Report(led, last.mapVersion()),
            (a, b) -> a.led().term() >= b.led().term() ? a : b);
      }
    });
    // A member whose address another node has taken is not about to come back.
    Set<String> liveAddresses =
        responsive.values().stream()
            .map(node -> node.member().address())
            .collect(Collectors.toSet());
    for (ClusterMap.Member member : map.members()) {
      if (liveAddresses.contains(member.address())) {
        silentMillis.computeIfPresent(
            member.id(), (_, millis) -> Math.max(millis, pacing.downMillis()));
      }
    }
    Set<Integer> settled = new TreeSet<>();
    Set<Integer> overdue = new TreeSet<>();
    for (ClusterMap.Shard group : map.groups()) {
      Change change = changes.getOrDefault(group.id(), start);
      if (hasReachedTarget(group, reports.get(group.id()), change.version(), responsive.keySet())) {
        settled.add(group.id());
      } else if (nowMillis - change.atMillis() > 2 * pacing.downMillis()) {
        overdue.add(group.id());
      }
    }
    smoothRates(rates, nowMillis - surveyedAtMillis);
    surveyedAtMillis = nowMillis;
    Map<String, Double> busyQueues = new TreeMap<>(queueRates);
    double intake = Objects.requireNonNullElse(busyQueues.remove(Heartbeat.INTAKE), 0.0);
    return new Survey(
        responsive,
        silentMillis,
        settled,
        overdue,
        finishedSplits,
        busyQueues,
        intake,
        nowMillis - membersChangedAtMillis,
        nowMillis - start.atMillis(),
        pacing);
  }

  /** Every voter must know the target too, or one could be elected and lead the group back. */
  private boolean hasReachedTarget(
      ClusterMap.Shard group, @Nullable Report report, long version, Set<Integer> responsive) {
    List<Integer> target = group.target();
    if (report == null
        || report.mapVersion() < version
        || report.led().voters().size() != target.size()
        || !report.led().voters().containsAll(target)) {
      return false;
    }
    for (int node : target) {
      Heartbeat last = lastHeartbeat(node);
      if (last != null && responsive.contains(node) && last.mapVersion() < version) {
        return false;
      }
    }
    return true;
  }

  /** A rate rises within seconds and falls over a minute, so that a queue's width does not flap. */
  private void smoothRates(Map<String, Long> rates, long elapsedMillis) {
    rates.keySet().forEach(queue -> queueRates.putIfAbsent(queue, 0.0));
    queueRates.replaceAll((queue, old) -> {
      long rate = rates.getOrDefault(queue, 0L);
      return old
          + (rate - old)
              * Math.min(1, elapsedMillis / (rate > old ? RATE_RISE_MILLIS : RATE_FALL_MILLIS));
    });
    queueRates
        .entrySet()
        .removeIf(entry -> entry.getValue() < 100 && !rates.containsKey(entry.getKey()));
  }
}
