package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.control.ControlMessage.Load;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.Penalty;
import io.tidewater.protocol.Topology;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out each node's {@link Room} from its heartbeats. It averages the load for each unit of
 * work, and not the load itself. So a role's move counts at once, and a node that only follows
 * still shows how it would do with more. See journal/room.md.
 */
final class RoomWatch {
  private static final Logger LOG = LoggerFactory.getLogger(RoomWatch.class);

  private static final double MEMORY_MILLIS = 5_000;

  /** A node seldom gets busier than this, however far behind it falls. */
  private static final double FULL = 0.85;

  /** A full load that has stood this long counts at once. A collection or a pause ends sooner. */
  private static final long STANDING_MILLIS = 2_500;

  /** A move would only prolong the jolt of a failover, or of the last move. */
  private static final long SETTLE_MILLIS = 6_000;

  /** A role from a node that was short comes with a backlog, which would fill any other too. */
  private static final long DRAIN_MILLIS = 15_000;

  /** The delay that counts as half a load, so that four times as much makes a node short. */
  private static final double HALF_LOAD_MICROS = 3_000;

  /** A commit that is quicker than this harms no one, however quick the others are. */
  private static final long COMMIT_MICROS_MIN = 10_000;

  private static final int TIMES_THE_USUAL_COMMIT = 4;

  /** Beats, syncs and heartbeats cost a node as much as a mean node's work, whatever it holds. */
  private static final double FIXED_SHARE = 1;

  /** With most nodes at this load, one that seems to have room only has its senders held back. */
  private static final double OVERLOAD = 0.95;

  private static final long REST_MILLIS = 30_000;
  private static final Penalty REST = new Penalty(REST_MILLIS, 32 * REST_MILLIS);
  private static final long RELAPSE_MILLIS = 120_000;

  private record Sample(long atMillis, double loadPerWork) {}

  private static final class History {
    final long boot;
    final long sinceMillis;

    /** The first is the last that is at least {@link #STANDING_MILLIS} old. */
    final ArrayDeque<Sample> recent = new ArrayDeque<>();

    double loadPerWork;
    double work;
    double load;
    int roles;
    long gainedAtMillis;
    long relievedAnotherAtMillis = Long.MIN_VALUE / 2;

    /** It had replicas when it was first heard. To a new control leader, all such have returned. */
    boolean hasReturned;

    boolean hasBeenReady;
    boolean isReportedShort;
    long gaveAtMillis = Long.MIN_VALUE / 2;
    long restMillis = REST.first();

    History(long boot, long nowMillis) {
      this.boot = boot;
      sinceMillis = nowMillis;
      gainedAtMillis = nowMillis;
    }

    boolean isSettled(long nowMillis) {
      return nowMillis - gainedAtMillis >= SETTLE_MILLIS;
    }

    boolean isJustBack(long nowMillis) {
      return hasReturned && nowMillis - sinceMillis < REST_MILLIS;
    }

    boolean isRelievedBy(int rolesLeft) {
      return rolesLeft < roles && load >= Room.SHORT;
    }

    long restsUntilMillis() {
      return gaveAtMillis + restMillis;
    }
  }

  private final Map<Integer, History> histories = new TreeMap<>();
  private final Set<Integer> slow = new TreeSet<>();
  private long overloadedAtMillis = Long.MIN_VALUE / 2;

  RoomWatch(ClusterMap map) {
    map.members().stream().filter(ClusterMap.Member::isSlow).forEach(each -> slow.add(each.id()));
  }

  /** The nodes that are short, and far worse off than most, though they have no role left. */
  Set<Integer> slow() {
    return Set.copyOf(slow);
  }

  /** Takes the latest heartbeat of each responsive node. */
  Map<Integer, Room> update(
      Topology topology, List<Role> roles, Map<Integer, Heartbeat> reports, long nowMillis) {
    histories.keySet().retainAll(reports.keySet());
    Map<Integer, Double> works = new HashMap<>();
    Map<Integer, Integer> counts = new HashMap<>();
    Set<Integer> shortHanded = new HashSet<>();
    for (Shard shard : topology.shards()) {
      shard.replicas().forEach(node -> works.merge(node, Placement.shareOf(shard), Double::sum));
      if (shard.replicas().stream().anyMatch(node -> holdsUpCommits(node, reports))) {
        shortHanded.addAll(shard.replicas());
      }
    }
    for (Role role : roles) {
      works.merge(role.holder(), role.work(), Double::sum);
      counts.merge(role.holder(), 1, Integer::sum);
    }
    double allWork = topology.map().copies() + Role.LEAD_WORK + Role.SEAT_WORK;
    double fixedWork = FIXED_SHARE * allWork / Math.max(1, topology.map().members().size());
    double usualCommit =
        Room.median(
            reports.values().stream()
                .map(Heartbeat::load)
                .filter(load -> load.intake() > 0)
                .mapToDouble(Load::commitMicros));
    double usualLag =
        Room.median(reports.values().stream().mapToDouble(each -> each.load().lagMicros()));
    double harmless = Math.max(COMMIT_MICROS_MIN, TIMES_THE_USUAL_COMMIT * usualCommit);
    boolean isRelief =
        histories.entrySet().stream()
            .anyMatch(each -> each.getValue().isRelievedBy(counts.getOrDefault(each.getKey(), 0)));
    reports.forEach((node, report) -> {
      boolean showsLink = usualCommit > 0 && !shortHanded.contains(node);
      double linkLoad = showsLink ? loadOfDelay(report.load().commitMicros() - harmless) : 0;
      History history = historyOf(node, report, nowMillis);
      history.hasReturned |= history.recent.isEmpty() && works.containsKey(node);
      countRoles(history, counts.getOrDefault(node, 0), isRelief, nowMillis);
      double work = fixedWork + works.getOrDefault(node, 0.0);
      double cpuLoad = cpuLoadOf(report.load(), usualLag);
      double latest = Math.max(cpuLoad, linkLoad);
      add(history, latest, work, nowMillis);
      history.work = work;
      // A load that has passed is no reason to move anything.
      history.load = Math.min(history.loadPerWork * work, latest);
      history.hasBeenReady |= report.ready() && !report.warming();
      logChange(node, history, report.load(), cpuLoad, history.isSettled(nowMillis));
    });
    return rooms(works.keySet(), nowMillis);
  }

  private Map<Integer, Room> rooms(Set<Integer> atWork, long nowMillis) {
    List<History> working = atWork.stream().map(histories::get).filter(Objects::nonNull).toList();
    double usualLoad = Room.median(working.stream().mapToDouble(each -> each.load));
    double usualPerWork = Room.median(working.stream().mapToDouble(each -> each.loadPerWork));
    overloadedAtMillis = usualLoad >= OVERLOAD ? nowMillis : overloadedAtMillis;
    // Backlogs are then worked off at full load, and some sooner than others.
    boolean isRecovering = nowMillis - overloadedAtMillis < REST_MILLIS;
    long justBack = histories.values().stream().filter(each -> each.isJustBack(nowMillis)).count();
    slow.retainAll(histories.keySet());
    Map<Integer, Room> rooms = new TreeMap<>();
    histories.forEach((node, history) -> {
      boolean isSettled = history.isSettled(nowMillis) && !isRecovering;
      boolean isResting = nowMillis < history.restsUntilMillis();
      double bar = Math.max(Room.SHORT, usualLoad + 2 * Room.MARGIN);
      if (isSettled && history.hasBeenReady && history.roles == 0 && history.load >= bar) {
        if (slow.add(node)) {
          gave(history, nowMillis);
        }
      } else if (isSettled && !isResting && history.load <= Math.max(Room.AMPLE, usualLoad)) {
        slow.remove(node);
      }
      double own = Math.max(history.loadPerWork, history.recent.getLast().loadPerWork());
      // An idle node does not show what work would cost it.
      double perWork = atWork.contains(node) ? own : Math.max(own, usualPerWork);
      // Another node is about to take roles back, which would otherwise move twice.
      boolean isRegrouping = justBack > (history.isJustBack(nowMillis) ? 1 : 0);
      boolean mayGive =
          isSettled && !isRegrouping && nowMillis - history.relievedAnotherAtMillis >= DRAIN_MILLIS;
      rooms.put(node, new Room(history.load, history.work, perWork, isSettled, mayGive, isResting));
    });
    return rooms;
  }

  private History historyOf(int node, Heartbeat report, long nowMillis) {
    return histories.compute(
        node,
        (_, old) ->
            old != null && old.boot == report.boot() ? old : new History(report.boot(), nowMillis));
  }

  private static void countRoles(History history, int roles, boolean isRelief, long nowMillis) {
    if (roles > history.roles) {
      history.gainedAtMillis = nowMillis;
      history.relievedAnotherAtMillis = isRelief ? nowMillis : history.relievedAnotherAtMillis;
    } else if (history.isRelievedBy(roles)) {
      gave(history, nowMillis);
    }
    history.roles = roles;
  }

  /** A node that has to give up again what it has lately taken rests twice as long. */
  private static void gave(History history, long nowMillis) {
    if (history.gainedAtMillis > history.gaveAtMillis) {
      boolean isSoon = nowMillis - history.restsUntilMillis() < RELAPSE_MILLIS;
      history.restMillis = REST.after(isSoon ? history.restMillis : 0);
    }
    history.gaveAtMillis = nowMillis;
  }

  private static void add(History history, double load, double work, long nowMillis) {
    double loadPerWork = load / work;
    ArrayDeque<Sample> recent = history.recent;
    long elapsed = recent.isEmpty() ? 0 : nowMillis - recent.getLast().atMillis();
    double memory = Math.min(MEMORY_MILLIS, (double) (nowMillis - history.sinceMillis));
    double weight = elapsed >= memory ? 1 : elapsed / memory;
    history.loadPerWork += weight * (loadPerWork - history.loadPerWork);
    recent.add(new Sample(nowMillis, loadPerWork));
    Sample old = null;
    while (nowMillis - recent.getFirst().atMillis() >= STANDING_MILLIS) {
      old = recent.removeFirst();
    }
    if (old != null) {
      recent.addFirst(old);
      double standing = recent.stream().mapToDouble(Sample::loadPerWork).min().orElseThrow();
      if (standing * work >= FULL) {
        history.loadPerWork = Math.max(history.loadPerWork, standing);
      }
    }
  }

  private static void logChange(
      int node, History history, Load load, double cpuLoad, boolean isSettled) {
    // It is the measure that counts here, and not what a role's move is expected to do to it.
    double measured = Math.max(history.loadPerWork * history.work, cpuLoad);
    boolean isShort = history.isReportedShort ? measured >= Room.AMPLE : history.load >= Room.SHORT;
    if (isShort != history.isReportedShort && history.hasBeenReady && isSettled) {
      history.isReportedShort = isShort;
      LOG.info(
          "Node {} {}: it is {}% busy, lags {} ms and commits in {} ms",
          node,
          isShort ? "is short of room" : "has room again",
          load.busyPercent(),
          load.lagMicros() / 1_000,
          load.commitMicros() / 1_000);
    }
  }

  /** Its neighbours' commit times then say nothing of their own links. */
  private static boolean holdsUpCommits(int node, Map<Integer, Heartbeat> reports) {
    Heartbeat report = reports.get(node);
    return report == null || cpuLoadOf(report.load(), 0) >= Room.AMPLE;
  }

  /**
   * Only the lag shows a process that is frozen now and then, or a machine without statistics. But
   * neighbours' turns delay an idle node as much as a busy one. So where most nodes lag alike, and
   * no move would end that, the lag counts only as far as the node's own work can explain it.
   */
  private static double cpuLoadOf(Load load, double usualLagMicros) {
    double busy = load.busyPercent() / 100.0;
    double ofLag = loadOfDelay((double) load.lagMicros());
    double explained = busy == 0 ? ofLag : Math.min(ofLag, 2 * busy);
    double unusual = loadOfDelay(load.lagMicros() - 2 * usualLagMicros);
    return Math.max(busy, Math.max(explained, unusual));
  }

  /** As in a simple queue, whose delay grows with load / (1 - load). */
  private static double loadOfDelay(double micros) {
    return micros <= 0 ? 0 : micros / (micros + HALF_LOAD_MICROS);
  }
}
