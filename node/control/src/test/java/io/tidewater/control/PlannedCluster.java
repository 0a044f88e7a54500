package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** The planner in a world where copies cost nothing, and are done by its next step. */
final class PlannedCluster {
  static final long QUOTA_BYTES = 8L << 40;

  final Map<Integer, Member> running = new TreeMap<>();
  final Map<Integer, Long> silentMillis = new TreeMap<>();
  final Map<Integer, Long> boots = new TreeMap<>();
  final Map<Integer, Long> lagMicros = new TreeMap<>();
  final Map<Integer, Long> diskBytes = new TreeMap<>();
  final Map<String, Survey.Queue> queues = new TreeMap<>();
  final Set<Integer> slow = new TreeSet<>();
  final Set<Integer> away = new TreeSet<>();
  final Set<Integer> warming = new TreeSet<>();
  long calmMillis = 60_000;
  final Set<Integer> unsettled = new TreeSet<>();
  private long roomBytes = QUOTA_BYTES;
  long quotaBytes = QUOTA_BYTES;
  ClusterMap map;
  boolean ordersComplete = true;

  /** Any is lasting, and makes every node lag. */
  double intake;

  int moves;
  int copiesAtOneNodeMax;

  private final IntFunction<String> zones;

  PlannedCluster(int nodes, int copies, IntFunction<String> zones) {
    this.zones = zones;
    add(1, nodes);
    map =
        new ClusterMap(
            7,
            1,
            ClusterMap.FORMAT_MAX,
            copies,
            List.of(running.get(1)),
            List.of(1),
            List.of(),
            Map.of(),
            Map.of(),
            List.of(),
            List.of(),
            List.of(),
            nodes,
            List.of(),
            null,
            null,
            null,
            null,
            null,
            null);
  }

  static PlannedCluster founded(int nodes, int zones) {
    PlannedCluster cluster = new PlannedCluster(nodes, 3, id -> "zone" + id % zones);
    cluster.settle();
    cluster.moves = 0;
    cluster.copiesAtOneNodeMax = 0;
    return cluster;
  }

  /** With so much load that each node leads its shards. */
  static PlannedCluster loaded(int nodes, int zones) {
    PlannedCluster cluster = founded(nodes, zones);
    cluster.intake = 1e9;
    cluster.settle();
    assertThat(cluster.map.shards()).hasSizeGreaterThanOrEqualTo(nodes);
    cluster.moves = 0;
    cluster.copiesAtOneNodeMax = 0;
    return cluster;
  }

  void add(int firstId, int lastId) {
    for (int id = firstId; id <= lastId; id++) {
      running.put(id, new Member(id, "node" + id, "", zones.apply(id), true, true));
    }
  }

  /** The width that the planner comes to for a queue with this load. */
  int widthAt(long jobsPerSecond, long workers, long slots) {
    queues.put("busy", new Survey.Queue(new QueueLoad(jobsPerSecond, workers, slots), 1, 60_000));
    settle();
    return new Topology(map).widthOf("busy");
  }

  void silence(int node, long millis) {
    running.remove(node);
    silentMillis.put(node, millis);
  }

  void setDuty(int node, ClusterMap.Duty duty) {
    Draft draft = new Draft(map);
    draft.put(draft.member(node).with(duty, draft.member(node).down()), "");
    map = draft.delta().applyTo(map);
  }

  void limitRoomTo(long bytes) {
    roomBytes = bytes;
  }

  /** Returns whether the planner changed anything. */
  boolean step() {
    map.removed().forEach(running::remove);
    Map<Integer, Map<Integer, Long>> shardBytes = new HashMap<>();
    for (Shard shard : map.shards()) {
      for (int node : shard.replicas()) {
        shardBytes.computeIfAbsent(node, _ -> new HashMap<>()).put(shard.id(), 0L);
      }
    }
    Map<Integer, Survey.Node> responsive = new TreeMap<>();
    running.forEach((id, member) ->
        responsive.put(
            id,
            new Survey.Node(
                member,
                boots.getOrDefault(id, 1L),
                diskBytes.getOrDefault(id, 0L),
                quotaBytes,
                roomBytes,
                false,
                warming.contains(id),
                false,
                false,
                shardBytes.getOrDefault(id, Map.of()),
                lagMicros.getOrDefault(id, 0L),
                false)));
    Set<Integer> settled = new TreeSet<>();
    Set<Integer> finished = new TreeSet<>();
    if (ordersComplete) {
      map.groups().forEach(group -> settled.add(group.id()));
      settled.removeAll(unsettled);
      map.splits().forEach(split -> finished.add(split.child()));
    }
    Draft draft = new Draft(map);

    Planner.plan(
        draft,
        new Survey(
            responsive,
            silentMillis,
            settled,
            Set.of(),
            finished,
            Set.of(),
            queues,
            List.of(),
            Map.of(),
            health(),
            map.shards().stream().collect(Collectors.toMap(Shard::id, Shard::leaderForNow)),
            new Survey.Trends(
                intake,
                intake > 0 ? running.keySet() : Set.of(),
                Survey.Backlog.GROWING,
                TrendWatch.isMassOutage(map, running.keySet()) ? 0 : Long.MAX_VALUE),
            calmMillis,
            60_000,
            Pacing.DEFAULT));
    moves += (int) draft.regrouped().stream().filter(id -> id != ClusterMap.CONTROL_GROUP).count();
    if (draft.hasChanges()) {
      map = draft.delta().applyTo(map);
    }
    Map<Integer, Integer> receiving = new HashMap<>();
    map.shards().stream()
        .filter(shard -> !shard.leaving().isEmpty())
        .forEach(shard -> receiving.merge(shard.replicas().getLast(), 1, Integer::sum));
    receiving.values().forEach(count -> copiesAtOneNodeMax = Math.max(copiesAtOneNodeMax, count));
    return draft.hasChanges();
  }

  private Map<Integer, Health> health() {
    Map<Integer, Health> health = new TreeMap<>();
    away.forEach(node -> health.put(node, Health.AWAY));
    slow.forEach(node -> health.put(node, Health.SLOW));
    return health;
  }

  void settle() {
    for (int steps = 0; step(); steps++) {
      assertThat(steps).as("steps before the planner rests").isLessThan(300);
    }
  }

  /** The share of all hashes that each member holds, as a multiple of an even share. */
  List<Double> relativeLoads(Function<Shard, List<Integer>> holders) {
    Map<Integer, Double> loads = new TreeMap<>();
    map.members().stream().filter(Member::takesWork).forEach(member -> loads.put(member.id(), 0.0));
    for (Shard shard : map.shards()) {
      holders
          .apply(shard)
          .forEach(node -> loads.merge(node, Placement.shareOf(shard), Double::sum));
    }
    double mean = loads.values().stream().mapToDouble(load -> load).average().orElseThrow();
    return loads.values().stream().map(load -> load / mean).toList();
  }

  List<Double> replicaLoads() {
    return relativeLoads(Shard::replicas);
  }

  List<Double> leaderLoads() {
    return relativeLoads(shard -> List.of(shard.preferredLeader()));
  }

  long zonesOf(Shard group) {
    return group.replicas().stream().map(zones::apply).distinct().count();
  }
}
