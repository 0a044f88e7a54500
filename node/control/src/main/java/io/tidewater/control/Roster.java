package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.control.ControlMessage.Led;
import io.tidewater.protocol.Closure;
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
  private static final double LAG_HALVES_MILLIS = 500;

  /** A busy node's heartbeats show within this time what a further shard costs it. */
  private static final long SETTLE_MILLIS_MAX = 2_000;

  private static final class Entry {
    @Nullable Heartbeat last;
    long heardAtMillis;
    long lagMicros;
    long tookLeadAtMillis = Long.MIN_VALUE / 2;
    long toldVersion;
    long toldAtMillis;

    Entry(long nowMillis) {
      heardAtMillis = nowMillis;
      toldAtMillis = Long.MIN_VALUE / 2;
    }
  }

  private record Change(long version, long atMillis) {}

  private record Report(int node, Led led, long mapVersion) {}

  private final Map<Integer, Entry> entries = new TreeMap<>();
  private final Map<Integer, Change> changes = new HashMap<>();
  private final QueueWatch queues;
  private final RoomWatch room;
  private final HealthWatch health;
  private final TrendWatch trends;
  private final Pacing pacing;
  private final Change start;
  private long membersChangedAtMillis;
  private long remindedVersion;
  private boolean news = true;
  private boolean urgent;

  Roster(ClusterMap map, Pacing pacing, long nowMillis) {
    this.pacing = pacing;
    start = new Change(map.version(), nowMillis);
    membersChangedAtMillis = nowMillis;
    queues = new QueueWatch(nowMillis);
    room = new RoomWatch(map);
    health = new HealthWatch(map, pacing, nowMillis);
    trends = new TrendWatch(pacing);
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

  /** One that is stopping or silent may come back on an earlier release. */
  boolean runsThisRelease(int node, ClusterMap map, long nowMillis) {
    Heartbeat last = lastHeartbeat(node);
    return last != null
        && last.formatVersionMax() >= ClusterMap.FORMAT_MAX
        && !last.stopping()
        && isResponsive(node, map, nowMillis);
  }

  boolean holdsFormat(int node) {
    Heartbeat last = lastHeartbeat(node);
    return last != null && last.holdsFormat();
  }

  /** By shard, the word of the latest leader that is responsive. */
  Map<Integer, Led> reportsOfLeaders(ClusterMap map, long nowMillis) {
    Map<Integer, Led> reports = new HashMap<>();
    entries.forEach((node, entry) -> {
      if (entry.last != null && isResponsive(node, map, nowMillis)) {
        for (Led led : entry.last.led()) {
          reports.merge(led.group(), led, (a, b) -> a.term() >= b.term() ? a : b);
        }
      }
    });
    reports.remove(ClusterMap.CONTROL_GROUP);
    return reports;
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
            || before.shardsKept() != heartbeat.shardsKept()
            || before.dispatching() != heartbeat.dispatching();
    urgent |= heartbeat.stopping() || !heartbeat.finishedSplits().isEmpty();
    urgent |= !heartbeat.load().arriving().isEmpty();
    double kept = Math.pow(0.5, (nowMillis - entry.heardAtMillis) / LAG_HALVES_MILLIS);
    entry.lagMicros = Math.max(heartbeat.load().lagMicros(), (long) (entry.lagMicros * kept));
    if (before != null && heartbeat.led().size() > before.led().size()) {
      entry.tookLeadAtMillis = nowMillis;
    }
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

  Survey survey(Topology topology, long nowMillis) {
    ClusterMap map = topology.map();
    news = false;
    urgent = false;
    Set<Integer> members =
        map.members().stream().map(ClusterMap.Member::id).collect(Collectors.toSet());
    entries
        .keySet()
        .removeIf(node ->
            !members.contains(node)
                && (map.removed().contains(node) || !isResponsive(node, map, nowMillis)));
    long settleMillis = settleMillis();
    Map<Integer, Survey.Node> responsive = new TreeMap<>();
    Map<Integer, Long> silentMillis = new TreeMap<>();
    Map<Integer, Report> reports = new HashMap<>();
    Set<Integer> finishedSplits = new TreeSet<>();
    Set<Integer> calledOffSplits = new TreeSet<>();
    Map<Integer, ControlMessage.Load> loads = new TreeMap<>();
    Map<Integer, Heartbeat> heartbeats = new TreeMap<>();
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
              last.roomBytes(),
              last.stopping(),
              last.warming(),
              last.dispatching(),
              last.shardsKept() > 0,
              last.shardBytes(),
              entry.lagMicros,
              nowMillis - entry.tookLeadAtMillis < settleMillis));
      heartbeats.put(node, last);
      finishedSplits.addAll(last.finishedSplits());
      calledOffSplits.addAll(Objects.requireNonNullElse(last.calledOffSplits(), List.of()));
      loads.put(node, last.load());
      for (Led led : last.led()) {
        reports.merge(
            led.group(),
            new Report(node, led, last.mapVersion()),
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
      List<Integer> target = votersAwaited(group, map, responsive.keySet());
      if (hasReachedTarget(
          target, reports.get(group.id()), change.version(), responsive.keySet())) {
        settled.add(group.id());
      } else if (nowMillis - change.atMillis() > 2 * pacing.downMillis()) {
        overdue.add(group.id());
      }
    }
    queues.update(loads.values(), nowMillis);
    long intake = loads.values().stream().mapToLong(ControlMessage.Load::intake).sum();
    Map<String, Survey.Queue> busyQueues = queues.queues(topology, nowMillis);
    List<Role> roles = Role.allOf(topology, busyQueues, intake);
    Map<Integer, Room> rooms = room.update(topology, roles, heartbeats, nowMillis);
    queues.widenForRoom(loads, rooms, topology, nowMillis);
    Set<Integer> fallenSilent = new TreeSet<>(silentMillis.keySet());
    fallenSilent.removeIf(node -> lastHeartbeat(node) == null && !hasAwaitedAll(map, nowMillis));
    Map<Integer, Integer> leaders = new TreeMap<>();
    reports.forEach((group, report) -> leaders.put(group, report.node()));
    return new Survey(
        responsive,
        silentMillis,
        settled,
        overdue,
        finishedSplits,
        calledOffSplits,
        busyQueues,
        roles,
        rooms,
        health.update(heartbeats, fallenSilent, room.slow(), nowMillis),
        leaders,
        trends.update(topology, heartbeats, rooms, nowMillis),
        nowMillis - membersChangedAtMillis,
        nowMillis - start.atMillis(),
        pacing);
  }

  /** Until then a node may be silent only because it has yet to find this leader. */
  private boolean hasAwaitedAll(ClusterMap map, long nowMillis) {
    return nowMillis - start.atMillis() >= MISSES_MAX * Heartbeats.intervalMillis(map);
  }

  /** A millisecond for each job that a leader takes in a second, as a light shard costs little. */
  private long settleMillis() {
    double intake =
        entries.values().stream()
            .mapToLong(entry -> entry.last == null ? 0 : entry.last.load().intake())
            .filter(jobs -> jobs > 0)
            .average()
            .orElse(0);
    return Math.min(SETTLE_MILLIS_MAX, (long) intake);
  }

  /**
   * A standby copies nothing until it has split as its primary has, so a majority of a child's
   * nodes go ahead. The others join when they return.
   */
  private static List<Integer> votersAwaited(
      ClusterMap.Shard group, ClusterMap map, Set<Integer> responsive) {
    boolean isChildAtStandby =
        map.forming().stream().anyMatch(child -> child.shard().id() == group.id())
            && map.coversAllHashes()
            && Closure.of(map) == Closure.STANDBY;
    if (!isChildAtStandby) {
      return group.target();
    }
    List<Integer> up = group.target().stream().filter(responsive::contains).toList();
    return 2 * up.size() > group.target().size() ? up : group.target();
  }

  /** Every voter must know the target too, or one could be elected and lead the group back. */
  private boolean hasReachedTarget(
      List<Integer> target, @Nullable Report report, long version, Set<Integer> responsive) {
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
}
