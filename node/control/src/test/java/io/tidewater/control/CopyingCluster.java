package io.tidewater.control;

import static io.tidewater.protocol.ClusterMap.CONTROL_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.control.ControlMessage.Led;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** The roster and the planner in a world where shards hold bytes, and copying them takes time. */
final class CopyingCluster {
  static final long QUOTA_BYTES = 22L << 30;
  static final String QUEUE = "busy";
  static final long SECOND = 1_000;
  static final long MINUTE = 60_000;

  // These three are as on the machines of journal/one-plan.md.
  private static final long EMPTY_DISK_BYTES = 2_100_000_000L;
  private static final double DISK_PER_JOB_BYTE = 1.14;
  private static final double COPIED_BYTES_PER_MILLI = 40_000;

  /** A node, with the bytes that it holds of each group. */
  static final class Machine {
    final Map<Integer, Double> held = new TreeMap<>();
    boolean up = true;
    long lagMicros = 1_000;

    /** A copy to it makes no progress unless this is 0. */
    long diskLagMillis;

    long probeMicros;

    /** How busy it is for each 1,000 jobs a second that it leads, dispatches and follows. */
    double cost;

    boolean caughtUp = true;
    long boot = 1;

    private final List<Led> led = new ArrayList<>();
    private double intake;
    private boolean wiped;

    double bytes() {
      return held.values().stream().mapToDouble(bytes -> bytes).sum();
    }
  }

  final Map<Integer, Machine> machines = new TreeMap<>();
  ClusterMap map;
  long nowMillis;
  long tickMillis = SECOND;

  /** Of one copy of all jobs, spread evenly over the hashes. */
  double backlogBytes;

  double backlogBytesPerSecond;
  double intake;

  /** Load that all falls on one hash. */
  double hotIntake;

  double hotBytes;

  /** Whether all of {@link #intake} is in one queue. */
  boolean hasBusyQueue;

  /** Of that queue, for each node. */
  long workers = 1_000;

  /** By moves and splits. What a voter catches up on is not the planner's doing. */
  double copiedBytes;

  double splitBytes;
  int moves;
  int splits;
  Consumer<ClusterMap> onChange = _ -> {};

  private final IntFunction<String> zones;
  private final Map<Integer, List<Integer>> voters = new HashMap<>();
  private final Map<Integer, Double> sizes = new HashMap<>();
  private Roster roster;
  private Topology topology;
  private long busyAtMillis;

  CopyingCluster(int nodes, IntFunction<String> zones) {
    this.zones = zones;
    map = new PlannedCluster(nodes, 3, zones).map;
    topology = new Topology(map);
    roster = new Roster(map, Pacing.DEFAULT, 0);
    for (int node = 1; node <= nodes; node++) {
      start(node);
    }
    settle();
  }

  Machine machine(int node) {
    return Objects.requireNonNull(machines.get(node));
  }

  String zoneOf(int node) {
    return zones.apply(node);
  }

  void start(int node) {
    machines.computeIfAbsent(node, _ -> new Machine()).up = true;
  }

  void stop(int node) {
    machine(node).up = false;
  }

  /** It then has to copy its replicas like any newcomer, though they still vote. */
  void wipe(int node) {
    machine(node).held.replaceAll((_, _) -> 0.0);
    machine(node).wiped = true;
  }

  void setDuty(Collection<Integer> nodes, Duty duty) {
    Draft draft = new Draft(map);
    nodes.forEach(node -> draft.put(draft.member(node).with(duty, draft.member(node).down()), ""));
    commit(draft);
  }

  void replaceControlLeader() {
    roster = new Roster(map, Pacing.DEFAULT, nowMillis);
  }

  void resetCounts() {
    copiedBytes = 0;
    splitBytes = 0;
    moves = 0;
    splits = 0;
  }

  void run(long millis) {
    for (long left = millis; left > 0; left -= tickMillis) {
      tick(Math.min(left, tickMillis));
    }
  }

  /** Runs until nothing has been planned or copied for longer than any of the planner's waits. */
  void settle() {
    long startMillis = nowMillis;
    busyAtMillis = nowMillis;
    while (nowMillis - busyAtMillis < 3 * MINUTE) {
      tick(nowMillis - busyAtMillis < 5 * tickMillis ? tickMillis : 15 * SECOND);
      assertThat(nowMillis - startMillis).as("time until it rests").isLessThan(300 * MINUTE);
    }
    assertThat(map.forming()).isEmpty();
    assertThat(map.shards()).allMatch(shard -> shard.leaving().isEmpty());
  }

  private void tick(long millis) {
    nowMillis += millis;
    backlogBytes = Math.max(0, backlogBytes + backlogBytesPerSecond * millis / SECOND);
    machines.keySet().removeAll(map.removed());
    Map<Integer, List<Integer>> listed = new HashMap<>();
    map.groups().forEach(group -> listed.put(group.id(), group.replicas()));
    machines.forEach((node, machine) -> {
      machine.led.clear();
      machine.intake = 0;
      machine
          .held
          .keySet()
          .removeIf(id -> machine.up && !listed.getOrDefault(id, List.of()).contains(node));
    });
    List<Integer> finished = new ArrayList<>();
    map.groups().forEach(group -> advance(group, millis, finished));
    machines.forEach((node, machine) -> {
      if (machine.up) {
        roster.record(heartbeat(node, machine, finished), topology, nowMillis);
      }
    });
    Draft draft = new Draft(map);
    Planner.plan(draft, roster.survey(topology, nowMillis));
    if (draft.hasChanges()) {
      commit(draft);
    }
  }

  private void advance(Shard group, long millis, List<Integer> finished) {
    List<Integer> voting = voters.computeIfAbsent(group.id(), _ -> group.target());
    List<Integer> up = voting.stream().filter(this::isUp).toList();
    if (2 * up.size() <= voting.size()) {
      return;
    }
    boolean forming = map.forming().stream().anyMatch(each -> each.shard().id() == group.id());
    boolean filling = map.splits().stream().anyMatch(split -> split.child() == group.id());
    double share = Placement.shareOf(group);
    double hot = group.firstHash() == 0 && group.id() != CONTROL_GROUP ? 1 : 0;
    double before = sizes.getOrDefault(group.id(), 0.0);
    double size = share * backlogBytes + hot * hotBytes;
    if (forming) {
      double whole = size;
      size = filling ? Math.min(whole, before + COPIED_BYTES_PER_MILLI * millis) : 0;
      double written = Math.max(0, size - before) * voting.size();
      splitBytes += written;
      copy(written);
      if (filling && size == whole) {
        finished.add(group.id());
      }
    }
    sizes.put(group.id(), size);
    boolean caughtUp = true;
    for (int node : group.replicas()) {
      boolean learns = !voting.contains(node) && group.target().contains(node);
      if (isUp(node) && learns && machine(node).diskLagMillis == 0) {
        double had = Math.min(size, machine(node).held.getOrDefault(group.id(), 0.0));
        double has = Math.min(size, had + COPIED_BYTES_PER_MILLI * millis);
        machine(node).held.put(group.id(), has);
        copy(has - had);
        caughtUp &= has == size;
      } else if (up.contains(node)) {
        Machine voter = machine(node);
        double had = voter.held.getOrDefault(group.id(), 0.0);
        voter.held.put(
            group.id(), voter.wiped ? Math.min(size, had + COPIED_BYTES_PER_MILLI * millis) : size);
      } else {
        caughtUp &= !learns;
      }
    }
    if (caughtUp) {
      voters.put(group.id(), group.target());
    }
    int preferred = group.leaderForNow();
    Machine leader = machine(up.contains(preferred) ? preferred : up.getFirst());
    leader.led.add(new Led(group.id(), 1, caughtUp ? group.target() : voting, null, null));
    leader.intake += forming ? 0 : share * intake + hot * hotIntake;
  }

  /** The share of its time that its work needs. The weights are not the planner's, on purpose. */
  double demandAt(int node) {
    double followed =
        map.shards().stream()
            .filter(shard -> shard.replicas().contains(node))
            .mapToDouble(shard -> intake * Placement.shareOf(shard))
            .sum();
    Machine machine = machine(node);
    return machine.cost
        * (0.35 * machine.intake + 0.35 * dispatchedAt(node) + 0.1 * followed)
        / 1e3;
  }

  double dispatchedAt(int node) {
    return map.shards().stream()
        .filter(_ -> hasBusyQueue)
        .filter(shard -> topology.dispatchersOf(QUEUE, shard.firstHash()).getFirst() == node)
        .mapToDouble(shard -> intake * Placement.shareOf(shard))
        .sum();
  }

  private boolean isUp(int node) {
    return machines.containsKey(node) && machine(node).up;
  }

  private void copy(double bytes) {
    copiedBytes += bytes;
    busyAtMillis = bytes > 0 ? nowMillis : busyAtMillis;
  }

  private Heartbeat heartbeat(int node, Machine machine, List<Integer> finished) {
    long diskBytes = EMPTY_DISK_BYTES + (long) (DISK_PER_JOB_BYTE * machine.bytes());
    Map<Integer, Long> shardBytes = new TreeMap<>();
    machine.held.forEach((id, bytes) -> shardBytes.put(id, bytes.longValue()));
    return new Heartbeat(
        map.clusterId(),
        new Member(node, "node" + node, "", zoneOf(node), true, true),
        machine.boot,
        map.version(),
        ClusterMap.FORMAT_MAX,
        true,
        false,
        false,
        diskBytes,
        QUOTA_BYTES,
        QUOTA_BYTES - diskBytes,
        List.copyOf(machine.led),
        finished,
        new ControlMessage.Load(
            (long) machine.intake,
            hasBusyQueue ? Map.of(QUEUE, (long) machine.intake) : Map.of(),
            hasBusyQueue
                ? Map.of(QUEUE, new QueueLoad((long) dispatchedAt(node), workers, 10 * workers))
                : Map.of(),
            Map.of(),
            (int) (100 * Math.min(1, demandAt(node))),
            machine.lagMicros,
            machine.probeMicros,
            null),
        machine.held.size(),
        null,
        List.of(),
        false,
        shardBytes,
        machine.caughtUp,
        machine.diskLagMillis,
        false);
  }

  private void commit(Draft draft) {
    ClusterMap before = map;
    roster.proposed(draft, nowMillis);
    map = draft.delta().applyTo(map);
    busyAtMillis = nowMillis;
    for (Shard shard : map.shards()) {
      Shard was = topology.shard(shard.id());
      moves += was == null || was.replicas().containsAll(shard.replicas()) ? 0 : 1;
    }
    splits += before.shards().isEmpty() ? 0 : map.shards().size() - before.shards().size();
    topology = new Topology(map);
    onChange.accept(map);
  }
}
